package io.curie.records;

import com.google.common.hash.Hashing;
import io.curie.crdt.IndexTerms;
import io.curie.protocol.Encoded;
import io.curie.protocol.Where;

/**
 * The first {@code fieldCount} fields of an index. It summarizes a posting as a {@link TermEntry},
 * which is the same on all nodes.
 */
@Encoded
public record IndexPrefix(IndexDefinition index, int fieldCount) {
  /** Returns the fields, possibly none, that {@code where} restricts to one value. */
  public static IndexPrefix of(IndexDefinition index, Where where) {
    return new IndexPrefix(index, where.countFixedFields(index.fields()));
  }

  /** Returns the hash of the values that {@code where} requires in these fields. */
  public long computeHash(Where where) {
    return computeHash(new IndexTerms(index.fields()).createQuery(where).getPrefix(fieldCount));
  }

  long createEntry(Posting stored) {
    Posting posting = ConflictPostings.removePrefix(stored);
    boolean isOverflow = posting.hasTerm(IndexTerms.OVERFLOW_TERM);
    return TermEntry.pack(
        isOverflow ? TermEntry.ANY_TERM_HASH : computeHash(posting.key()), posting.getPartition());
  }

  private long computeHash(byte[] term) {
    int length = IndexTerms.getPrefixLength(term, fieldCount);
    long termHash = Hashing.farmHashFingerprint64().hashBytes(term, 0, length).asLong();
    long indexHash = (long) index.table().hashCode() << Integer.SIZE ^ index.name().hashCode();
    return TermEntry.getHash(termHash ^ indexHash * 0x9E3779B97F4A7C15L);
  }
}
