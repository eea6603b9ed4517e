package io.curie.crdt;

import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Extracts the encoded scalars by which one field is indexed: the displayed value of a register or
 * counter, or the scalar elements of a set or array. A map has none.
 */
final class FieldTerms {
  /** The terms of a field that has none of its own, unless it is the first of its index. */
  static final List<byte[]> MISSING = List.of(new byte[] {TermCodec.MISSING});

  private FieldTerms() {}

  /** Returns the first {@code limit} distinct terms in {@code range}, in ascending order. */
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
    for (byte[] term : listSortedTerms(new Field(entries, path.length).getDisplayedValue())) {
      if (range.contains(term) && !addDistinct(terms, term, limit)) {
        break;
      }
    }
    return terms;
  }

  private static byte[] getElement(Entry entry) {
    return entry.readKeySuffix().readRaw(entry.keyLength() - entry.pathLength() - 1);
  }

  private static List<byte[]> listSortedTerms(Field value) {
    if (value.getKind() == EntryKey.COUNTER) {
      return List.of(TermCodec.encodeNumber(new BigDecimal(Counters.getValue(value.entries()))));
    }
    Value register = Value.decode(value.entries().getFirst().readValue());
    if (register.isScalar()) {
      return List.of(TermCodec.encode(register));
    }
    List<byte[]> terms = new ArrayList<>();
    for (Value element : register.asList()) {
      if (element.isScalar()) {
        terms.add(TermCodec.encode(element));
      }
    }
    terms.sort(Arrays::compareUnsigned);
    return terms;
  }

  /** Returns whether {@code terms} has room for another term. */
  private static boolean addDistinct(List<byte[]> terms, byte[] term, int limit) {
    if (terms.isEmpty() || !Arrays.equals(terms.getLast(), term)) {
      terms.add(term);
    }
    return terms.size() < limit;
  }
}
