package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Extracts the encoded scalars by which one field is indexed: the displayed value of a register or
 * counter, or the scalar elements of a set or array. A map has none. A path that reaches an array
 * continues in each of its objects.
 */
final class FieldTerms {
  /** The terms of a field that has none of its own, unless it is the first of its index. */
  static final List<byte[]> MISSING = List.of(new byte[] {TermCodec.MISSING});

  /** The results of {@link #list} and of {@link #listConcurrent} for all ranges. */
  @SuppressWarnings("ReferenceEquality") // Without hidden values, both components are one array.
  record Versions(byte[][] displayed, byte[][] concurrent) {
    Versions(byte[][] displayed) {
      this(displayed, displayed);
    }

    boolean mayHaveHidden() {
      return displayed != concurrent;
    }

    Versions withoutHidden() {
      return mayHaveHidden() ? new Versions(displayed) : this;
    }

    boolean hasSameTerms(Versions other) {
      return Arrays.deepEquals(displayed, other.displayed)
          && Arrays.deepEquals(concurrent, other.concurrent);
    }
  }

  private static final byte[][] NO_TERMS = {};

  private FieldTerms() {}

  static boolean areEqual(List<byte[]> left, List<byte[]> right) {
    boolean isEqual = left.size() == right.size();
    for (int index = 0; isEqual && index < left.size(); index++) {
      isEqual = Arrays.equals(left.get(index), right.get(index));
    }
    return isEqual;
  }

  /** Returns up to {@code limit} terms of each kind. Without conflicts, both kinds are equal. */
  static Versions listVersions(EntryReader reader, byte[] path, boolean hasConflicts, int limit) {
    Versions scalars = findTopLevelScalars(reader, path, hasConflicts, limit);
    if (scalars != null) {
      return scalars;
    }
    byte[][] displayed = list(reader, path, TermCodec.ALL, limit).toArray(NO_TERMS);
    return hasConflicts
        ? new Versions(
            displayed, listConcurrent(reader, path, TermCodec.ALL, limit).toArray(NO_TERMS))
        : new Versions(displayed);
  }

  /**
   * Like {@link #listVersions}, without decoding an entry. Returns null unless {@code path} is a
   * top-level field that has only a few registers, all with scalars.
   */
  private static @Nullable Versions findTopLevelScalars(
      EntryReader reader, byte[] path, boolean hasConflicts, int limit) {
    if (EntryKey.skipName(path, 0) != path.length) {
      return null;
    }
    byte[][] terms = NO_TERMS;
    int start = reader.findPosition(path, 0, path.length);
    for (int position = start;
        reader.startsWith(position, path, 0, path.length);
        position = reader.getNextPosition(position)) {
      Fragment fragment = reader.getFragment(EntryReader.getFragmentIndex(position));
      int index = EntryReader.getEntryIndex(position);
      int valueOffset = fragment.getKeyOffset(index) + path.length + 1;
      if (fragment.getBytes()[valueOffset - 1] != EntryKey.REGISTER
          || terms.length == Math.min(limit, Fragment.MAX_ENTRY_COUNT)) {
        return null;
      }
      int valueLength = fragment.getEndOffset(index) - valueOffset;
      byte[] term =
          TermCodec.encodeStored(new ByteReader(fragment.getBytes(), valueOffset, valueLength));
      if (term == null) {
        return null;
      }
      byte[][] extended = new byte[terms.length + 1][];
      System.arraycopy(terms, 0, extended, 0, terms.length);
      extended[terms.length] = term;
      terms = extended;
    }
    if (terms.length <= 1) {
      return new Versions(terms);
    }
    byte[][] displayed = {terms[findLatestIndex(reader, start, terms.length)]};
    return hasConflicts ? new Versions(displayed, sortDistinct(terms)) : new Versions(displayed);
  }

  /** Returns which of the {@code count} entries from {@code start} has the highest stamp. */
  private static int findLatestIndex(EntryReader reader, int start, int count) {
    Stamp latest = reader.getStamp(start);
    int latestIndex = 0;
    for (int index = 1, position = start; index < count; index++) {
      position = reader.getNextPosition(position);
      Stamp stamp = reader.getStamp(position);
      if (stamp.compareTo(latest) > 0) {
        latest = stamp;
        latestIndex = index;
      }
    }
    return latestIndex;
  }

  private static byte[][] sortDistinct(byte[][] terms) {
    Arrays.sort(terms, Arrays::compareUnsigned);
    int count = 1;
    for (int index = 1; index < terms.length; index++) {
      if (!Arrays.equals(terms[index], terms[count - 1])) {
        terms[count++] = terms[index];
      }
    }
    return count == terms.length ? terms : Arrays.copyOf(terms, count);
  }

  /** Returns up to {@code limit} distinct terms in {@code range}, in ascending order. */
  static List<byte[]> list(EntryReader reader, byte[] path, TermRange range, int limit) {
    List<byte[]> terms = new ArrayList<>(1);
    Versions scalars = findTopLevelScalars(reader, path, /* hasConflicts= */ false, limit);
    if (scalars != null) {
      if (scalars.displayed.length > 0 && range.contains(scalars.displayed[0])) {
        terms.add(scalars.displayed[0]);
      }
      return terms;
    }

    var hiddenObjects = new HiddenObjects(reader);
    Set<Dot> hiddenDots = hiddenObjects.findDots(path);
    Entry first =
        reader.scan(path, entry -> entry.startsWith(path) && Field.isHidden(entry, hiddenDots));
    if (first == null || !first.startsWith(path) || hiddenObjects.isInHiddenMap(path)) {
      return collectTerms(
          listDisplayedAncestorRegisters(reader, path, hiddenObjects), path, range, limit);
    }
    if (first.getKindAt(path.length) < EntryKey.REGISTER
        && hiddenObjects.mayHideEarlierPart(path)) {
      var field = new Field(hiddenObjects.listVisibleEntries(path), path.length);
      return field.entries().isEmpty() || field.getDisplayedKind() == EntryKey.CHILD
          ? terms
          : collectTerms(List.of(field.getDisplayedValue()), path, range, limit);
    }
    int kind = hiddenObjects.findLaterKind(path).orElse(first.getKindAt(path.length));
    if (kind <= EntryKey.CHILD) {
      return terms;
    }
    byte[] prefix = EntryKey.appendKind(path, kind);
    if (kind == EntryKey.ELEMENT) {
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
    BigInteger laterNumber = new HiddenObjects(reader).findLaterNumber(path);
    if (laterNumber != null) {
      Entry register =
          Entry.of(
              EntryKey.appendKind(path, EntryKey.REGISTER),
              Value.from(laterNumber).toBytes(),
              RevertPlan.UNTIMED_STAMP);
      values.add(new Field(List.of(register), path.length));
    }
    return collectTerms(values, path, range, limit);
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

  /** Returns at most one, since a field that displays a register has no visible descendant. */
  private static List<Field> listDisplayedAncestorRegisters(
      EntryReader reader, byte[] path, HiddenObjects hiddenObjects) {
    int length = 0;
    for (Entry register : listAncestorRegisters(reader, path)) {
      if (register.pathLength() > length) {
        length = register.pathLength();
        List<Entry> entries = hiddenObjects.listVisibleEntries(Arrays.copyOf(path, length));
        var field = new Field(entries, length);
        if (!entries.isEmpty() && field.getDisplayedKind() == EntryKey.REGISTER) {
          return List.of(field.getDisplayedValue());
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
