package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The ids by which a client names conflicting values. That of a register or an object names its
 * write, which stays the same when a rejoin renames its dot, and then its content, which stays the
 * same when the value is written again. That of an assigned counter names only its write.
 */
final class ValueIds {
  private static final Pattern SYNTAX =
      Pattern.compile("(map|set|counter|[0-9a-f]{16})([0-9a-f]{8}|)");

  private static final String INCREMENTS_ID = EntryKey.getTypeName(EntryKey.COUNTER);

  private final Set<String> writeIds = new HashSet<>();
  private final Set<String> contentIds = new HashSet<>();

  ValueIds(List<String> ids) {
    for (String id : ids) {
      Matcher parts = SYNTAX.matcher(id);
      if (!parts.matches()) {
        throw CurieException.invalidRequest("discard needs the ids from a read's conflicts");
      }
      writeIds.add(parts.group(1));
      contentIds.add(parts.group(2));
    }
  }

  static String formatId(Field value) {
    return isWrittenWhole(value) ? getWriteId(value) + hashContent(value) : getStableId(value);
  }

  /** Like {@link #formatId(Field)}, for the register at {@code index}, which has {@code stamp}. */
  static String formatId(Fragment fragment, int index, Stamp stamp) {
    var checksum = new CRC32C();
    int offset = fragment.getKeyOffset(index);
    checksum.update(fragment.getBytes(), offset, fragment.getEndOffset(index) - offset);
    var id = new ByteWriter(Long.BYTES + Integer.BYTES).writeLong(hashWrite(stamp));
    return HexFormat.of().formatHex(id.writeInt(getIdBytes(checksum)).array());
  }

  /** Returns whether {@code value} is a register or an object. */
  static boolean isWrittenWhole(Field value) {
    return value.getKind() == EntryKey.MARKER || value.getKind() == EntryKey.REGISTER;
  }

  boolean contains(Field value) {
    return writeIds.contains(getStableId(value));
  }

  /**
   * Adds the ids that the present ones imply for a counter with the read's {@code groups}: those of
   * equal assignments, and that of the increments, which belong to every value, if all are named or
   * among the {@code discardedDots}.
   */
  void addImpliedIds(List<List<Field>> groups, Set<Dot> discardedDots) {
    boolean namesWholeCounter = containsIncrements() && groups.size() == 1;
    List<List<Field>> named =
        groups.stream()
            .filter(group -> namesWholeCounter || group.stream().anyMatch(this::contains))
            .toList();
    named.forEach(group -> group.forEach(value -> writeIds.add(getStableId(value))));
    if (groups.stream()
        .flatMap(List::stream)
        .anyMatch(value -> !contains(value) && !discardedDots.contains(value.getStamp().dot()))) {
      writeIds.remove(INCREMENTS_ID);
    } else if (!named.isEmpty()) {
      writeIds.add(INCREMENTS_ID);
    }
  }

  boolean containsIncrements() {
    return writeIds.contains(INCREMENTS_ID);
  }

  /** Returns whether an id names the map that was only written with dotted names. */
  boolean containsMap() {
    return writeIds.contains(EntryKey.getTypeName(EntryKey.CHILD));
  }

  /** Returns the part of an id that neither a rejoin nor an edit of the value's members changes. */
  static String getStableId(Field value) {
    return isWrittenWhole(value) || value.isAssignment() ? getWriteId(value) : value.getId();
  }

  boolean containsEqualValue(Field value) {
    return contains(value) || (isWrittenWhole(value) && contentIds.contains(hashContent(value)));
  }

  private static String getWriteId(Field value) {
    return HexFormat.of().toHexDigits(hashWrite(value.getStamp()));
  }

  /** The timestamp distinguishes the writes to which two branches of a rollback gave one dot. */
  private static long hashWrite(Stamp stamp) {
    long dotHash =
        Summary.hashId(Actor.getSalvageActor(stamp.dot().actor()), stamp.dot().sequence(), 0);
    return Summary.mixBits(dotHash + stamp.timestampMillis());
  }

  private static String hashContent(Field value) {
    Dot dot = value.getStamp().dot();
    var checksum = new CRC32C();
    for (int index = 0; index < value.entries().size(); index++) {
      Entry entry = value.entries().get(index);
      if (entry.getDot().compareTo(dot) == 0 && Field.canHide(entry)) {
        checksum.update(entry.bytes(), entry.offset(), entry.getLength());
      }
    }
    return HexFormat.of().toHexDigits(getIdBytes(checksum));
  }

  /** Released ids have the lowest byte first. */
  private static int getIdBytes(CRC32C checksum) {
    return Integer.reverseBytes((int) checksum.getValue());
  }
}
