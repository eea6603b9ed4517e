package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Extracts the encoded scalars by which one field is indexed: the displayed value of a register or
 * counter, or the scalar elements of a set or array. A map has none. A path that reaches an array
 * continues in each of its objects.
 */
final class FieldTerms {
  /** The terms of a field that has none of its own, unless it is the first of its index. */
  static final List<byte[]> MISSING = List.of(new byte[] {TermCodec.MISSING});

  /** The results of {@link #list} and of {@link #listConcurrent} for all ranges. */
  record Versions(List<byte[]> displayed, List<byte[]> concurrent) {}

  private FieldTerms() {}

  /** Returns up to {@code limit} terms of each kind. Without conflicts, both kinds are equal. */
  static Versions listVersions(EntryReader reader, byte[] path, boolean hasConflicts, int limit) {
    List<Entry> registers = reader.listTopLevelRegisters(path);
    if (!areStrings(registers) || registers.size() > limit) {
      List<byte[]> displayed = list(reader, path, TermCodec.ALL, limit);
      return new Versions(
          displayed, hasConflicts ? listConcurrent(reader, path, TermCodec.ALL, limit) : displayed);
    }
    List<byte[]> displayed = List.of(encodeDisplayedString(registers));
    if (registers.size() == 1 || !hasConflicts) {
      return new Versions(displayed, displayed);
    }
    List<byte[]> concurrent = new ArrayList<>(registers.size());
    for (Entry register : registers) {
      byte[] term = TermCodec.encodeStoredString(register.readValue());
      int index = Collections.binarySearch(concurrent, term, Arrays::compareUnsigned);
      if (index < 0) {
        concurrent.add(~index, term);
      }
    }
    return new Versions(displayed, concurrent);
  }

  /** Returns up to {@code limit} distinct terms in {@code range}, in ascending order. */
  static List<byte[]> list(EntryReader reader, byte[] path, TermRange range, int limit) {
    List<byte[]> terms = new ArrayList<>(1);
    List<Entry> registers = reader.listTopLevelRegisters(path);
    if (areStrings(registers)) {
      byte[] term = encodeDisplayedString(registers);
      if (range.contains(term)) {
        terms.add(term);
      }
      return terms;
    }

    var hiddenObjects = new HiddenObjects(reader);
    Set<Dot> hiddenDots = hiddenObjects.findDots(path);
    Entry first =
        reader.scan(path, entry -> entry.startsWith(path) && Field.isHidden(entry, hiddenDots));
    if (first == null || !first.startsWith(path)) {
      return collectTerms(
          listDisplayedAncestorRegisters(reader, path, hiddenObjects), path, range, limit);
    }
    if (first.getKindAt(path.length) <= EntryKey.CHILD) {
      return terms;
    }
    byte[] prefix = first.copyPrefix(path.length + 1);
    if (first.getKind() == EntryKey.ELEMENT) {
      // Elements are sorted by term, so only those in range are read.
      byte[] endKey = EntryKey.concatenate(prefix, range.toExclusive());
      reader.scan(
          EntryKey.concatenate(prefix, range.from()),
          entry -> entry.compareKey(endKey) < 0 && addDistinct(terms, getElement(entry), limit));
      return terms;
    }
    List<Entry> entries = Field.removeHidden(reader.list(prefix), hiddenDots);
    return collectTerms(
        List.of(new Field(entries, path.length).getDisplayedValue()), path, range, limit);
  }

  /** Like {@link #list}, but for all concurrent values of the field and of its ancestors. */
  static List<byte[]> listConcurrent(EntryReader reader, byte[] path, TermRange range, int limit) {
    List<Field> values = new ArrayList<>();
    List<Entry> registers = listAncestorRegisters(reader, path);
    registers.addAll(reader.list(EntryKey.appendKind(path, EntryKey.REGISTER)));
    registers.forEach(register -> values.add(new Field(List.of(register), register.pathLength())));
    List<Entry> elements = reader.list(EntryKey.appendKind(path, EntryKey.ELEMENT));
    if (!elements.isEmpty()) {
      values.add(new Field(elements, path.length));
    }
    Counters.groupValues(reader.list(EntryKey.appendKind(path, EntryKey.COUNTER)))
        .forEach(group -> values.add(group.getFirst()));
    return collectTerms(values, path, range, limit);
  }

