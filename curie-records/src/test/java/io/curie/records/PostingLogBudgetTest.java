package io.curie.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.ValueCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PostingLogBudgetTest {
  private static final int CAPACITY_BYTES = 128 << 10;
  private static final int BLOCK_BYTES = 4 << 10;

  /** The encoding of each change of {@link #createPosting}, with a tag. */
  private static final int TAGGED_CHANGE_BYTES = 25;

  private final Random random = new Random(1);
  private final TagStates tagStates = new TagStates();
  private MemoryStorage storage = new MemoryStorage();
  private Store store;
  private List<PostingTree> trees = List.of();

  @Test
  void emptyIndexesDoNotIncreaseTheWritesOfAnother() {
    long aloneCount = countWritesOfFirstTree(1);

    assertThat(countWritesOfFirstTree(31)).isEqualTo(aloneCount);
  }

  @Test
  void idleIndexesGiveTheirSharesUp() {
    openTrees(8);
    for (PostingTree tree : trees) {
      for (int count = 0; count < 20_000; count++) {
        tree.applyChange(createPosting(0));
        assertThat(sumChargedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
      }
    }

    assertThat(trees.getLast().getChargedBytes()).isGreaterThan(CAPACITY_BYTES / 10);
  }

  @Test
  void busyIndexesDivideTheCapacity() {
    openTrees(3);
    for (int count = 0; count < 150_000; count++) {
      trees.get(Math.min(2, random.nextInt(5))).applyChange(createPosting(0));
      assertThat(sumChargedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }

    assertThat(trees).allMatch(tree -> tree.getChargedBytes() > CAPACITY_BYTES / 5);
  }

  @Test
  void tagsWithinTheAllowanceRewriteNoLeafBeforeOrAfterARestart() {
    openTrees(1);
    addPostings(100_000, 0);
    tagStates.preparingPartitions().set(0);
    // This batch leaves no due leaf for the tagged changes to start.
    trees.getFirst().boundLog(1000, /* isUrgent= */ true);
    List<Long> blockPositions = listBlockPositions();

    addPostings(CAPACITY_BYTES / 2 / TAGGED_CHANGE_BYTES, Posting.PENDING_ADDITION);
    store.checkpoint(() -> {});
    openTrees(1);
    addPostings(CAPACITY_BYTES / 3 / TAGGED_CHANGE_BYTES, Posting.PENDING_ADDITION);

    assertThat(listBlockPositions()).isEqualTo(blockPositions);
  }

  @Test
  void tagsBeyondTheAllowanceTakeTheCapacity() {
    openTrees(2);
    addPostings(100_000, 0);
    tagStates.preparingPartitions().set(0);

    for (int count = 0; count < 40_000; count++) {
      trees.get(count % 2).applyChange(createPosting(Posting.PENDING_ADDITION));
    }

    // A log is truncated by whole chunks.
    assertThat(trees.stream().mapToLong(PostingTree::getTaggedBytes).sum())
        .isBetween((long) CAPACITY_BYTES, 2L * CAPACITY_BYTES + (32 << 10));
  }

  private long countWritesOfFirstTree(int treeCount) {
    random.setSeed(1);
    storage = new MemoryStorage();
    openTrees(treeCount);
    addPostings(60_000, 0);
    return store.getWriteCount();
  }

  private void openTrees(int treeCount) {
    store = storage.openStore(Runnable::run);
    var budget = new PostingLogBudget(CAPACITY_BYTES, CAPACITY_BYTES);
    var cache = new BlockCache(new ValueCache(1 << 16, 64));
    trees = new ArrayList<>();
    for (int index = 0; index < treeCount; index++) {
      byte[] idPrefix = {(byte) (16 + index)};
      trees.add(new PostingTree(store, cache, idPrefix, BLOCK_BYTES, tagStates, budget));
    }
    store.setCheckpointListener(() -> trees.forEach(PostingTree::flushLog));
  }

  private void addPostings(int postingCount, int flags) {
    for (int count = 0; count < postingCount; count++) {
      trees.getFirst().applyChange(createPosting(flags));
    }
  }

  private Posting createPosting(int flags) {
    return new Posting("%016x\0\0k".formatted(random.nextLong()).getBytes(UTF_8), 16, flags);
  }

  private long sumChargedBytes() {
    return trees.stream().mapToLong(PostingTree::getChargedBytes).sum();
  }

  private List<Long> listBlockPositions() {
    LeafList leaves = trees.getFirst().getView().leaves();
    return IntStream.range(0, leaves.size())
        .mapToObj(index -> leaves.get(index).getBlockPosition())
        .toList();
  }
}
