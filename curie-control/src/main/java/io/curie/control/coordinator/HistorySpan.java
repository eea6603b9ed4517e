package io.curie.control.coordinator;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;

/** Consecutive epochs of {@code actor}, each an encoded {@link EpochSummary}. */
@Encoded
public record HistorySpan(@Fixed int actor, long firstEpoch, List<byte[]> summaries) {
  /** Bounds one message between sites, and one admission's entry in the control group's log. */
  static final int MAX_EPOCH_COUNT = 1024;
}
