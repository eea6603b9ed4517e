package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * The existence entry of a {@code keep}. It lifts the mark of a concurrent delete while a value
 * with one of its dots remains, so the record is marked again if another delete removes them all.
 *
 * <pre>
 * value = 1 [vector(confirmed dots)]
 * </pre>
 */
final class Confirmation {
  /** Has no vector, and confirms any value. */
  static final byte[] VERSION_2_VALUE = {1};

  private Confirmation() {}

  static byte[] encodeValue(VersionVector dots) {
    var writer = new ByteWriter().writeRaw(VERSION_2_VALUE);
    dots.encode(writer);
    return writer.toByteArray();
  }

  static boolean hasCreationEntry(EntryReader reader) {
    Entry first = reader.scan(EntryKey.EXISTENCE_KEY, Entry::confirmsFields);
    return first != null && first.startsWith(EntryKey.EXISTENCE_KEY);
  }

  /** Returns whether only a confirmation keeps {@code record} from being marked. */
  static boolean isKept(CrdtRecord record) {
    return !hasCreationEntry(record.openReader()) && hasConfirmedValue(record.openReader());
  }

  /** The record must have no creation entry. */
  static boolean hasConfirmedValue(EntryReader reader) {
    return reader.list(EntryKey.EXISTENCE_KEY).stream()
        .anyMatch(entry -> confirmsValue(entry, reader));
  }

  private static boolean confirmsValue(Entry confirmation, EntryReader reader) {
    ByteReader value = confirmation.readValue();
    value.skip(VERSION_2_VALUE.length);
    VersionVector dots = value.hasRemaining() ? VersionVector.decode(value) : reader.getActors();
    return reader.scan(
            EntryKey.EXISTENCE_KEY,
            entry ->
                entry.pathLength() == 0 || entry.isFloor() || !entry.getDot().isCoveredBy(dots))
        != null;
  }
}
