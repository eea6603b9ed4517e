package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
final class TokenSupplierTest {
  private static final Update UPDATE = Update.builder().increment("count", 1).build();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failureOfTheSupplierClosesNoClient(boolean isThrowing) throws IOException {
    var isFailing = new AtomicBoolean(true);
    try (var site = new MockSite(1);
        CurieClient client =
            site.createClientBuilder()
                .tokenSupplier(
                    () -> {
                      if (isFailing.get() && isThrowing) {
                        throw new IllegalStateException("injected");
                      }
                      return isFailing.get() ? null : MockSite.TOKEN;
                    })
                .build()) {
      Table table = client.getTable("cases");
      ClientAssertions.assertFails(ErrorCode.UNAUTHENTICATED, () -> table.update("a", UPDATE));
      isFailing.set(false);
      assertThat(table.update("a", UPDATE)).containsExactly(1);
      isFailing.set(true);
      assertThat(table.update("a", UPDATE)).containsExactly(1);
    }
  }
}
