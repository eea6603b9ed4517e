package io.curie.records;

import io.curie.crdt.TermRange;
import io.curie.storage.StoreKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The postings of {@link io.curie.crdt.IndexTerms.RecordTerms#conflicting}. Their keys have a
 * prefix that no term has, so only a query that includes conflicts reads them.
 */
final class ConflictPostings {
  /** Above every term, and below that of the overflow postings. */
  static final byte[] PREFIX = {(byte) 0xE0};

  private record UnprefixedCursor(PostingCursor stored) implements PostingCursor {
    @Override
    public @Nullable Posting next() {
      Posting posting = stored.next();
      return posting == null ? null : removePrefix(posting);
    }

    @Override
    public void skipTo(byte[] boundary) {
      stored.skipTo(addPrefix(boundary));
    }
  }

  private ConflictPostings() {}

  static boolean isConflictPosting(Posting posting) {
    return posting.key()[0] == PREFIX[0];
  }

  /** Opens a cursor whose postings and boundaries, like {@code range}, have no prefix. */
  static PostingCursor openCursor(
      PostingView view, TermRange range, boolean reverse, StepBudget budget) {
    return new UnprefixedCursor(PostingCursor.open(view, addPrefix(range), reverse, budget));
  }

  /** Returns {@code posting} itself unless it is a conflict posting. */
  static Posting removePrefix(Posting posting) {
    byte[] key = posting.key();
    return isConflictPosting(posting)
        ? new Posting(
            Arrays.copyOfRange(key, PREFIX.length, key.length),
            posting.termLength() - PREFIX.length,
            posting.flags())
        : posting;
  }

  static TermRange addPrefix(TermRange range) {
    return new TermRange(addPrefix(range.from()), addPrefix(range.toExclusive()));
  }

  private static byte[] addPrefix(byte[] key) {
    return StoreKeys.concatenate(PREFIX, key);
  }
}
