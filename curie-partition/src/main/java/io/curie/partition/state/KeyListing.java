package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;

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
  private final Set<RecordKey> keys = new HashSet<>();
  private long readCount;

  /** After a restart, this many headers are read again, only for their {@link #keys}. */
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

  /** Lists deltas of about {@code partBytes}, and returns whether none is left. */
  boolean listPart(long partBytes, Listener listener) {
    for (long readBytes = 0; readBytes < partBytes && headers.hasNext(); ) {
      Header header = headers.next();
      readBytes += getReadBytes(header);
      boolean isFirstOfKey = keys.add(header.key());
      if (++readCount > reportedCount) {
        reportedCount++;
        listener.onListed(header, isFirstOfKey);
      }
    }
    return !headers.hasNext();
  }

  /** Returns the cost of {@code header}. The rest of its entry is only copied, which is cheap. */
  static long getReadBytes(Header header) {
    return 256L + header.sizeBytes() / 16;
  }
}
