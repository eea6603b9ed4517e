package io.curie.crdt;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.curie.protocol.CurieException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The ids by which a client names conflicting values. That of a register or an object names its
 * write and then its content, which stays the same when a resolution gives the value a new dot.
 */
final class ValueIds {
  private static final Pattern SYNTAX =
      Pattern.compile("(map|set|counter|[0-9a-f]{16})([0-9a-f]{8}|)");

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
    return isWrittenWhole(value) ? value.getId() + hashContent(value) : value.getId();
  }

  /** Returns whether {@code value} is a register or an object. */
  static boolean isWrittenWhole(Field value) {
    return value.getKind() == EntryKey.MARKER || value.getKind() == EntryKey.REGISTER;
  }

  boolean contains(Field value) {
    return writeIds.contains(value.getId());
  }

  boolean containsEqualValue(Field value) {
    return contains(value) || (isWrittenWhole(value) && contentIds.contains(hashContent(value)));
  }

  private static String hashContent(Field value) {
    Set<Dot> dots = Set.of(value.getStamp().dot());
    Hasher hasher = Hashing.crc32c().newHasher();
    for (Entry entry : value.entries()) {
      if (Field.isHidden(entry, dots)) {
        hasher.putBytes(entry.bytes(), entry.offset(), entry.getLength());
      }
    }
    return hasher.hash().toString();
  }
}
