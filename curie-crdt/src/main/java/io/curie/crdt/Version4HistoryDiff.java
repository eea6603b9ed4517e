package io.curie.crdt;

import io.curie.protocol.MalformedDataException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the history rows in the incremental backups of format version 4. A row whose dot the parent
 * backup covers has an empty frontier there, and no dot in its stamp.
 */
public final class Version4HistoryDiff {
  private Version4HistoryDiff() {}

  /**
   * Returns the history row {@code diff} with its dot.
   *
   * <p>The write names its actor and sequence, and a rejoin renames only the actor. So unless the
   * parent has the row, it is the first of those actors whose sequence the parent covers. That is
   * wrong for a row from the second branch of a rolled-back site, as the file's digest then shows.
   *
   * @param parentRow the parent backup's row with the same key, which may be empty
   */
  public static RecordDiff restoreDot(
      RecordDiff diff, CrdtRecord parentRow, VersionVector parentSequences) {
    if (diff.getFrontier().size() > 0
        || !(diff.getNewEntries() instanceof Fragment fragment)
        || fragment.size() != 1) {
      return diff;
    }
    // The placeholder is replaced below.
    Entry entry = fragment.getWithStamp(0, new Stamp(new Dot(0, 1), 0));
    Dot dot =
        !parentRow.isEmpty() && RecordedWrite.getDot(parentRow).isCoveredBy(parentSequences)
            ? RecordedWrite.getDot(parentRow)
            : findDot(RecordedWrite.decodeEntry(entry), parentSequences);
    return RecordDiff.create(
        List.of(entry.withStamp(new Stamp(dot, 0))),
        VersionVector.EMPTY.including(dot),
        VersionVector.EMPTY);
  }

  private static Dot findDot(RecordedWrite write, VersionVector parentSequences) {
    return IntStream.concat(IntStream.of(write.actor()), Actor.streamSalvageActors(write.actor()))
        .mapToObj(actor -> new Dot(actor, write.sequences().get(write.actor())))
        .filter(dot -> dot.isCoveredBy(parentSequences))
        .findFirst()
        .orElseThrow(() -> new MalformedDataException("history row has no dot"));
  }
}
