package io.curie.crdt;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;

/**
 * Sums over a record's entries and over their adjacent pairs. An edit of a large record updates
 * them from the changed range alone.
 *
 * @param dataSize the bytes that count toward the limit on a record's size
 * @param visibleCount the entries other than orphan floors
 * @param overlapCount the adjacent entries that give one field two values; 0 implies no conflict
 * @param conflictCount the overlaps that prove a conflict: different registers of a top-level field
 * @param idDigest a hash of the visible entries' ids, which any change to the record alters
 */
@Encoded
record Summary(
    long dataSize,
    int visibleCount,
    int totalCount,
    int orphanCount,
    int overlapCount,
    int conflictCount,
    @Fixed long idDigest) {

  static Summary of(List<Entry> entries) {
    long dataSize = 0;
    int totalCount = 0;
    int orphanCount = 0;
    int overlapCount = 0;
    int conflictCount = 0;
    long idDigest = 0;
    Entry previous = null;
    List<Entry> decoded = entries;
    if (entries instanceof Fragment fragment) {
      decoded = fragment.selectNonPlain(fragment.getPlainEntries());
      int stamp = -1;
      long dotHash = 0;
      for (long plain = fragment.getPlainEntries(); plain != 0; plain &= plain - 1) {
        int index = Long.numberOfTrailingZeros(plain);
        if (stamp != fragment.getStampIndex(index)) {
          stamp = fragment.getStampIndex(index);
          dotHash = hashDot(fragment.getActor(stamp), fragment.getSequence(stamp));
        }
        dataSize += fragment.getEndOffset(index) - fragment.getKeyOffset(index);
        idDigest += mixBits(dotHash + fragment.getOrdinal(index));
      }
    }
    for (Entry entry : decoded) {
      dataSize += entry.getDataSize();
      totalCount += entry.isTotal() ? 1 : 0;
      if (previous != null && isOverlap(previous, entry)) {
        overlapCount++;
        conflictCount += isConflict(previous, entry) ? 1 : 0;
      }
      if (entry.isOrphanAfter(previous)) {
        orphanCount++;
      } else {
        idDigest += hashId(entry.getDot().actor(), entry.getDot().sequence(), entry.ordinal());
      }
      previous = entry;
    }
    int visibleCount = entries.size() - orphanCount;
    return new Summary(
        dataSize, visibleCount, totalCount, orphanCount, overlapCount, conflictCount, idDigest);
  }

  /** Returns the {@link #idDigest} of a {@code fragment} that has no orphan floor. */
  static long sumIdHashes(Fragment fragment) {
    long idDigest = 0;
    int stamp = -1;
    long dotHash = 0;
    for (int index = 0; index < fragment.size(); index++) {
      if (stamp != fragment.getStampIndex(index)) {
        stamp = fragment.getStampIndex(index);
        dotHash = hashDot(fragment.getActor(stamp), fragment.getSequence(stamp));
      }
      idDigest += mixBits(dotHash + fragment.getOrdinal(index));
    }
    return idDigest;
  }

  /** Returns the summary after a range changed; both ranges include the unchanged neighbors. */
  Summary replace(Summary before, Summary after) {
    return new Summary(
        dataSize - before.dataSize + after.dataSize,
        visibleCount - before.visibleCount + after.visibleCount,
        totalCount - before.totalCount + after.totalCount,
        orphanCount - before.orphanCount + after.orphanCount,
        overlapCount - before.overlapCount + after.overlapCount,
        conflictCount - before.conflictCount + after.conflictCount,
        idDigest - before.idDigest + after.idDigest);
  }

  static boolean isOverlap(Entry previous, Entry next) {
    int pathLength = Math.min(previous.pathLength(), next.pathLength());
    if (pathLength == 0) {
      return false;
    }
    int kind = previous.getKindAt(pathLength);
    int nextKind = next.getKindAt(pathLength);
    boolean isSameValue =
        kind == EntryKey.MARKER
            ? nextKind == EntryKey.CHILD
            : kind == nextKind
                && (kind == EntryKey.ELEMENT
                    || (kind == EntryKey.COUNTER && !Counters.isAssignment(previous)));
    return !isSameValue && previous.hasCommonPrefix(next, pathLength);
  }

  static boolean isConflict(Entry previous, Entry overlapping) {
    return EntryKey.isTopLevelRegister(previous.bytes(), previous.offset(), previous.keyLength())
        && !previous.hasSameValue(overlapping);
  }

  static long hashId(int actor, long sequence, int ordinal) {
    return mixBits(hashDot(actor, sequence) + ordinal);
  }

  private static long hashDot(int actor, long sequence) {
    return mixBits(sequence) + ((long) actor << 32);
  }

  /** The finalizer of SplitMix64. */
  static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
