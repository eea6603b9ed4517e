package io.curie.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.VersionVector;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoordinatorTermHistoryTest {
  private static final int ACTOR = 2;

  @Test
  void termsAreKeptUntilEverySiteHasAdmittedThem() {
    CoordinatorTermHistory terms = CoordinatorTermHistory.EMPTY;
    for (int epoch = 1; epoch <= 500; epoch++) {
      byte[] summary = new EpochSummary(createVector(epoch), 0, /* termId= */ epoch).toBytes();
      terms =
          terms
              .append(new HistorySpan(ACTOR, epoch, List.of(summary)))
              .trimAcknowledged(createVector(10));
    }

    assertThat(terms.hasOtherTerm(ACTOR, 10, /* termId= */ 999)).isTrue();
    assertThat(terms.termsByActor().get(ACTOR)).hasSize(491);
    assertThat(terms.trimAcknowledged(createVector(500)).termsByActor().get(ACTOR)).hasSize(64);
  }

  private static VersionVector createVector(long epoch) {
    return VersionVector.EMPTY.with(ACTOR, epoch);
  }
}
