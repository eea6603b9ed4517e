package io.curie.records;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What the {@linkplain Posting#TAGS tagged} postings of each partition mean. While its {@link
 * Revision} is being prepared, readers skip them. Once that has <em>ended</em>, they are changes to
 * the untagged postings if it was published, and nothing otherwise.
 *
 * <p>A writer never needs to know whether a leaf has been {@linkplain #resolve resolved}. The
 * changes to one posting alternate, so they cancel in pairs in any order.
 */
record TagStates(BitSet preparingPartitions, BitSet publishedPartitions) {
  TagStates() {
    this(new BitSet(), new BitSet());
  }

  TagStates copy() {
    return new TagStates(
        (BitSet) preparingPartitions.clone(), (BitSet) publishedPartitions.clone());
  }

  boolean hasEnded(int partition) {
    return !preparingPartitions.get(partition);
  }

  /** Returns {@code postings} with the tags of ended revisions applied or dropped. */
  BlockMerger resolve(BlockMerger postings, int expectedBytes) {
    var others = new BlockWriter(expectedBytes);
    List<Posting> published = new ArrayList<>();
    for (BlockReader posting = postings.peek(); posting != null; posting = postings.peek()) {
      if (!posting.hasTag() || !hasEnded(posting.getPartition())) {
        posting.appendTo(others);
      } else if (publishedPartitions.get(posting.getPartition())) {
        published.add(posting.toPosting().withTag(0));
      }
      posting.advance();
    }
    published.sort(null); // Postings with one key were ordered by their tags.
    var changes = new BlockWriter(expectedBytes);
    published.forEach(changes::append);
    return new BlockMerger(others.toBytes(), changes.toBytes());
  }
}
