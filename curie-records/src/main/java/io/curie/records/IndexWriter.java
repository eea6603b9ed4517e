package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.TermRange;
import io.curie.records.WriteBackEntry.Tagged;
import io.curie.storage.ReadAhead;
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
  private final ReadAhead readAhead;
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
    readAhead = new ReadAhead(store, StoreTable.RECORDS);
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

  /** Follows a change of a record, and adds its tagged postings to {@code tagged}. */
  void update(byte[] storeKey, RecordVersions before, RecordVersions after, List<Tagged> tagged) {
    IndexTerms terms = layout.getTerms();
    CrdtRecord base = before.current();
    if (!layout.isInTable(storeKey)
        || !(terms.mayDiffer(base, after.current())
            || terms.mayDiffer(base, before.prepared())
            || terms.mayDiffer(base, after.prepared()))
        || !StoreKeys.isBelow(storeKey, buildPosition)) {
      return;
    }
    List<Posting> currentBefore = layout.listPostings(storeKey, base);
    List<Posting> currentAfter =
        terms.mayDiffer(base, after.current())
            ? layout.listPostings(storeKey, after.current())
            : currentBefore;
    List<Posting> postings = addPreparedPostings(storeKey, after, currentAfter);
    replacePostings(addPreparedPostings(storeKey, before, currentBefore), postings);
    collectTagged(postings, tagged);
  }

  /** Keeps {@code posting} without its tag if it is visible, and removes it otherwise. */
  void removeTag(Posting posting) {
    tree.applyChange(posting.toRemoval());
    if (Posting.isVisible(
        posting.flags(), posting.getPartition(), tree.getView().publishedPartitions())) {
      tree.applyChange(posting.withTag(0));
    }
  }

  /** Advances the build over a bounded number of records, or past those of other tables. */
  void buildStep() {
    if (buildPosition == null) {
      return;
    }
    readAhead.advanceTo(buildPosition);
    StepBudget budget = StepBudget.createSmall();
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
        byte[] row = cursor.getValue();
        addRow(storeKey, row);
        buildPosition = StoreKeys.getSuccessor(storeKey);
        budget.chargeRow(row.length);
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
    tree.drop();
    if (!loggedPrefixes.isEmpty()) {
      termLog.clear(); // Its readers would not notice that these prefixes are no longer logged.
    }
  }

  private void addRow(byte[] storeKey, byte[] row) {
    DeltaChain chain = DeltaChain.decode(store, storeKey, row);
    List<Posting> postings = layout.listPostings(storeKey, chain.record());
    if (chain.hasHiddenChange()
        && Generation.read(store, StoreKeys.readPartition(storeKey, 0)).phase()
            == Generation.Phase.PREPARING) {
      var versions = new RecordVersions(chain.record(), DeltaChain.decodePrepared(row).record());
      postings = addPreparedPostings(storeKey, versions, postings);
      List<Tagged> tagged = new ArrayList<>();
      collectTagged(postings, tagged);
      WriteBackEntry.addPostings(store, storeKey, tagged);
    }
    postings.forEach(tree::applyChange);
  }

  /** Returns the sorted postings of both versions, given those of the {@code current} one. */
  private List<Posting> addPreparedPostings(
      byte[] storeKey, RecordVersions versions, List<Posting> current) {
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

  private void collectTagged(List<Posting> postings, List<Tagged> tagged) {
    for (Posting posting : postings) {
      if (posting.hasTag()) {
        tagged.add(new Tagged(layout.getId(), posting));
      }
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
