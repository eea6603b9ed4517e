package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a change of one record does to one index. Any thread may compute it.
 *
 * @param changes the removals, then the additions
 * @param mayChangeOverflow whether the visible record's overflowing terms may change, which no
 *     posting shows
 */
record PostingChanges(List<Posting> changes, boolean mayChangeOverflow) {
  private static final PostingChanges NONE = new PostingChanges(List.of(), false);

  static PostingChanges compute(
      IndexLayout layout, byte[] storeKey, RecordVersions before, RecordVersions after) {
    IndexTerms terms = layout.getTerms();
    CrdtRecord base = before.current();
    if (!terms.mayDiffer(base, after.current())
        && !terms.mayDiffer(before.prepared(), after.prepared())) {
      return NONE;
    }
    List<Posting> currentBefore = layout.listPostings(storeKey, base);
    List<Posting> currentAfter =
        terms.mayDiffer(base, after.current())
            ? layout.listPostings(storeKey, after.current())
            : currentBefore;
    List<Posting> stored = addPendingChanges(layout, storeKey, before, currentBefore);
    List<Posting> next = addPendingChanges(layout, storeKey, after, currentAfter);
    boolean mayChangeOverflow = terms.mayDiffer(base, after.current()) && overflows(currentAfter);
    return new PostingChanges(between(stored, next).changes(), mayChangeOverflow);
  }

  boolean isEmpty() {
    return changes.isEmpty() && !mayChangeOverflow;
  }

  /** An overflow posting, displayed or conflicting, is the last of a record's {@code postings}. */
  private static boolean overflows(List<Posting> postings) {
    return !postings.isEmpty()
        && ConflictPostings.removePrefix(postings.getLast()).hasTerm(IndexTerms.OVERFLOW_TERM);
  }

  /** Returns the changes that turn {@code stored} into {@code next}. Both are sorted. */
  static PostingChanges between(List<Posting> stored, List<Posting> next) {
    List<Posting> changes = new ArrayList<>();
    forEachMissing(stored, next, posting -> changes.add(posting.toRemoval()));
    forEachMissing(next, stored, changes::add);
    return new PostingChanges(changes, false);
  }

  /** Writes the terms and flags, without the record's key. */
  void encode(ByteWriter writer) {
    writer.writeList(
        changes,
        (posting, output) -> output.writeBytes(posting.copyTerm()).writeVarInt(posting.flags()));
  }

  static PostingChanges decode(ByteReader reader, IndexLayout layout, byte[] storeKey) {
    return new PostingChanges(
        reader.readList(
            input -> {
              byte[] term = input.readBytes();
              return new Posting(layout.encodeKey(term, storeKey), term.length, input.readVarInt());
            }),
        false);
  }

  /** Returns, in order, the {@code current} postings and the tagged ones of {@code versions}. */
  private static List<Posting> addPendingChanges(
      IndexLayout layout, byte[] storeKey, RecordVersions versions, List<Posting> current) {
    if (!layout.getTerms().mayDiffer(versions.current(), versions.prepared())) {
      return current;
    }
    List<Posting> prepared = layout.listPostings(storeKey, versions.prepared());
    List<Posting> postings = new ArrayList<>(current);
    forEachMissing(
        current, prepared, posting -> postings.add(posting.withTag(Posting.PENDING_REMOVAL)));
    forEachMissing(
        prepared, current, posting -> postings.add(posting.withTag(Posting.PENDING_ADDITION)));
    postings.sort(null);
    return postings;
  }

  /** Visits the {@code postings} that {@code others} lacks. Both lists are sorted. */
  private static void forEachMissing(
      List<Posting> postings, List<Posting> others, Consumer<Posting> visitor) {
    int index = 0;
    for (Posting posting : postings) {
      int order = -1;
      while (order < 0 && index < others.size()) {
        order = others.get(index).compareTo(posting);
        index += order <= 0 ? 1 : 0;
      }
      if (order != 0) {
        visitor.accept(posting);
      }
    }
  }
}
