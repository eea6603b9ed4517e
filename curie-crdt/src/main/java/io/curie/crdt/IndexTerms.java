package io.curie.crdt;

import io.curie.crdt.FieldTerms.Versions;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  public record RecordTerms(List<byte[]> displayed, List<byte[]> conflicting) {
    public boolean overflows() {
      return isOverflow(displayed) || isOverflow(conflicting);
    }

    public boolean hasSameTerms(RecordTerms other) {
      return FieldTerms.areEqual(displayed, other.displayed)
          && FieldTerms.areEqual(conflicting, other.conflicting);
    }
  }

  /** The terms of two versions of a record. */
  public record Change(RecordTerms before, RecordTerms after) {}

  private static final byte[][] MISSING = FieldTerms.MISSING.toArray(new byte[0][]);

  /** Has the class of the other lists, so that the compiler can inline their methods. */
  private static final List<byte[]> NO_VALUES = Arrays.asList(new byte[0][]);

  private static final RecordTerms NO_TERMS = new RecordTerms(NO_VALUES, NO_VALUES);

  private final List<FieldPath> fields;
  private final List<IndexedField> paths = new ArrayList<>();
  private final long[] pathMasks;
  private final long fieldMask;

  public IndexTerms(List<FieldPath> fields) {
    this.fields = List.copyOf(fields);
    pathMasks = new long[fields.size()];
    long mask = 0;
    for (FieldPath field : fields) {
      IndexedField indexed = IndexedField.of(field);
      byte[] path = indexed.path();
      pathMasks[paths.size()] = EntryKey.getFieldMask(path, 0, path.length);
      mask |= pathMasks[paths.size()];
      paths.add(indexed);
    }
    fieldMask = mask;
  }

  public RecordTerms extract(CrdtRecord record) {
    return extract(record, MAX_TERM_COUNT);
  }

  /** Like {@link #extract(CrdtRecord)}, but a list also overflows beyond {@code maxTermCount}. */
  public RecordTerms extract(CrdtRecord record, int maxTermCount) {
    if (!record.isPresent()) {
      return NO_TERMS;
    }
    var values = new Versions[paths.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = listVersions(record, index);
    }
    return combineVersions(values, record.hasConflicts(), maxTermCount);
  }

  /**
   * Like an {@link #extract(CrdtRecord, int)} of both records, but reads an unchanged field at most
   * once. Returns null only if all their values are equal.
   */
  public @Nullable Change extractChange(CrdtRecord before, CrdtRecord after, int maxTermCount) {
    if (!before.isPresent() || !after.isPresent()) {
      return new Change(extract(before, maxTermCount), extract(after, maxTermCount));
    }
    long changedMask = after.getChangedFieldMask(before);
    var oldValues = new Versions[paths.size()];
    var newValues = new Versions[paths.size()];
    boolean differs = before.hasConflicts() != after.hasConflicts();
    for (int index = 0; index < pathMasks.length; index++) {
      if ((pathMasks[index] & changedMask) != 0) {
        oldValues[index] = listVersions(before, index);
        newValues[index] = listVersions(after, index);
        differs = differs || !oldValues[index].hasSameTerms(newValues[index]);
      }
    }
    if (!differs) {
      return null;
    }
    // Only a record with conflicts lists its hidden values. The earlier one is already parsed.
    CrdtRecord source = after.hasConflicts() && !before.hasConflicts() ? after : before;
    for (int index = 0; index < pathMasks.length; index++) {
      if (oldValues[index] == null) {
        Versions values = listVersions(source, index);
        oldValues[index] = before.hasConflicts() ? values : values.withoutHidden();
        newValues[index] = after.hasConflicts() ? values : values.withoutHidden();
      }
    }
    return new Change(
        combineVersions(oldValues, before.hasConflicts(), maxTermCount),
        combineVersions(newValues, after.hasConflicts(), maxTermCount));
  }

  private Versions listVersions(CrdtRecord record, int fieldIndex) {
    IndexedField field = paths.get(fieldIndex);
    return field.applyFunction(
        FieldTerms.listVersions(
            record.openReader(), field.path(), record.hasConflicts(), MAX_TERM_COUNT + 1));
  }

  private static RecordTerms combineVersions(
      Versions[] values, boolean hasConflicts, int maxTermCount) {
    List<byte[]> displayed = combineValues(values, /* includesHidden= */ false, maxTermCount);
    boolean hasHidden = false;
    for (Versions versions : values) {
      hasHidden |= versions.mayHaveHidden();
    }
    if (!hasConflicts || !(hasHidden || isOverflow(displayed))) {
      return new RecordTerms(displayed, NO_VALUES);
    }
    List<byte[]> concurrent = combineValues(values, /* includesHidden= */ true, maxTermCount);
    boolean addsTerms = isOverflow(concurrent) || !FieldTerms.areEqual(concurrent, displayed);
    return new RecordTerms(displayed, addsTerms ? concurrent : NO_VALUES);
  }

  /**
   * Returns up to {@code limit} distinct values of one field, in ascending order.
   *
   * @param includesHidden whether the conflicting values that are not displayed count too
   */
  public List<byte[]> listValues(
      CrdtRecord record, int fieldIndex, boolean includesHidden, int limit) {
    return paths
        .get(fieldIndex)
        .listTerms(record.openReader(), includesHidden, TermCodec.ALL, limit);
  }

  private static boolean isOverflow(List<byte[]> terms) {
    return terms.size() == 1 && terms.get(0)[0] == OVERFLOW_TERM[0];
  }

  /** Returns the product of the fields' values. */
  private static List<byte[]> combineValues(
      Versions[] values, boolean includesHidden, int maxTermCount) {
    byte[] onlyTerm = tryConcatenate(values, includesHidden);
    if (onlyTerm != null && maxTermCount > 0) {
      return Arrays.asList(new byte[][] {onlyTerm});
    }
    byte[][] terms = null;
    for (Versions versions : values) {
      byte[][] suffixes = includesHidden ? versions.concurrent() : versions.displayed();
      if (suffixes.length == 0 && terms == null) {
        return NO_VALUES;
      }
      terms = extendTerms(terms, suffixes.length == 0 ? MISSING : suffixes, maxTermCount);
      if (terms == null) {
        return List.of(OVERFLOW_TERM);
      }
    }
    return terms == null ? NO_VALUES : Arrays.asList(terms);
  }

  /** Returns the product if each field has one value and the term is short enough, or else null. */
  private static byte @Nullable [] tryConcatenate(Versions[] values, boolean includesHidden) {
    int length = 0;
    for (Versions versions : values) {
      byte[][] terms = includesHidden ? versions.concurrent() : versions.displayed();
      if (terms.length != 1 || length + terms[0].length > MAX_TERM_BYTES) {
        return null;
      }
      length += terms[0].length;
    }
    var term = new ByteWriter(length);
    for (Versions versions : values) {
      term.writeRaw((includesHidden ? versions.concurrent() : versions.displayed())[0]);
    }
    return length == 0 ? null : term.array();
  }

  /** Returns null if the result overflows. The first field has no {@code prefixes}. */
  private static byte @Nullable [][] extendTerms(
      byte @Nullable [][] prefixes, byte[][] suffixes, int maxTermCount) {
    int prefixCount = prefixes == null ? 1 : prefixes.length;
    if (prefixCount * suffixes.length > Math.min(maxTermCount, MAX_TERM_COUNT)) {
      return null;
    }
    byte[][] terms = new byte[prefixCount * suffixes.length][];
    int totalBytes = 0;
    for (int prefixIndex = 0, index = 0; prefixIndex < prefixCount; prefixIndex++) {
      for (byte[] suffix : suffixes) {
        int length = (prefixes == null ? 0 : prefixes[prefixIndex].length) + suffix.length;
        totalBytes += length;
        if (length > MAX_TERM_BYTES || totalBytes > MAX_TOTAL_BYTES) {
          return null;
        }
        terms[index++] =
            prefixes == null ? suffix : EntryKey.concatenate(prefixes[prefixIndex], suffix);
      }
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

  /** A delta changes no displayed term unless its {@link Delta#getFieldMask} overlaps this. */
  public long getFieldMask() {
    return fieldMask;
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
    return getPrefixLength(group, 1) == group.length
        ? TermCodec.decode(group)
        : new Value.ArrayValue(
            List.of(TermCodec.decode(getGroup(group, 0)), TermCodec.decode(getGroup(group, 1))));
  }

  private static void skipFields(ByteReader reader, int fieldCount) {
    for (int index = 0; index < fieldCount; index++) {
      TermCodec.skip(reader);
    }
  }
}
