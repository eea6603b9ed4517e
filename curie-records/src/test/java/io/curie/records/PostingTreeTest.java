package io.curie.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.TermRange;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.ValueCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a tree and its snapshots with a sorted set, while it grows, shrinks and crashes. */
final class PostingTreeTest {
  private static final int PARTITION_COUNT = 4;

  private final MemoryStorage storage = new MemoryStorage();
  private final Random random = new Random(1);
  private final Queue<Runnable> delayedTasks = new ArrayDeque<>();
  private boolean delaysTasks;
  private NavigableSet<Posting> model = new TreeSet<>();
  private Store store;
  private PostingTree tree;
  private int maxTermLength;

  @ParameterizedTest(name = "blockBytes={0} logBytes={1} maxTermLength={2} changesPerMerge={3}")
  @CsvSource({
    "64, 500, 3, 0",
    "256, 100000, 3, 0",
    "256, 20000, 600, 0",
    "4096, 40000, 12, 0",
    "64, 500, 3, 3",
    "256, 100000, 3, 40",
    "256, 8000, 3, 2000",
    "256, 20000, 600, 5",
    "4096, 40000, 12, 200"
  })
  void treeEqualsModel(int blockBytes, int logBytes, int termLength, int changesPerMerge) {
    maxTermLength = termLength;
    openTree(blockBytes, logBytes);
    NavigableSet<Posting> durableModel = new TreeSet<>();
    NavigableSet<Posting> snapshotModel = new TreeSet<>();
    PostingView snapshot = tree.openSnapshot();
    int maxLeafCount = 0;
    for (int round = 0; round < 120; round++) {
      int additionPercent = round < 50 ? 85 : 15;
      delaysTasks = changesPerMerge > 0;
      for (int step = 0; step < 150; step++) {
        applyRandomChange(additionPercent);
        if (!delayedTasks.isEmpty() && random.nextInt(changesPerMerge) == 0) {
          delayedTasks.remove().run();
        }
      }
      delaysTasks = false;
      maxLeafCount = Math.max(maxLeafCount, tree.getView().leaves().size());
      verifyRandomRange(tree.getView(), model);
      verifyRandomRange(snapshot, snapshotModel);
      verifyGroupCounts(tree.getView(), model);
      verifyGroupCounts(snapshot, snapshotModel);
      if (random.nextInt(8) == 0) {
        snapshot.close();
        if (random.nextBoolean()) {
          openTree(blockBytes, logBytes);
          model = new TreeSet<>(durableModel);
        }
        snapshot = tree.openSnapshot();
        snapshotModel = new TreeSet<>(model);
      } else if (random.nextBoolean()) {
        store.checkpoint(() -> {});
        durableModel = new TreeSet<>(model);
      }
    }
    assertThat(tree.getView().leaves().size()).isLessThan(maxLeafCount / 2);
  }

  @Test
  void groupsCountTagsOnlyOfPublishedPartitions() {
    maxTermLength = 12;
    openTree(64, 40_000);
    for (int step = 0; step < 3000; step++) {
      applyRandomChange(100);
    }
    List<Posting> removed = model.stream().filter(_ -> random.nextBoolean()).toList();
    BitSet all = tree.getView().leaves().getPartitions();
    tree.getView().tagStates().preparingPartitions().or(all);
    removed.forEach(posting -> tree.applyChange(posting.withTag(Posting.PENDING_REMOVAL)));
    assertThat(tree.getView().leaves().size()).isGreaterThan(2 * LeafGroup.LEAF_COUNT);
    verifyGroupCounts(tree.getView(), model);

    tree.getView().tagStates().publishedPartitions().set(1);
    removed.stream().filter(posting -> posting.getPartition() == 1).forEach(model::remove);

    verifyGroupCounts(tree.getView(), model);
  }

  /** The first count marks the groups, the second sums them, and the third finds the sums. */
  private static void verifyGroupCounts(PostingView view, NavigableSet<Posting> expected) {
    for (long mask : new long[] {0b1111, 0b0110, 0b1111}) {
      BitSet selected = BitSet.valueOf(new long[] {mask});
      LeafList.Span span =
          view.leaves()
              .countPostings(
                  0, view.leaves().size(), 0, selected, view.tagStates().publishedPartitions());
      assertThat(span.postingCount())
          .isEqualTo(
              expected.stream().filter(posting -> selected.get(posting.getPartition())).count());
    }
  }

