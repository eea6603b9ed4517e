package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Computes the terms of one index. A term is the concatenation of one order-preserving encoding per
 * field, and no term is a prefix of another. A record has one term for each combination of its
 * fields' values. Thread-safe.
 */
public final class IndexTerms {
  /**
   * The only term of a record whose terms are too many or too long to store. It is in no query's
   * ranges, so each query must also test the records under it with {@link TermQuery}.
   */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] OVERFLOW_TERM = {(byte) 0xF0};

  public static final int MAX_TERM_COUNT = 1024;
  static final int MAX_TERM_BYTES = 8 << 10;
  static final int MAX_TOTAL_BYTES = 256 << 10;

  /**
   * Each list has distinct terms in ascending order, or only {@link #OVERFLOW_TERM}.
   *
   * @param conflicting the terms of all concurrent values; empty if the values that are not
   *     displayed add none
   */
  public record RecordTerms(List<byte[]> displayed, List<byte[]> conflicting) {}

  private final List<FieldPath> fields;
  private final List<byte[]> paths = new ArrayList<>();
  private final long fieldMask;

  public IndexTerms(List<FieldPath> fields) {
    this.fields = List.copyOf(fields);
    long mask = 0;
    for (FieldPath field : fields) {
      byte[] path = EntryKey.encodePath(field);
      paths.add(path);
      mask |= EntryKey.getFieldMask(path, 0, path.length);
    }
    fieldMask = mask;
  }

  public RecordTerms extract(CrdtRecord record) {
    return extract(record, MAX_TERM_COUNT);
  }

  /** Like {@link #extract(CrdtRecord)}, but a list also overflows beyond {@code maxTermCount}. */
  public RecordTerms extract(CrdtRecord record, int maxTermCount) {
    if (!record.isPresent()) {
      return new RecordTerms(List.of(), List.of());
    }
    List<List<byte[]>> displayedValues = new ArrayList<>(paths.size());
    List<List<byte[]>> concurrentValues = new ArrayList<>(paths.size());
    for (byte[] path : paths) {
      FieldTerms.Versions values =
          FieldTerms.listVersions(
              record.openReader(), path, record.hasConflicts(), MAX_TERM_COUNT + 1);
      displayedValues.add(values.displayed());
      concurrentValues.add(values.concurrent());
    }
    List<byte[]> displayed = combineValues(displayedValues, maxTermCount);
    if (!record.hasConflicts()) {
      return new RecordTerms(displayed, List.of());
    }
    List<byte[]> concurrent =
        concurrentValues.equals(displayedValues)
            ? displayed
            : combineValues(concurrentValues, maxTermCount);
    boolean addsTerms =
        (!concurrent.isEmpty() && Arrays.equals(concurrent.getFirst(), OVERFLOW_TERM))
            || concurrent.size() != displayed.size()
            || !Arrays.deepEquals(concurrent.toArray(), displayed.toArray());
    return new RecordTerms(displayed, addsTerms ? concurrent : List.of());
  }

  /**
   * Returns up to {@code limit} distinct values of one field, in ascending order.
   *
   * @param includesHidden whether the conflicting values that are not displayed count too
   */
  public List<byte[]> listValues(
      CrdtRecord record, int fieldIndex, boolean includesHidden, int limit) {
    byte[] path = paths.get(fieldIndex);
    return includesHidden
        ? FieldTerms.listConcurrent(record.openReader(), path, TermCodec.ALL, limit)
        : FieldTerms.list(record.openReader(), path, TermCodec.ALL, limit);
  }

  /** Returns the product of the fields' values. */
  private static List<byte[]> combineValues(List<List<byte[]>> valuesByField, int maxTermCount) {
    List<byte[]> terms = List.of(new byte[0]);
    for (int index = 0; index < valuesByField.size(); index++) {
      List<byte[]> values = valuesByField.get(index);
      if (values.isEmpty() && index == 0) {
        return List.of();
      }
      List<byte[]> suffixes = values.isEmpty() ? FieldTerms.MISSING : values;
      List<byte[]> extended = new ArrayList<>(suffixes.size());
      int totalBytes = 0;
      for (byte[] prefix : terms) {
        for (byte[] suffix : suffixes) {
          int length = prefix.length + suffix.length;
          totalBytes += length;
          if (length > MAX_TERM_BYTES
              || totalBytes > MAX_TOTAL_BYTES
              || extended.size() == Math.min(maxTermCount, MAX_TERM_COUNT)) {
            return List.of(OVERFLOW_TERM);
          }
          extended.add(index == 0 ? suffix : EntryKey.concatenate(prefix, suffix));
        }
      }
      terms = extended;
    }
    return terms;
  }

  /**
   * Returns false only if both records have equal terms. It takes constant time, and is selective
   * when {@code after} is the direct result of applying a delta to {@code before}.
   */
  public boolean mayDiffer(CrdtRecord before, CrdtRecord after) {
    return (after.getChangedFieldMask(before) & fieldMask) != 0
        || before.hasConflicts() != after.hasConflicts();
  }

  /**
   * Returns the query for {@code where}.
   *
   * @throws CurieException if the index cannot serve {@code where}
   */
  public TermQuery createQuery(Where where) {
    return new TermQuery(paths, where.resolve(fields), where);
  }

  /** Returns the length of the first {@code fieldCount} fields of {@code term}. */
  public static int getPrefixLength(byte[] term, int fieldCount) {
    var reader = new ByteReader(term);
    skipFields(reader, fieldCount);
    return reader.position();
  }

  /**
   * Returns the group of {@code term} by one field. Groups are equal and ordered by their bytes. A
   * missing field and null are one group.
   */
  public static byte[] getGroup(byte[] term, int fieldIndex) {
    int start = getPrefixLength(term, fieldIndex);
    return term[start] == TermCodec.MISSING
        ? new byte[] {TermCodec.NULL}
        : Arrays.copyOfRange(term, start, getPrefixLength(term, fieldIndex + 1));
  }

  /**
   * Returns the value of {@code group}, or an array of its two values. A number has its canonical
   * text: 1.0 becomes 1.
   */
  public static Value decodeGroup(byte[] group) {
    Value first = TermCodec.decode(getGroup(group, 0));
    return getPrefixLength(group, 1) == group.length
        ? first
        : new Value.ArrayValue(List.of(first, TermCodec.decode(getGroup(group, 1))));
  }

  private static void skipFields(ByteReader reader, int fieldCount) {
    for (int index = 0; index < fieldCount; index++) {
      TermCodec.skip(reader);
    }
  }
}
