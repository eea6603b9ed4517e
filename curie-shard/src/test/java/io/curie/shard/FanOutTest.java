package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unordered pages in a site of 30 nodes, of which ten cover all partitions. */
final class FanOutTest {
  private static final String INDEX = "by_postcode";
  private static final String FIELD = "postcode";
  private static final int LIMIT = 50;

  private final FakeSite site = new FakeSite(30, 1, 90, 1);

  @BeforeEach
  void defineIndex() {
    site.putIndex(INDEX, FIELD);
    // An ordered page opens the channels, whose handshakes would delay calls of the first round.
    site.execute(0, new Request.Query(TABLE, INDEX, Where.ALL, Order.ASCENDING, 1, null, null));
  }

  @ParameterizedTest
  @CsvSource({"20, 12", "70, 12", "250, 4", "900, 0"})
  void repeatedPageTakesOneRound(int matchCount, int maxCallCount) {
    createCases("a", matchCount);
    for (int attempt = 0; attempt < 2; attempt++) {
      site.execute(0, createQuery("a"));
    }

    assertThat(readInOneRound("a")).hasSize(Math.min(matchCount, LIMIT));
    assertThat(site.callCount).isLessThanOrEqualTo(maxCallCount);
  }

  @Test
  void newTermIsReadLikeTheRareOnesAndThenByItsOwnFanOut() {
    createCases("rare", 20);
    createCases("other", 30);
    createCases("frequent", 900);
    site.execute(0, createQuery("rare"));

    assertThat(readInOneRound("frequent")).hasSize(LIMIT);
    assertThat(readInOneRound("other")).hasSize(30);
    assertThat(readInOneRound("frequent")).hasSize(LIMIT);
    assertThat(site.callCount).isLessThanOrEqualTo(1);
  }

  /** Returns the keys of a page whose calls all start before any reply can arrive. */
  private List<String> readInOneRound(String term) {
    site.callCount = 0;
    List<Response> responses = site.submit(0, createQuery(term));
    site.runFor(Duration.ofNanos(1));
    int firstCallCount = site.callCount;
    site.runUntil(() -> !responses.isEmpty());
    assertThat(site.callCount).as("calls of all rounds").isEqualTo(firstCallCount);
    return ((Response.QueryPage) responses.getFirst()).keys();
  }

  private void createCases(String term, int caseCount) {
    for (int index = 0; index < caseCount; index++) {
      site.update(term + index, Update.builder().set(FIELD, term));
    }
  }

  private static Request createQuery(String term) {
    return new Request.Query(TABLE, INDEX, Where.equal(FIELD, term), Order.ANY, LIMIT, null, null);
  }
}
