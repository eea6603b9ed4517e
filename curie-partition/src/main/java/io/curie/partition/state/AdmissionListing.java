package io.curie.partition.state;

import io.curie.crdt.Delta;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.HistoryLog;
import io.curie.partition.stream.AdmissionBudget;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import io.curie.protocol.Encoded;
import io.curie.runtime.Tuning;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Adds the keys of an admission to the change feed, and its history rows to the store. Those of a
 * large admission are added in parts before it, so that checkpoints can empty the write buffer in
 * between. They stay hidden until the admission, and the result equals that of a single step.
 */
final class AdmissionListing {
  /** Bounds the duration of one part. */
  private static final int MAX_PART_DELTA_COUNT = 8192;

  /** Bounds what one part adds to the write buffer. */
  private static final int MAX_PART_CHUNK_COUNT = 16;

  /**
   * The first {@code listedCount} deltas are listed, and their keys follow {@code feedPosition}.
   */
  @Encoded
  record Saved(long listedCount, long feedPosition) {}

  private final DeltaLog log;
  private final HistoryLog history;
  private final ChangeFeed feed;
  private final StagedRows rows;
  private final Tuning tuning;
  private long listedCount;

  /** Is null unless a listing in parts has run since the state was opened. */
  private @Nullable Scan scan;

  /** The progress through the deltas. After a restart, it first repeats the listed ones. */
  private final class Scan {
    final Iterator<Header> headers;
    final UnloadedDeltas keys = new UnloadedDeltas(log);
    long deltaCount;

    Scan(VersionVector through) {
      headers = log.readHeaders(log.getAppliedSequences(), through);
    }
  }

  AdmissionListing(
      DeltaLog log, HistoryLog history, ChangeFeed feed, StagedRows rows, Tuning tuning) {
    this.log = log;
    this.history = history;
    this.feed = feed;
    this.rows = rows;
    this.tuning = tuning;
  }

  void save(SavedParts parts) {
    if (listedCount > 0) {
      parts.put(SavedParts.LISTING, new Saved(listedCount, feed.getPosition()));
    }
  }

  void load(SavedParts parts) {
    Saved saved = parts.find(SavedParts.LISTING);
    if (saved != null) {
      listedCount = saved.listedCount();
      feed.hideChangesAfter(saved.feedPosition());
    }
  }

  /**
   * Lists the next part of the unapplied deltas up to {@code through}, if they need parts. Returns
   * false if it must be called again, with the same argument, before their admission.
   */
  boolean listNextPart(VersionVector through) {
    if (scan == null) {
      if (listedCount == 0 && !log.exceedsAdmission(through, AdmissionBudget.getMaxBytes(tuning))) {
        return true;
      }
      scan = new Scan(through);
      feed.hideChangesAfter(feed.getPosition());
    }
    long lastCount = scan.deltaCount + MAX_PART_DELTA_COUNT;
    long remainingBytes = (long) MAX_PART_CHUNK_COUNT * tuning.chunkBytes();
    while (scan.headers.hasNext() && scan.deltaCount < lastCount && remainingBytes > 0) {
      Header header = scan.headers.next();
      Delta delta = log.readDelta(header.dot());
      boolean isFirstOfKey = !delta.isHistory() && !scan.keys.containsKey(header.key());
      if (isFirstOfKey) {
        scan.keys.addDelta(header, through);
      }
      if (++scan.deltaCount > listedCount) {
        listedCount++;
        listDelta(header, delta, isFirstOfKey);
      }
      remainingBytes -= delta.isHistory() ? header.sizeBytes() : header.key().toBytes().length;
    }
    return !scan.headers.hasNext();
  }

  /** Shows what {@link #listNextPart} has listed, and returns the number of those deltas. */
  long finishParts() {
    long deltaCount = listedCount;
    if (scan != null) {
      scan = null;
      listedCount = 0;
      feed.showChanges();
    }
    return deltaCount;
  }

  /** Must get the deltas in the same order on all replicas, because they enter the change feed. */
  void listDelta(Header header, Delta delta, boolean addsKey) {
    if (delta.isHistory()) {
      history.addDelta(header.key(), delta);
    }
    rows.recordDelta(header.key(), header.dot());
    if (addsKey) {
      feed.append(header.key());
    }
  }
}
