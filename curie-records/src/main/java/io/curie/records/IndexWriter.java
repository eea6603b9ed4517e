package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.TermRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one index equal to a function of the records. The online build moves a position through the
 * records' store keys; changes below it are indexed at once, and the others when it passes them.
 */
final class IndexWriter {
  private final IndexLayout layout;
  private final Store store;
  private final PostingTree tree;
  private final TermLog termLog;
  private final List<IndexPrefix> loggedPrefixes = new ArrayList<>();

  /** The lowest store key that is not indexed yet, or null when the build is complete. */
  private byte @Nullable [] buildPosition;

  IndexWriter(
      IndexLayout layout,
      Store store,
      PostingTree tree,
      TermLog termLog,
      byte @Nullable [] buildPosition) {
    this.termLog = termLog;
    this.layout = layout;
    this.store = store;
    this.tree = tree;
    this.buildPosition = buildPosition;
  }

  IndexLayout getLayout() {
    return layout;
  }

  PostingTree getTree() {
    return tree;
  }

  byte @Nullable [] getBuildPosition() {
    return buildPosition;
  }

  void update(byte[] storeKey, CrdtRecord before, CrdtRecord after) {
    IndexTerms terms = layout.getTerms();
    if (layout.isInTable(storeKey)
        && terms.mayDiffer(before, after)
        && StoreKeys.isBelow(storeKey, buildPosition)) {
      replacePostings(layout.listPostings(storeKey, before), layout.listPostings(storeKey, after));
    }
  }

  /** Advances the build over a bounded number of records, or past those of other tables. */
  void buildStep() {
    if (buildPosition == null) {
      return;
    }
    var budget = new StepBudget();
    try (StoreCursor cursor = store.openCursor(StoreTable.RECORDS, buildPosition, null, false)) {
      while (!budget.isExhausted()) {
        if (!cursor.next()) {
          buildPosition = null;
          return;
        }
        byte[] storeKey = cursor.getKey();
        if (!layout.isInTable(storeKey)) {
          buildPosition = getNextTableStart(storeKey);
          return;
        }
        CrdtRecord record = DeltaChain.decode(cursor.getValue()).record();
        layout.listPostings(storeKey, record).forEach(tree::applyChange);
        buildPosition = StoreKeys.getSuccessor(storeKey);
        budget.chargeRow(record.getSizeBytes());
      }
    }
  }

  /** See {@link IndexStore#scanTerms}. */
  byte @Nullable [] scanTerms(IndexPrefix prefix, byte[] position, LongConsumer consumer) {
    if (!loggedPrefixes.contains(prefix)) {
      loggedPrefixes.add(prefix);
    }
    var budget = new StepBudget();
    var range = new TermRange(position, IndexReader.OVERFLOW_RANGE.toExclusive());
    var cursor = new AscendingCursor(tree.getView().withoutCache(), range, budget);
    for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
      if (budget.isExhausted() && StoreKeys.isBelow(position, posting.key())) {
        return posting.key();
      }
      consumer.accept(prefix.createEntry(posting));
    }
    return null;
  }

  void drop() {
    tree.drop();
    if (!loggedPrefixes.isEmpty()) {
      termLog.clear(); // Its readers would not notice that these prefixes are no longer logged.
    }
  }

  private byte[] getNextTableStart(byte[] storeKey) {
    int partition = StoreKeys.readPartition(storeKey, 0);
    byte[] start = layout.encodeRecordPrefix(partition);
    return StoreKeys.isBelow(storeKey, start) ? start : layout.encodeRecordPrefix(partition + 1);
  }

  private void replacePostings(List<Posting> before, List<Posting> after) {
    for (Posting posting : before) {
      if (Collections.binarySearch(after, posting) < 0) {
        tree.applyChange(posting.toRemoval());
      }
    }
    for (Posting posting : after) {
      if (Collections.binarySearch(before, posting) < 0) {
        tree.applyChange(posting);
        for (IndexPrefix prefix : loggedPrefixes) {
          termLog.append(prefix.createEntry(posting));
        }
      }
    }
  }
}
