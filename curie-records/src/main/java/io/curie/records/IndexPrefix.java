package io.curie.records;

import com.google.common.hash.Hashing;
import io.curie.crdt.IndexTerms;
import io.curie.protocol.Encoded;
import io.curie.protocol.Where;

/** The first {@code fieldCount} fields of an index. */
@Encoded
public record IndexPrefix(IndexDefinition index, int fieldCount) {
  /** Returns the fields, possibly none, that {@code where} restricts to one value. */
  public static IndexPrefix of(IndexDefinition index, Where where) {
    return new IndexPrefix(index, where.countFixedFields(index.fields()));
  }

  /**
   * Returns the hash of the values that {@code where} requires in these fields. Nodes send it to
   * each other, so it must be the same in all releases.
   */
  public long computeHash(Where where) {
    return computeHash(
        new IndexTerms(index.fields()).createQuery(where).getPrefix(fieldCount), fieldCount);
  }

  /** Hashes the first {@code fieldCount} fields of {@code term}, which any bytes may follow. */
  static long computeHash(byte[] term, int fieldCount) {
    int length = IndexTerms.getPrefixLength(term, fieldCount);
    return Hashing.farmHashFingerprint64().hashBytes(term, 0, length).asLong();
  }
}