  private static boolean areStrings(List<Entry> registers) {
    for (Entry register : registers) {
      if (register.readValue().readByte() != ValueCodec.STRING) {
        return false;
      }
    }
    return !registers.isEmpty();
  }

  private static byte[] encodeDisplayedString(List<Entry> registers) {
    Field displayed = new Field(registers, registers.getFirst().pathLength()).getDisplayedValue();
    return TermCodec.encodeStoredString(displayed.entries().getFirst().readValue());
  }

  private static List<Entry> listAncestorRegisters(EntryReader reader, byte[] path) {
    List<Entry> registers = new ArrayList<>();
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      registers.addAll(
          reader.list(EntryKey.appendKind(Arrays.copyOf(path, length), EntryKey.REGISTER)));
    }
    return registers;
  }

  /** Returns at most one, since a field with descendants displays its map. */
  private static List<Field> listDisplayedAncestorRegisters(
      EntryReader reader, byte[] path, HiddenObjects hiddenObjects) {
    int length = 0;
    for (Entry register : listAncestorRegisters(reader, path)) {
      if (register.pathLength() > length) {
        length = register.pathLength();
        List<Entry> entries = hiddenObjects.listVisibleEntries(Arrays.copyOf(path, length));
        if (!entries.isEmpty() && entries.getFirst().getKindAt(length) == EntryKey.REGISTER) {
          return List.of(new Field(entries, length).getDisplayedValue());
        }
      }
    }
    return List.of();
  }

  /** Each of {@code values} is a single value of the field at {@code path}, or of an ancestor. */
  private static List<byte[]> collectTerms(
      List<Field> values, byte[] path, TermRange range, int limit) {
    SortedSet<byte[]> distinct = new TreeSet<>(Arrays::compareUnsigned);
    for (Field value : values) {
      visitTerms(
          value,
          path,
          term -> {
            if (range.contains(term)) {
              distinct.add(term);
            }
            return distinct.size() < limit;
          });
    }
    return new ArrayList<>(distinct);
  }

  private static byte[] getElement(Entry entry) {
    return entry.readKeySuffix().readRaw(entry.keyLength() - entry.pathLength() - 1);
  }

  /** Decodes one element of an array at a time, until {@code visitor} returns false. */
  private static void visitTerms(Field value, byte[] path, Predicate<byte[]> visitor) {
    if (value.getKind() == EntryKey.ELEMENT) {
      var _ = value.entries().stream().map(FieldTerms::getElement).allMatch(visitor);
      return;
    }
    if (value.getKind() == EntryKey.COUNTER) {
      var _ =
          visitor.test(TermCodec.encodeNumber(new BigDecimal(Counters.getValue(value.entries()))));
      return;
    }
    List<String> names =
        value.pathLength() == path.length
            ? List.of()
            : EntryKey.decodePath(path, value.pathLength(), path.length - value.pathLength())
                .segments();
    ByteReader reader = value.entries().getFirst().readValue();
    int delimiterBytes = reader.array()[reader.position()] == ValueCodec.ARRAY ? 1 : 0;
    reader.skip(delimiterBytes);
    while (reader.remaining() > delimiterBytes) {
      if (!visitElement(Value.decode(reader), names, visitor)) {
        return;
      }
    }
  }

  /** Visits the scalars at the path {@code names} in {@code element}; returns whether to go on. */
  private static boolean visitElement(
      Value element, List<String> names, Predicate<byte[]> visitor) {
    if (names.isEmpty()) {
      return !element.isScalar() || visitor.test(TermCodec.encode(element));
    }
    Value member =
        element instanceof Value.ObjectValue object ? object.members().get(names.getFirst()) : null;
    List<String> remainingNames = names.subList(1, names.size());
    return member instanceof Value.ArrayValue array
        ? array.elements().stream().allMatch(next -> visitElement(next, remainingNames, visitor))
        : member == null || visitElement(member, remainingNames, visitor);
  }

  /** Returns whether {@code terms} has room for another term. */
  private static boolean addDistinct(List<byte[]> terms, byte[] term, int limit) {
    if (terms.isEmpty() || !Arrays.equals(terms.getLast(), term)) {
      terms.add(term);
    }
    return terms.size() < limit;
  }
}
