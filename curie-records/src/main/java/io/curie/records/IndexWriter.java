package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one index equal to a function of the records. The online build moves a position through the
 * records' store keys; changes below it are indexed at once, and the others when it passes them.
 */
final class IndexWriter {
  private final IndexLayout layout;
  private final PostingTree tree;
  private final TagSpool spool;
  private final List<TermFilter> termFilters = new ArrayList<>();

  /** The lowest store key that is not indexed yet, or null when the build is complete. */
  private byte @Nullable [] buildPosition;

  private @Nullable IndexScan scan;

  IndexWriter(Store store, IndexLayout layout, PostingTree tree, byte @Nullable [] buildPosition) {
    this.layout = layout;
    this.tree = tree;
    this.buildPosition = buildPosition;
    spool = new TagSpool(store, tree.getView().idPrefix(), tree, this::addToTermFilters);
  }

  IndexLayout getLayout() {
    return layout;
  }

  PostingTree getTree() {
    return tree;
  }

  TagSpool getSpool() {
    return spool;
  }

  byte @Nullable [] getBuildPosition() {
    return buildPosition;
  }

  /**
   * Returns whether the index follows the changes of the record with {@code storeKey}. Each change
   * must ask, because that makes the build read the record again.
   */
  boolean registerChange(byte[] storeKey) {
    if (!layout.isInTable(storeKey)) {
      return false;
    }
    boolean isCovered = StoreKeys.isBelow(storeKey, buildPosition);
    if (!isCovered && scan != null) {
      scan.markChanged(storeKey);
    }
    return isCovered;
  }

  void applyChanges(PostingChanges changes) {
    for (Posting change : changes.changes()) {
      if (change.hasTag()) {
        spool.addChange(change);
      } else {
        tree.applyChange(change);
        addToTermFilters(change);
      }
    }
  }

  /** Must receive each change of a ready index that reaches the tree. */
  private void addToTermFilters(Posting change) {
    for (int index = 0; index < termFilters.size() && !change.isRemoval(); index++) {
      termFilters.get(index).addPosting(change.key());
    }
  }

  /** Returns the list that {@link TermFilters} maintains. */
  List<TermFilter> getTermFilters() {
    return termFilters;
  }

  void setBuildPosition(byte @Nullable [] position) {
    buildPosition = position;
  }

  /** Sets the scan that must learn of the changes from the build position on. */
  void setScan(@Nullable IndexScan scan) {
    this.scan = scan;
  }

  void drop() {
    spool.clear();
    tree.drop();
    termFilters.clear();
  }

  /**
   * Removes the {@link ConflictPostings} of the leaf that contains {@code position}, and returns
   * the start of the next leaf that may have any, or null.
   */
  byte @Nullable [] removeConflictPostings(byte[] position) {
    PostingView view = tree.getView().withoutCache();
    int leafIndex = view.leaves().find(position);
    byte[] nextPosition =
        view.leaves().startsBelow(leafIndex + 1, IndexTerms.OVERFLOW_TERM)
            ? view.leaves().getLowerBound(leafIndex + 1)
            : null;
    List<Posting> removals = new ArrayList<>();
    BlockMerger postings = view.readLeaf(leafIndex);
    for (BlockReader reader = postings.peek(); reader != null; reader = postings.peek()) {
      removals.add(reader.toPosting().toRemoval());
      reader.advance();
    }
    removals.stream().filter(ConflictPostings::isConflictPosting).forEach(tree::applyChange);
    return nextPosition;
  }

  /** Adds the {@link ConflictPostings} of a record that has only its other postings. */
  void addConflictPostings(byte[] storeKey, RecordVersions versions) {
    listPostings(layout, storeKey, versions).stream()
        .filter(ConflictPostings::isConflictPosting)
        .forEach(tree::applyChange);
  }

  /**
   * Replaces the other postings of a record that was indexed {@link IndexLayout#withoutKeyLimit}.
   */
  void applyKeyLimit(byte[] storeKey, RecordVersions versions) {
    if (layout.isLongKey(storeKey)) {
      List<Posting> stored = listPostings(layout.withoutKeyLimit(), storeKey, versions);
      PostingChanges.between(stored, listPostings(layout, storeKey, versions)).changes().stream()
          .filter(change -> !ConflictPostings.isConflictPosting(change))
          .forEach(tree::applyChange);
    }
  }

  static List<Posting> listPostings(IndexLayout layout, byte[] storeKey, RecordVersions versions) {
    return PostingChanges.compute(layout, storeKey, RecordVersions.of(CrdtRecord.EMPTY), versions)
        .changes();
  }
}
