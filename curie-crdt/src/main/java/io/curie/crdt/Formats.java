package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.MalformedDataException;
import java.util.List;

/** Checks that the binary formats of records, deltas, diffs and contexts share. */
final class Formats {
  /** The first byte of each of these formats, unless the format defines a later version. */
  static final int VERSION = 1;

  private Formats() {}

  static void checkVersion(String formatName, ByteReader reader) {
    readVersion(formatName, VERSION, reader);
  }

  static int readVersion(String formatName, int maxVersion, ByteReader reader) {
    int version = reader.readByte();
    if (version < VERSION || version > maxVersion) {
      throw new MalformedDataException(formatName + " has the unsupported version=" + version);
    }
    return version;
  }

  static void checkSorted(String formatName, List<Entry> entries) {
    Entry previous = null;
    for (Entry entry : entries) {
      if (previous != null && previous.compareTo(entry) >= 0) {
        throw new MalformedDataException("entries of a " + formatName + " are not sorted");
      }
      previous = entry;
    }
  }

  static void checkEnd(String formatName, ByteReader reader) {
    if (reader.hasRemaining()) {
      throw new MalformedDataException(formatName + " has trailing bytes");
    }
  }
}
