package io.curie.crdt;

/** Gives the simulator's tests history rows of format version 4, which no node writes any more. */
public final class Version4Rows {
  private Version4Rows() {}

  /** Returns {@code row} without the details and the slots that version 5 has added. */
  public static CrdtRecord convertRow(CrdtRecord row) {
    RecordedWrite write = RecordedWrite.fromRow(row);
    WriteEffect effect = write.decodeEffect();
    var oldEffect =
        new WriteEffect(
            Entries.filter(effect.before(), entry -> entry.pathLength() > 0),
            Entries.filter(effect.after(), entry -> entry.pathLength() > 0),
            effect.clearedPrefixes(),
            /* details= */ null);
    var oldWrite =
        new RecordedWrite(
            write.actor(),
            write.sequences(),
            write.timeMillis(),
            write.retentionDays(),
            write.author(),
            write.operation(),
            oldEffect.toBytes(write.sequences(), new SlotTablePool()));
    return RecordedWrite.convertToRow(
            oldWrite.toDelta(RecordedWrite.getDot(row)), new RecordBuffer())
        .toOwned();
  }
}
