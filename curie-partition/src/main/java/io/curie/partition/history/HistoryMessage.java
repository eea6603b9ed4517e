package io.curie.partition.history;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.runtime.PartitionMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages by which a partition's leader fills a {@link HistoryGap} from another site's. */
@Encoded
public sealed interface HistoryMessage extends PartitionMessage {
  /** The encoded history {@code delta} of a write to the record {@code key}. */
  @Encoded
  record Item(RecordKey key, byte[] delta) {}

  /**
   * Asks for the items of {@code gap} from {@code position} on.
   *
   * @param acceptsPartial whether a site with an overlapping gap must send what it has
   * @param isFinal whether such an answer must wait until the site can get no further item
   * @param maxBytes the size at which the answer ends
   */
  @Encoded
  @Tag(0)
  record Pull(
      int partition,
      HistoryGap gap,
      HistoryIndex.Position position,
      boolean acceptsPartial,
      boolean isFinal,
      int maxBytes)
      implements HistoryMessage {}

  /**
   * Answers {@code pull} for the incarnation {@code sourceActor}.
   *
   * @param next the position of the remaining items, or null if there are none
   * @param missingRange the sender's for the actor of the gap, or null
   * @param missingJobs those of the writes in {@code missingRange}
   * @param readMicros the time from the request's arrival to this answer
   */
  @Tag(1)
  record Items(
      Pull pull,
      @Fixed int sourceActor,
      List<Item> items,
      HistoryIndex.@Nullable Position next,
      @Nullable HistoryGap missingRange,
      JobSet missingJobs,
      long readMicros)
      implements HistoryMessage {
    @Override
    public int partition() {
      return pull.partition();
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** Says that the sender may lack items of the gap of {@code pull}. */
  @Tag(2)
  record Refusal(Pull pull) implements HistoryMessage {
    @Override
    public int partition() {
      return pull.partition();
    }
  }
}
