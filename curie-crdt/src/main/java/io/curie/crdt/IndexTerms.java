package io.curie.crdt;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.List;

/**
 * Computes the terms of one index. A term is the concatenation of one order-preserving encoding per
 * field, and no term is a prefix of another. Thread-safe.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class IndexTerms {
  /**
   * The only term of a record whose terms are too many or too long to store. It is in no query's
   * ranges, so each query must also test the records under it with {@link TermQuery}.
   */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] OVERFLOW_TERM = {(byte) 0xF0};

  public IndexTerms(List<FieldPath> fields) {}

  /** Returns the record's distinct terms in ascending order, or only {@link #OVERFLOW_TERM}. */
  public List<byte[]> extract(CrdtRecord record) {
    throw new UnsupportedOperationException();
  }

  /** Returns false only if both have equal terms. Takes constant time. */
  public boolean mayDiffer(CrdtRecord before, CrdtRecord after) {
    throw new UnsupportedOperationException();
  }

  /** Throws CurieException (invalid_request) if the index cannot serve {@code where}. */
  public TermQuery createQuery(Where where) {
    throw new UnsupportedOperationException();
  }

  /** Returns the length of the term, possibly {@link #OVERFLOW_TERM}, that starts at the offset. */
  public int getTermLength(byte[] bytes, int offset) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the group of {@code term} by one field. Groups are equal and ordered by their bytes.
   */
  public static byte[] getGroup(byte[] term, int fieldIndex) {
    throw new UnsupportedOperationException();
  }

  /** Returns the value of {@code group}; a missing field is JSON null. */
  public static Value decodeGroup(byte[] group) {
    throw new UnsupportedOperationException();
  }
}
