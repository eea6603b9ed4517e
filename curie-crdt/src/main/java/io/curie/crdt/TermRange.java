package io.curie.crdt;

import java.util.Arrays;

/**
 * A range of index terms in unsigned byte order. Appending any bytes to a term, such as a record's
 * key, does not change whether the range contains it.
 */
public record TermRange(byte[] from, byte[] toExclusive) {
  public boolean contains(byte[] term) {
    return Arrays.compareUnsigned(from, term) <= 0 && Arrays.compareUnsigned(term, toExclusive) < 0;
  }
}
