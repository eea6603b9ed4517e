package io.curie.records;

import com.google.common.collect.Iterables;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.WriteBackEntry.Tagged;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * What a change of one record does to one index. Any thread may compute it.
 *
 * @param changes the removals, then the additions
 * @param retained the tagged postings that the record has both before and after
 */
record PostingChanges(List<Posting> changes, List<Posting> retained) {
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
    for (Posting posting : Iterables.concat(changes, retained)) {
      if (posting.hasTag() && (posting.flags() & Posting.REMOVAL) == 0) {
        tagged.add(new Tagged(indexId, posting));
      }
    }
  }

  /** Writes the terms and flags, without the record's key. */
  void encode(ByteWriter writer) {
    for (List<Posting> postings : List.of(changes, retained)) {
      writer.writeList(
          postings,
          (posting, output) -> output.writeBytes(posting.copyTerm()).writeVarInt(posting.flags()));
    }
  }

  static PostingChanges decode(ByteReader reader, IndexLayout layout, byte[] storeKey) {
    Function<ByteReader, Posting> decoder =
        input -> {
          byte[] term = input.readBytes();
          return new Posting(layout.encodeKey(term, storeKey), term.length, input.readVarInt());
        };
    return new PostingChanges(reader.readList(decoder), reader.readList(decoder));
  }

  private static PostingChanges between(List<Posting> before, List<Posting> after) {
    List<Posting> changes = new ArrayList<>();
    for (Posting posting : before) {
      if (Collections.binarySearch(after, posting) < 0) {
        changes.add(posting.toRemoval());
      }
    }
    List<Posting> retained = new ArrayList<>(0);
    for (Posting posting : after) {
      if (Collections.binarySearch(before, posting) < 0) {
        changes.add(posting);
      } else if (posting.hasTag()) {
        retained.add(posting);
      }
    }
    return new PostingChanges(changes, retained);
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
