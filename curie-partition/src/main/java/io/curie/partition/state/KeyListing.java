package io.curie.partition.state;

import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import java.util.Iterator;
import java.util.function.Predicate;

/** Reports the deltas of an admission in parts, in the same order on all replicas. */
final class KeyListing {
  interface Listener {
    void onListed(Header header, boolean isFirstOfKey);

    /** Follows the last {@link #onListed}, and precedes the admission's first merge. */
    void onListingEnded();
  }

  @Encoded
  record Saved(VersionVector after, VersionVector through, long reportedCount) {}

  private final VersionVector after;
  private final VersionVector through;
  private final Iterator<Header> headers;
  private long readCount;

  /** After a restart, this many headers are read again, but not reported. */
  private long reportedCount;

  KeyListing(VersionVector after, VersionVector through, Iterator<Header> headers) {
    this.after = after;
    this.through = through;
    this.headers = headers;
  }

  KeyListing(DeltaLog log, Saved saved) {
    this(saved.after(), saved.through(), log.readHeaders(saved.after(), saved.through()));
    reportedCount = saved.reportedCount();
  }

  Saved save() {
    return new Saved(after, through, reportedCount);
  }

  /**
   * Lists deltas of about {@code partBytes}, and returns whether none is left.
   *
   * @param indexer gets each header, and returns whether it is the first of its key
   */
  boolean listPart(long partBytes, Predicate<Header> indexer, Listener listener) {
    for (long readBytes = 0; readBytes < partBytes && headers.hasNext(); ) {
      Header header = headers.next();
      readBytes += getReadBytes(header);
      boolean isFirstOfKey = indexer.test(header);
      if (++readCount > reportedCount) {
        reportedCount++;
        listener.onListed(header, isFirstOfKey);
      }
    }
    return !headers.hasNext();
  }

  /**
   * Returns the cost of {@code header}. Its key is written to the {@link DeltaIndex} and the {@link
   * ChangeFeed}. The rest of its entry is only copied, which is cheap.
   */
  static long getReadBytes(Header header) {
    return 512L + 2L * header.key().getSizeBytes() + header.sizeBytes() / 16;
  }
}
