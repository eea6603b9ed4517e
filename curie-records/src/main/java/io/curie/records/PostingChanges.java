package io.curie.records;

import io.curie.records.WriteBackEntry.Tagged;
import java.util.List;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.CrdtRecord;
import java.util.ArrayList;
import java.util.Collections;
/**
 * What a change of one record does to one index. Any thread may compute it.
 *
 * @param changes the removals, then the additions
 * @param postings those that the record has afterward, in ascending order
 */
record PostingChanges(List<Posting> changes, List<Posting> postings) {
  /** Stands for a change that affects neither a posting nor a tag. */
  private static final PostingChanges NONE = new PostingChanges(List.of(), List.of());

  static PostingChanges compute(
      IndexLayout layout, byte[] storeKey, RecordVersions before, RecordVersions after) {
    IndexTerms terms = layout.getTerms();
    CrdtRecord base = before.current();
    if (!terms.mayDiffer(base, after.current())
        && !terms.mayDiffer(base, before.prepared())
        && !terms.mayDiffer(base, after.prepared())) {
      return NONE;
    }
    List<Posting> currentBefore = layout.listPostings(storeKey, base);
    List<Posting> currentAfter =
        terms.mayDiffer(base, after.current())
            ? layout.listPostings(storeKey, after.current())
            : currentBefore;
    return between(
        addPreparedPostings(layout, storeKey, before, currentBefore),
        addPreparedPostings(layout, storeKey, after, currentAfter));
  }

  /** Adds the postings that only one version of the record has to {@code tagged}. */
  void collectTagged(int indexId, List<Tagged> tagged) {
    for (Posting posting : postings) {
      if (posting.hasTag()) {
        tagged.add(new Tagged(indexId, posting));
      }
    }
  }

  private static PostingChanges between(List<Posting> before, List<Posting> after) {
    List<Posting> changes = new ArrayList<>();
    for (Posting posting : before) {
      if (Collections.binarySearch(after, posting) < 0) {
        changes.add(posting.toRemoval());
      }
    }
    for (Posting posting : after) {
      if (Collections.binarySearch(before, posting) < 0) {
        changes.add(posting);
      }
    }
    return new PostingChanges(changes, after);
  }

  /** Returns the sorted postings of both versions, given those of the {@code current} one. */
  private static List<Posting> addPreparedPostings(
      IndexLayout layout, byte[] storeKey, RecordVersions versions, List<Posting> current) {
    if (!layout.getTerms().mayDiffer(versions.current(), versions.prepared())) {
      return current;
    }
    List<Posting> prepared = layout.listPostings(storeKey, versions.prepared());
    List<Posting> postings = new ArrayList<>();
    for (Posting posting : current) {
      boolean isInBoth = Collections.binarySearch(prepared, posting) >= 0;
      postings.add(isInBoth ? posting : posting.withTag(Posting.ONLY_CURRENT));
    }
    for (Posting posting : prepared) {
      if (Collections.binarySearch(current, posting) < 0) {
        postings.add(posting.withTag(Posting.ONLY_PREPARED));
      }
    }
    postings.sort(null);
    return postings;
  }
}