  @Test
  void rewritesOfExpiredLeavesDoNotWaitForTheDisk() {
    maxTermLength = 12;
    openTree(4096, 2000);
    for (int step = 0; step < 40_000; step++) {
      applyRandomChange(100);
    }

    assertThat(countReadsAfterCheckpoint()).isZero();
  }

  @Test
  void lateMergeDoesNotRestorePostingsThatAFlushHasRemoved() {
    maxTermLength = 12;
    openTree(4096, 40_000);
    delaysTasks = true;
    while (delayedTasks.isEmpty()) {
      applyRandomChange(100);
    }
    model.forEach(posting -> tree.applyChange(posting.toRemoval()));
    tree.startFlush();
    while (!tree.flushStep()) {
      // Each step advances the flush.
    }
    long writeCount = store.getWriteCount();

    delayedTasks.remove().run();

    assertThat(store.getWriteCount()).isEqualTo(writeCount);
    assertThat(tree.getView().readBlock(0)).isEmpty();
  }

  private long countReadsAfterCheckpoint() {
    store.checkpoint(() -> {});
    long startRowCount = storage.getReadRowCount();
    for (int step = 0; step < 500; step++) {
      applyRandomChange(50);
    }
    return storage.getReadRowCount() - startRowCount;
  }

  private void executeTask(Runnable task) {
    if (delaysTasks) {
      delayedTasks.add(task);
    } else {
      task.run();
    }
  }

  private void openTree(int blockBytes, int logBytes) {
    delayedTasks.clear();
    store = storage.openStore(this::executeTask);
    tree =
        new PostingTree(
            store,
            new BlockCache(new ValueCache(1 << 16, 64)),
            new byte[] {16},
            blockBytes,
            new TagStates(),
            new PostingLogBudget(logBytes, 0));
    store.setCheckpointListener(tree::flushLog);
  }

  private void applyRandomChange(int additionPercent) {
    Posting posting = createPosting();
    Posting present = model.ceiling(posting);
    if (random.nextInt(100) < additionPercent) {
      if (model.add(posting)) {
        tree.applyChange(posting);
      }
    } else if (!model.isEmpty()) {
      Posting removed = present == null ? model.first() : present;
      model.remove(removed);
      tree.applyChange(removed.toRemoval());
    }
  }

  private void verifyRandomRange(PostingView view, NavigableSet<Posting> expectedPostings) {
    var bounds = new TreeSet<>(List.of(createPosting(), createPosting()));
    var range = new TermRange(bounds.first().key(), bounds.last().key());
    List<Posting> expected = List.copyOf(expectedPostings.subSet(bounds.first(), bounds.last()));
    for (boolean reverse : new boolean[] {false, true}) {
      PostingCursor cursor = PostingCursor.open(view, range, reverse, new StepBudget());
      List<Posting> actual = new ArrayList<>();
      for (Posting posting = cursor.next(); posting != null; posting = cursor.next()) {
        actual.add(posting);
      }
      assertThat(reverse ? actual.reversed() : actual)
          .usingElementComparator(Posting::compareTo)
          .isEqualTo(expected);
    }
    var partitions = BitSet.valueOf(new long[] {random.nextInt(1 << PARTITION_COUNT)});
    var cursor = new AscendingCursor(view, range, new StepBudget());
    assertThat(cursor.countBelow(range.toExclusive(), 0, partitions))
        .isEqualTo(expected.stream().filter(each -> partitions.get(each.getPartition())).count());
  }

  private Posting createPosting() {
    String term = random.nextInt(9) + "x".repeat(random.nextInt(maxTermLength)) + ";";
    String key = term + "\0" + (char) random.nextInt(PARTITION_COUNT) + random.nextInt(2000);
    return new Posting(key.getBytes(UTF_8), term.length(), 0);
  }
}
