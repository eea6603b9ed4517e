package io.curie.multiraft;

import com.google.common.collect.Multimap;
import io.curie.multiraft.ShardRecord.Summary;
import io.curie.raft.LogPrefix;
import io.curie.storage.wal.Disk;
import io.curie.storage.wal.EndMark;
import io.curie.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a log has lost in its gaps, as far as the {@link Summary} records after them tell. */
public final class LogGaps {
  /** For each replica that the lost records may have changed, an end at or after those records. */
  private final List<LogEnd> ends = new ArrayList<>();

  private LogGaps() {}

  /** Recovers the log on the read-only {@code disk}; see {@link #findGaps}. */
  public static @Nullable LogGaps previewGaps(Disk disk) {
    EndMark mark = disk.readEndMark();
    var log =
        new WriteAheadLog(disk, WriteAheadLog.DEFAULT_LOG_FILE_BYTES, new SplittableRandom(0));
    if (mark == null || !mark.isExact()) {
      return null;
    }
    return log.recover(mark.checkpointPosition(), ShardRecordCodec::decode)
        ? new LogGaps()
        : findGaps(log);
  }

  /**
   * Returns null if the effect of some records that the recovery of {@code log} lost is unknown.
   */
  static @Nullable LogGaps findGaps(WriteAheadLog log) {
    var gaps = new LogGaps();
    NavigableSet<Long> uncoveredGaps = new TreeSet<>();
    boolean hasEnd =
        log.readRecordsAfterGaps(
            uncoveredGaps::add,
            reader -> {
              if (ShardRecordCodec.decode(reader) instanceof Summary summary
                  && uncoveredGaps.ceiling(summary.startPosition()) != null) {
                uncoveredGaps.tailSet(summary.startPosition()).clear();
                gaps.ends.addAll(summary.ends());
              }
            });
    return hasEnd && uncoveredGaps.isEmpty() ? gaps : null;
  }

  /**
   * Returns whether other replicas hold every committed entry in the gaps. As in an election, a log
   * that ends no earlier proves that.
   *
   * @param peerLogEnds the ends of those replicas' logs, by group id
   */
  public boolean areCoveredBy(Multimap<Integer, LogPrefix> peerLogEnds) {
    return ends.stream()
        .allMatch(
            end -> peerLogEnds.get(end.groupId()).stream().anyMatch(peer -> reachesEnd(peer, end)));
  }

  private static boolean reachesEnd(LogPrefix peer, LogEnd end) {
    return peer.term() == end.lastTerm()
        ? peer.index() >= end.lastIndex()
        : peer.term() > end.lastTerm();
  }
}
