package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.FieldChange;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.HistoryEntry.Operation;
import io.curie.protocol.Limits;
import io.curie.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One immutable entry of a record's history, as the write's site has created it. It travels as the
 * write's last delta, and is stored as a record of its own, which is called a row.
 *
 * @param sequences what the partition had applied, the write included; empty if {@link #isCopy}
 * @param effect an encoded {@link WriteEffect}, or nothing if that was too large
 */
@Encoded
public record RecordedWrite(
    @Fixed int actor,
    VersionVector sequences,
    long timeMillis,
    int retentionDays,
    Author author,
    Operation operation,
    byte[] effect) {
  /** Admits the replacement of a whole record of the maximum size. */
  public static final int MAX_EFFECT_BYTES = 2 * Limits.MAX_RECORD_BYTES + (1 << 20);

  private static final byte[] ENTRY_KEY = {EntryKey.HISTORY};
  private static final long ORDER_MASK = (1L << 48) - 1;
  private static final int ORDER_DIGIT_COUNT = 12;

  /**
   * Implements {@link CrdtRecord#evaluateAll}: returns the deltas of a write to {@code before},
   * followed by that of its history.
   *
   * @param scratch saves allocations, and neither {@code before} nor the result borrows it
   */
  public static List<Delta> evaluateWrite(
      Mutation.Recorded mutation,
      CrdtRecord before,
      @Nullable ReadContext context,
      Dot firstDot,
      long timestampMillis,
      long restartSequence,
      VersionVector appliedSequences,
      @Nullable RecordBuffer scratch) {
    List<Delta> deltas =
        before.evaluateAll(
            mutation.mutation(),
            context,
            firstDot,
            timestampMillis,
            restartSequence,
            appliedSequences);
    if (deltas.isEmpty()) {
      return deltas;
    }
    String job = mutation.author().job();
    if (job != null) {
      deltas =
          deltas.stream()
              .map(delta -> JobBases.keepForeignBases(delta, before, job))
              .map(delta -> ElementTombstones.addJob(delta, job))
              .toList();
    }
    Dot last = deltas.getLast().getDot();
    var dot = new Dot(last.actor(), last.sequence() + 1);
    VersionVector sequences = appliedSequences.including(dot);
    CrdtRecord after = before.applyAll(deltas, scratch);
    SlotTablePool tables = scratch == null ? new SlotTablePool() : scratch.tables;
    boolean isDelete =
        !mutation.isVersion4() && Mutation.unwrap(mutation) instanceof Mutation.Delete;
    String oldestWriteId =
        mutation.mutation() instanceof Mutation.Revert revert ? revert.oldestWriteId() : null;
    WriteEffect effect =
        mutation.isVersion4()
            ? WriteEffect.compute(before, after, deltas)
            : WriteEffect.computeWithDetails(before, after, deltas, isDelete, oldestWriteId);
    Operation operation;
    if (mutation.mutation() instanceof Mutation.Revert) {
      operation = Operation.REVERT;
    } else if (isDelete || !after.isPresent()) {
      operation = Operation.DELETE;
    } else {
      operation = before.isPresent() ? Operation.UPDATE : Operation.CREATE;
    }
    var write =
        new RecordedWrite(
            dot.actor(),
            sequences,
            Math.clamp(timestampMillis, 0, Stamp.EVENT_TIME_BIT - 1),
            mutation.retentionDays(),
            mutation.author(),
            operation,
            effect.getSizeBytes() > MAX_EFFECT_BYTES
                ? new byte[0]
                : effect.toBytes(sequences, tables));
    List<Delta> allDeltas = new ArrayList<>(deltas);
    allDeltas.add(write.toDelta(dot));
    return allDeltas;
  }

  /** Returns the delta that carries this write. A rejoin may have renamed its {@code dot}. */
  Delta toDelta(Dot dot) {
    var writer = new ByteWriter(effect.length + 128).writeRaw(ENTRY_KEY).writeByte(Formats.VERSION);
    RecordedWriteCodec.encode(this, writer);
    var stamp = new Stamp(dot, 0);
    int valueLength = writer.size() - ENTRY_KEY.length;
    Entry entry = Entry.wrap(writer.array(), 0, ENTRY_KEY.length, valueLength, stamp, 0);
    return Delta.create(stamp, VersionVector.EMPTY, List.of(), List.of(entry), List.of());
  }

  /** Decodes a delta that {@link Delta#isHistory}. */
  public static RecordedWrite fromDelta(Delta delta) {
    return decodeEntry(delta.getEntry(0));
  }

  public static RecordedWrite fromRow(CrdtRecord row) {
    return decodeEntry(row.openReader().getEntry(0));
  }

  static RecordedWrite decodeEntry(Entry entry) {
    if (entry.getKind() != EntryKey.HISTORY) {
      throw new MalformedDataException("entry of kind=" + entry.getKind() + " is no history");
    }
    ByteReader reader = entry.readValue();
    Formats.checkVersion("history", reader);
    return RecordedWriteCodec.decode(reader);
  }

  /** Returns the row of a delta that {@link Delta#isHistory}. It may borrow {@code output}. */
  public static CrdtRecord convertToRow(Delta delta, RecordBuffer output) {
    SlotTablePool tables = output.tables;
    SlotTable table =
        tables
            .openTable(Fragment.EMPTY, /* tracksFlags= */ false)
            .appendEntries(delta.listEntries());
    VersionVector frontier = VersionVector.EMPTY.including(delta.getDot());
    CrdtRecord row =
        CrdtRecord.EMPTY.createSuccessor(
            frontier, table, SuppressedEntries.NONE, delta.getFieldMask(), output);
    tables.releaseTable(table);
    return row;
  }

  /** Is the inverse of {@link #convertToRow}. */
  public static Delta convertToDelta(CrdtRecord row) {
    return fromRow(row).toDelta(getDot(row));
  }

  /** Returns the present dot of {@code row}. */
  public static Dot getDot(CrdtRecord row) {
    return row.openReader().getStamp(0).dot();
  }

  /**
   * Returns an id that sorts before those of all writes that this one has observed. The time tells
   * apart the writes that a rolled-back site has given the same dot.
   */
  public String getId() {
    if (isCopy()) {
      return CopiedWrite.getRowId(this);
    }
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(~sequences.getSum() & ORDER_MASK, ORDER_DIGIT_COUNT)
        + hex.toHexDigits(actor)
        + hex.toHexDigits(timeMillis, 6);
  }

  /**
   * Returns the actor and the time in {@code id}. The rest differs between the original of a
   * batch's write and its repetition after a rollback, of which a rejoin keeps one.
   */
  static String removeOrder(String id) {
    return id.substring(ORDER_DIGIT_COUNT);
  }

  /** Returns whether {@link #effect} holds a {@link CopiedWrite}. */
  public boolean isCopy() {
    return sequences.size() == 0;
  }

  public long getExpiryMillis() {
    return timeMillis + TimeUnit.DAYS.toMillis(retentionDays);
  }

  /** Returns whether this is a write of {@code job}, and not its revert. */
  public boolean belongsTo(String job) {
    return operation != Operation.REVERT && job.equals(author.job());
  }

  /** Returns whether this write has deleted its record, or has removed its last field. */
  public boolean removesRecord() {
    return operation == Operation.DELETE
        || (operation == Operation.REVERT && !isEffectOmitted() && decodeEffect().isDelete());
  }

  /** Returns false if this entry shows that its format version is 5 or later. */
  public boolean mayBeVersion4() {
    return !isCopy() && decodeEffect().details() == null;
  }

  /** Returns this write as one of no job, which every revert treats as another writer's edit. */
  public RecordedWrite withoutJob() {
    var writer = new Author(author.token(), author.user(), /* job= */ null);
    return new RecordedWrite(
        actor, sequences, timeMillis, retentionDays, writer, operation, effect);
  }

  /** Returns the dot that the write's site gave this entry. */
  Dot getWrittenDot() {
    return new Dot(actor, sequences.get(actor));
  }

  /** Returns whether the site had applied {@code dot}, under any name, when it made this write. */
  public boolean hasObserved(Dot dot) {
    for (int index = 0; index < sequences.size(); index++) {
      if (sequences.getCounter(index) >= dot.sequence()
          && Actor.isSameWriter(sequences.getActor(index), dot.actor())) {
        return true;
      }
    }
    return false;
  }

  /** Throws {@link MalformedDataException} if a read could not show the write. */
  public void checkEffect() {
    (isCopy() ? CopiedWrite.fromRow(this).write() : this).decodeEffect().listChanges();
  }

  boolean isEffectOmitted() {
    return effect.length == 0;
  }

  WriteEffect decodeEffect() {
    return decodeEffect(Integer.MAX_VALUE);
  }

  /** See {@link WriteEffect#fromBytes}. */
  WriteEffect decodeEffect(int maxEntryCount) {
    return isEffectOmitted() || isCopy()
        ? new WriteEffect(List.of(), List.of(), List.of(EntryKey.ROOT_PATH), null)
        : WriteEffect.fromBytes(effect, sequences, maxEntryCount);
  }

  HistoryEntry toEntry(List<FieldChange> changes, String siteName) {
    return new HistoryEntry(
        getId(),
        timeMillis,
        siteName,
        author.token(),
        author.user(),
        author.job(),
        operation,
        changes,
        isEffectOmitted());
  }
}
