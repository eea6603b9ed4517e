package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Extracts the encoded scalars by which one field is indexed: the displayed value of a register or
 * counter, or the scalar elements of a set or array. A map has none.
 */
final class FieldTerms {
  /** The terms of a field that has none of its own, unless it is the first of its index. */
  static final List<byte[]> MISSING = List.of(new byte[] {TermCodec.MISSING});

  private FieldTerms() {}

  /** Returns up to {@code limit} distinct terms in {@code range}, in ascending order. */
  static List<byte[]> list(EntryReader reader, byte[] path, TermRange range, int limit) {
    List<byte[]> terms = new ArrayList<>(1);
    Entry register = reader.findTopLevelRegister(path);
    if (register != null && register.readValue().readByte() == ValueCodec.STRING) {
      byte[] term = TermCodec.encodeStoredString(register.readValue());
      if (range.contains(term)) {
        terms.add(term);
      }
      return terms;
    }

    Set<Dot> hiddenDots = new HiddenObjects(reader).findDots(path);
    Entry first =
        reader.scan(path, entry -> entry.startsWith(path) && Field.isHidden(entry, hiddenDots));
    if (first == null
        || !first.startsWith(path)
        || first.getKindAt(path.length) <= EntryKey.CHILD) {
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
    SortedSet<byte[]> distinct = new TreeSet<>(Arrays::compareUnsigned);
    visitTerms(
        new Field(entries, path.length).getDisplayedValue(),
        term -> {
          if (range.contains(term)) {
            distinct.add(term);
          }
          return distinct.size() < limit;
        });
    terms.addAll(distinct);
    return terms;
  }

  private static byte[] getElement(Entry entry) {
    return entry.readKeySuffix().readRaw(entry.keyLength() - entry.pathLength() - 1);
  }

  /** Decodes one element of an array at a time, until {@code visitor} returns false. */
  private static void visitTerms(Field value, Predicate<byte[]> visitor) {
    if (value.getKind() == EntryKey.COUNTER) {
      var _ =
          visitor.test(TermCodec.encodeNumber(new BigDecimal(Counters.getValue(value.entries()))));
      return;
    }
    ByteReader reader = value.entries().getFirst().readValue();
    int delimiterBytes = reader.array()[reader.position()] == ValueCodec.ARRAY ? 1 : 0;
    reader.skip(delimiterBytes);
    while (reader.remaining() > delimiterBytes) {
      Value element = Value.decode(reader);
      if (element.isScalar() && !visitor.test(TermCodec.encode(element))) {
        return;
      }
    }
  }

  /** Returns whether {@code terms} has room for another term. */
  private static boolean addDistinct(List<byte[]> terms, byte[] term, int limit) {
    if (terms.isEmpty() || !Arrays.equals(terms.getLast(), term)) {
      terms.add(term);
    }
    return terms.size() < limit;
  }
}
