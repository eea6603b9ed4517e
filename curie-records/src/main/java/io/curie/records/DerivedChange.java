package io.curie.records;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.List;

/**
 * What a change of one record does to the {@link DerivedData}. Any thread may compute it.
 *
 * @param layouts the indexes that cover the record
 * @param postings the changes to each of those indexes
 */
record DerivedChange(
    RecordCounts.Change count,
    Move conflict,
    Move orphanFloor,
    List<IndexLayout> layouts,
    List<PostingChanges> postings) {
  /** The change of the record's entry in a {@link RecordList}. */
  @SuppressWarnings("EnumOrdinal") // Visibility documents that its ordinals are stored.
  record Move(Visibility from, Visibility to) {
    void encode(ByteWriter writer) {
      writer.writeByte(from.ordinal()).writeByte(to.ordinal());
    }

    static Move decode(ByteReader reader) {
      Visibility[] values = Visibility.values();
      return new Move(values[reader.readByte()], values[reader.readByte()]);
    }
  }

  /** Returns the list entries that only one version of the record has afterward. */
  WriteBackEntry toWriteBackEntry(boolean needsRewrite) {

    return new WriteBackEntry(needsRewrite, conflict.to(), orphanFloor.to());
  }
}
