package io.curie.crdt;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A filter on one index. Its tests on records are exact, also for the overflow term. */
@SuppressWarnings("DoNotCallSuggester")
public final class TermQuery {
  /** Returns the matching terms as ascending, disjoint ranges; possibly none. */
  public List<TermRange> getRanges() {
    throw new UnsupportedOperationException();
  }

  public boolean matches(CrdtRecord record) {
    throw new UnsupportedOperationException();
  }

  /** Returns the record's lowest matching term (highest if descending), or null if it has none. */
  public byte @Nullable [] findFirstTerm(CrdtRecord record, boolean isDescending) {
    throw new UnsupportedOperationException();
  }

  /** Returns the distinct groups of the record's matching terms, in ascending order. */
  public List<byte[]> listGroups(CrdtRecord record, int fieldIndex) {
    throw new UnsupportedOperationException();
  }
}
