package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The binary keys by which a record's entries are sorted.
 *
 * <pre>
 * key  = path (MARKER | ELEMENT term | COUNTER run (TOTAL | FLOOR) | REGISTER | RESOLUTION)
 *      | ERASURE | TOMBSTONE | HISTORY | REMOVAL | ACCESS
 * path = (CHILD varint(length) name)*
 * </pre>
 *
 * A field and its descendants are exactly the keys that start with its path, and the kinds sort in
 * their default display order: map, set, counter, register. The marker of the empty path is the
 * existence entry. No key is a prefix of another.
 */
final class EntryKey {
  static final int MARKER = 0;
  static final int CHILD = 1;
  static final int ELEMENT = 2;
  static final int COUNTER = 3;
  static final int REGISTER = 4;
  static final int ERASURE = 5;
  static final int RESOLUTION = 6;
  static final int TOMBSTONE = 7;

  /** The only entry of a delta or row that holds a {@link RecordedWrite}. */
  static final int HISTORY = 8;

  /** See {@link RemovalEntries}. */
  static final int REMOVAL = 9;

  /** See {@link AccessEntries}. */
  static final int ACCESS = 10;

  static final int TOTAL = 0;
  static final int FLOOR = 1;

  /** Where the first name starts in a key, if its length takes one byte. */
  static final int SHORT_NAME_OFFSET = 2;

  static final byte[] ROOT_PATH = {};
  static final byte[] EXISTENCE_KEY = {MARKER};
  static final byte[] ERASURE_KEY = {ERASURE};
  static final byte[] TOMBSTONE_KEY = {TOMBSTONE};
  static final byte[] REMOVAL_KEY = {REMOVAL};
  static final byte[] ACCESS_KEY = {ACCESS};

  private EntryKey() {}

  /** See {@link ShortKeys#compare}. */
  static int compare(
      byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
    return ShortKeys.compare(left, leftOffset, leftLength, right, rightOffset, rightLength);
  }

  /** Returns whether both keys belong to the same top-level field. */
  static boolean shareTopLevelField(byte[] left, int leftOffset, byte[] right, int rightOffset) {
    if (left[leftOffset] != CHILD
        || right[rightOffset] != CHILD
        || left[leftOffset + 1] != right[rightOffset + 1]) {
      return false;
    }
    int leftEnd = skipName(left, leftOffset);
    int rightEnd = skipName(right, rightOffset);
    // Neighboring names tend to differ late, so the last byte is compared first.
    return left[leftEnd - 1] == right[rightEnd - 1]
        && compare(
                left, leftOffset, leftEnd - leftOffset, right, rightOffset, rightEnd - rightOffset)
            == 0;
  }

  static byte[] encodePath(FieldPath path) {
    byte[] encoded = ROOT_PATH;
    for (String name : path.segments()) {
      encoded = appendName(encoded, name);
    }
    return encoded;
  }

  static FieldPath decodePath(byte[] bytes, int offset, int pathLength) {
    var reader = new ByteReader(bytes, offset, pathLength);
    List<String> names = new ArrayList<>();
    while (reader.hasRemaining()) {
      reader.skip(1);
      names.add(reader.readString());
    }
    return new FieldPath(names);
  }

  static byte[] appendName(byte[] path, String name) {
    // The capacity is exact for a short ASCII name.
    var writer = new ByteWriter(path.length + 2 + name.length());
    writer.writeRaw(path).writeByte(CHILD).writeString(name);
    return writer.size() == writer.array().length ? writer.array() : writer.toByteArray();
  }

  static byte[] appendKind(byte[] path, int kind) {
    byte[] prefix = Arrays.copyOf(path, path.length + 1);
    prefix[path.length] = (byte) kind;
    return prefix;
  }

  static byte[] concatenate(byte[] prefix, byte[] suffix) {
    byte[] result = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, result, prefix.length, suffix.length);
    return result;
  }

  /** Returns {@code prefixes} in order, without those that start with another. */
  static List<byte[]> sortPrefixes(List<byte[]> prefixes) {
    prefixes.sort(Arrays::compareUnsigned);
    List<byte[]> minimal = new ArrayList<>(prefixes.size());
    for (byte[] prefix : prefixes) {
      if (minimal.isEmpty() || !startsWith(prefix, minimal.getLast())) {
        minimal.add(prefix);
      }
    }
    return minimal;
  }

  static boolean startsWith(byte[] key, byte[] prefix) {
    return Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
  }

  /** Returns the lowest byte string above all that start with {@code prefix}. */
  static byte[] getSuccessor(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] successor = Arrays.copyOf(prefix, length);
    successor[length - 1]++;
    return successor;
  }

  /** Returns the index after the path component whose CHILD byte is at {@code index}. */
  static int skipName(byte[] bytes, int index) {
    int length = bytes[index + 1];
    if (length >= 0) {
      return index + 2 + length;
    }
    var reader = new ByteReader(bytes, index + 1, bytes.length - index - 1);
    reader.skip(reader.readVarInt());
    return reader.position();
  }

  /** Returns whether the key is that of a top-level register whose name has under 128 bytes. */
  static boolean isTopLevelRegister(byte[] bytes, int offset, int keyLength) {
    return keyLength > SHORT_NAME_OFFSET
        && bytes[offset] == CHILD
        && bytes[offset + 1] == keyLength - SHORT_NAME_OFFSET - 1
        && bytes[offset + keyLength - 1] == REGISTER;
  }

  /** Returns the length of the path of the given key, whose kind it validates. */
  static int getPathLength(byte[] bytes, int offset, int keyLength) {
    int end = offset + keyLength;
    int index = offset;
    while (index + 1 < end && bytes[index] == CHILD) {
      index = skipName(bytes, index);
    }
    if (index >= end || !isValidKind(bytes[index], index == offset, end - index - 1)) {
      throw new MalformedDataException("entry key has no valid kind");
    }
    return index - offset;
  }

  /** Returns a bit set that contains the hash of each top-level field under the key prefix. */
  static long getFieldMask(byte[] bytes, int offset, int length) {
    if (length < 2 || bytes[offset] != CHILD) {
      return length > 0 && (bytes[offset] == MARKER || bytes[offset] >= REMOVAL) ? 0 : -1;
    }
    int hash = 0;
    int end = Math.min(offset + length, skipName(bytes, offset));
    for (int index = offset; index < end; index++) {
      hash = (hash + bytes[index]) * 0x9E3779B1;
    }
    return 1L << (hash >>> 26);
  }

  /** Returns the name of the field type that has entries of {@code kind}. */
  static String getTypeName(int kind) {
    return switch (kind) {
      case ELEMENT -> "set";
      case COUNTER -> "counter";
      case REGISTER -> "register";
      default -> "map";
    };
  }

  private static boolean isValidKind(int kind, boolean isRoot, int suffixLength) {
    return switch (kind) {
      case MARKER -> suffixLength == 0;
      case ELEMENT -> !isRoot && suffixLength > 0;
      case COUNTER -> suffixLength > 0;
      case REGISTER, RESOLUTION -> !isRoot && suffixLength == 0;
      case ERASURE, TOMBSTONE, HISTORY, REMOVAL -> isRoot && suffixLength == 0;
      case ACCESS -> {
        FormatVersion.checkDecodable(FormatVersion.V6);
        yield isRoot && suffixLength == 0;
      }
      default -> false;
    };
  }
}
