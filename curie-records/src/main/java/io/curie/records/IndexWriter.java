package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.TermRange;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one index equal to a function of the records. The online build moves a position through the
 * records' store keys; changes below it are indexed at once, and the others when it passes them.
 */
final class IndexWriter {
  private final IndexLayout layout;
  private final PostingTree tree;
  private final TagSpool spool;
  private final TermLog termLog;
  private final List<IndexPrefix> loggedPrefixes = new ArrayList<>();

  /** The lowest store key that is not indexed yet, or null when the build is complete. */
  private byte @Nullable [] buildPosition;

  private @Nullable IndexScan scan;

  IndexWriter(
      Store store,
      IndexLayout layout,
      PostingTree tree,
      TermLog termLog,
      byte @Nullable [] buildPosition) {
    this.termLog = termLog;
    this.layout = layout;
    this.tree = tree;
    this.buildPosition = buildPosition;
    spool = new TagSpool(store, tree.getView().idPrefix(), tree, this::logTerm);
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
        logTerm(change);
      }
    }
  }

  private void logTerm(Posting change) {
    if (!change.isRemoval()) {
      for (IndexPrefix prefix : loggedPrefixes) {
        termLog.append(prefix.createEntry(change));
      }
    }
  }

  void setBuildPosition(byte @Nullable [] position) {
    buildPosition = position;
  }

  /** Sets the scan that must learn of the changes from the build position on. */
  void setScan(@Nullable IndexScan scan) {
    this.scan = scan;
  }

  /** See {@link IndexStore#scanTerms}. */
  byte @Nullable [] scanTerms(IndexPrefix prefix, byte[] position, LongConsumer consumer) {
    if (!loggedPrefixes.contains(prefix)) {
      loggedPrefixes.add(prefix);
    }
    var budget = new StepBudget();
    var range = new TermRange(position, IndexReader.OVERFLOW_RANGE.toExclusive());
    var cursor =
        new AscendingCursor(
            tree.getView().withoutCache(), range, budget, /* includesHidden= */ true);
    for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
      if (budget.isExhausted() && StoreKeys.isBelow(position, posting.key())) {
        return posting.key();
      }
      consumer.accept(prefix.createEntry(posting));
    }
    return null;
  }

  void drop() {
    spool.clear();
    tree.drop();
    if (!loggedPrefixes.isEmpty()) {
      termLog.clear(); // Its readers would not notice that these prefixes are no longer logged.
    }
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
