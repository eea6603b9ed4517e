package io.curie.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions that several tests share. */
final class ClientAssertions {
  private ClientAssertions() {}

  static void assertFails(ErrorCode expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            CurieException.class,
            e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo(expected));
  }

  /** Sends values of many sizes from several threads at once, and checks that each comes back. */
  static void assertEchoes(MockSite site, CurieClient client) {
    site.handler =
        exchange ->
            exchange.respond(new Response.Admin(((Request.Admin) exchange.request()).arguments()));
    IntStream.range(0, 8)
        .parallel()
        .forEach(
            seed -> {
              var random = new Random(seed);
              Map<Value, CompletableFuture<Response>> responses = new HashMap<>();
              for (int index = 0; index < 300; index++) {
                Value value =
                    Value.of(
                        seed
                            + "/"
                            + index
                            + "x"
                                .repeat(
                                    index == 100
                                        ? 6 << 20
                                        : random.nextInt(1 << random.nextInt(18))));
                responses.put(value, client.executeAsync(new Request.Admin("echo", value)));
              }
              responses.forEach(
                  (value, response) ->
                      assertThat(response.join()).isEqualTo(new Response.Admin(value)));
            });
  }
}
