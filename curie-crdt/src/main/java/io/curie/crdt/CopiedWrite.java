package io.curie.crdt;

import io.curie.crdt.RevertPlanner.StoredWrite;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.HistoryEntry.Operation;
import java.util.HexFormat;
import java.util.List;

/**
 * An entry of another table's history, which a {@link RecordedWrite} without sequences holds in
 * place of its effect. Reads show it, but its dots are another partition's, so no revert uses it.
 *
 * @param generation how many times it was copied
 * @param siteName the site of {@code write} in its cluster
 * @param dot that of its row in the source
 * @param isBoundary whether it only lists the record's values at the time of the copy, from which
 *     {@link HistoryAccess} continues with the source's dots
 */
@Encoded
public record CopiedWrite(
    int generation, String siteName, Dot dot, boolean isBoundary, RecordedWrite write) {
  /** Follows the ids of a table's own writes. An id starts with one for each generation. */
  public static final String ID_PREFIX = "x";

  /** No limit of a token is expected to match a longer value. */
  private static final int MAX_BOUNDARY_VALUE_BYTES = 256;

  /** Returns the copy of {@code stored}, whose cluster has {@code siteNames}. */
  public static CopiedWrite copyRow(StoredWrite stored, List<String> siteNames) {
    RecordedWrite write = stored.write();
    if (!write.isCopy()) {
      return new CopiedWrite(
          1, Actor.getSiteName(siteNames, write.actor()), stored.dot(), false, write);
    }
    CopiedWrite copy = fromRow(write);
    return new CopiedWrite(
        copy.generation + 1, copy.siteName, copy.dot, copy.isBoundary, copy.write);
  }

  /** Returns the boundary of {@code record}, whose partition had applied {@code sequences}. */
  public static CopiedWrite createBoundary(
      CrdtRecord record, VersionVector sequences, long timeMillis, int retentionDays) {
    List<Entry> values =
        Entries.filter(
            record.openReader().listAll(),
            entry ->
                DiscardedValues.isValue(entry) && entry.valueLength() <= MAX_BOUNDARY_VALUE_BYTES);
    VersionVector covering = sequences.max(record.getFrontier());
    Dot dot = record.openReader().getStamp(0).dot();
    var write =
        new RecordedWrite(
            dot.actor(),
            covering,
            timeMillis,
            retentionDays,
            new Author("", null, null),
            Operation.UPDATE,
            new WriteEffect(List.of(), values, List.of(), null)
                .toBytes(covering, new SlotTablePool()));
    return new CopiedWrite(1, "", dot, true, write);
  }

  /** Decodes a {@code row} that {@link RecordedWrite#isCopy}. */
  static CopiedWrite fromRow(RecordedWrite row) {
    FormatVersion.checkDecodable(FormatVersion.V6);
    var reader = new ByteReader(row.effect());
    reader.skip(Long.BYTES);
    return CopiedWriteCodec.decode(reader);
  }

  /**
   * Returns the id of a {@code row} that {@link RecordedWrite#isCopy}. A repeated copy stores an
   * entry again under another id, because a row is immutable.
   */
  static String getRowId(RecordedWrite row) {
    CopiedWrite copy = fromRow(row);
    return ID_PREFIX.repeat(copy.generation)
        + (copy.isBoundary ? "" : copy.write.getId())
        + "-"
        + HexFormat.of().toHexDigits(new ByteReader(row.effect()).readLong());
  }

  /** Returns whether both ids are those of rows with the same copied entry. */
  public static boolean isSameEntry(String rowId, String otherRowId) {
    return rowId.startsWith(ID_PREFIX)
        && otherRowId.regionMatches(0, rowId, 0, rowId.indexOf('-') + 1);
  }

  /** Returns the generation of the row {@code rowId}, or 0 for a table's own write. */
  static int getGeneration(String rowId) {
    return rowId.lastIndexOf(ID_PREFIX) + 1;
  }

  /** Returns the deltas that add this entry to the history of a record. */
  List<Delta> listDeltas(Dot firstDot) {
    write.checkEffect();
    var rowDot = new Dot(firstDot.actor(), firstDot.sequence() + 1);
    var effect = new ByteWriter().writeLong(Summary.hashId(rowDot.actor(), rowDot.sequence(), 0));
    CopiedWriteCodec.encode(this, effect);
    var row =
        new RecordedWrite(
            rowDot.actor(),
            VersionVector.EMPTY,
            write.timeMillis(),
            write.retentionDays(),
            write.author(),
            write.operation(),
            effect.toByteArray());
    // This delta removes nothing, but its merge makes a site that has erased the key drop the row.
    Delta companion =
        Delta.create(
            new Stamp(firstDot, 0),
            VersionVector.EMPTY,
            List.of(EntryKey.REMOVAL_KEY),
            List.of(),
            List.of());
    return List.of(companion, row.toDelta(rowDot));
  }
}
