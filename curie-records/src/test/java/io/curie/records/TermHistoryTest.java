package io.curie.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.TermRange;
import io.curie.protocol.FieldPath;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the buffered, stored and merged changes with a list of them. */
final class TermHistoryTest {
  private static final int KEY_COUNT = 500;
  private static final List<IndexLayout> LAYOUTS = List.of(createLayout("a"), createLayout("b"));

  private final MemoryStorage storage = new MemoryStorage();
  private final Random random = new Random(1);
  private final List<TermChange> changes = new ArrayList<>();
  private Store store;
  private TermHistory history;
  private long position;

  @ParameterizedTest(name = "cacheBytes={0}")
  @ValueSource(longs = {0, 4 << 10, 1 << 20})
  void changesSurviveMergesRestartsAndErasuresOfOtherKeys(long cacheBytes) {
    var bounds = new TermHistory.Bounds(1 << 20, cacheBytes);
    openHistory(bounds);
    while (position < 20_000) {
      recordChange();
      switch (random.nextInt(150)) {
        case 0, 1 -> {
          history.save();
          store.checkpointAndWait();
          openHistory(bounds);
        }
        case 2 -> eraseKey(changes.getLast().storeKey());
        case 3, 4 -> verifyChanges(Math.max(0, position - random.nextInt(8000)));
        default -> {}
      }
    }
    assertThat(readStoredText().length()).isLessThan(3 << 19);
  }

  @Test
  void changesTakeFewWritesAndSegments() {
    openHistory(new TermHistory.Bounds(16 << 20, 128 << 10));
    while (position < 100_000) {
      recordChange();
      assertThat(history.listSegments(0).size()).isLessThan(20);
    }
    assertThat(store.getWriteCount()).isLessThan(position / 3);
  }

  @Test
  void expiryOfASourceDeletesItsUnfinishedMerge() {
    for (int changeCount = 2400; changeCount < 3400; changeCount += 25) {
      store = new MemoryStorage().openStore(Runnable::run);
      trackIndexes(new TermHistory.Bounds(1 << 20, 4 << 10));
      for (int count = 0; count < changeCount; count++) {
        recordChange();
      }
      for (int count = 0; count < 40; count++) {
        history.publishPrepared();
      }
      assertThat(readStoredText().contains("case-")).isFalse();
    }
  }

  @ParameterizedTest(name = "dropsIndexes={0}")
  @ValueSource(booleans = {false, true})
  void unfinishedMergeKeepsNoDeletedTerm(boolean dropsIndexes) {
    for (int changeCount = 2400; changeCount < 3400; changeCount += 25) {
      store = new MemoryStorage().openStore(Runnable::run);
      trackIndexes(new TermHistory.Bounds(1 << 20, 4 << 10));
      for (int count = 0; count < changeCount; count++) {
        recordChange(/* keyCount= */ 5);
      }

      if (dropsIndexes) {
        history.trackIndexes(Set.of(), false);
      } else {
        IntStream.range(0, 5).mapToObj(TermHistoryTest::createStoreKey).forEach(this::eraseKey);
      }

      assertThat(readStoredText().contains("case-")).isFalse();
    }
  }

  private static byte[] createStoreKey(int index) {
    return RecordKeys.encode(0, RecordKey.of("cases", "case-" + (100 + index)));
  }

  private static IndexLayout createLayout(String field) {
    return new IndexLayout(new IndexDefinition("cases", field, List.of(FieldPath.of(field))), 16);
  }

  private void openHistory(TermHistory.Bounds bounds) {
    store = storage.openStore(Runnable::run);
    trackIndexes(bounds);
  }

  private void trackIndexes(TermHistory.Bounds bounds) {
    history = new TermHistory(store, 0, bounds, () -> position, () -> false);
    history.trackIndexes(
        Set.of(LAYOUTS.getFirst().getFingerprint(), LAYOUTS.getLast().getFingerprint()), false);
  }

  private void recordChange() {
    recordChange(KEY_COUNT);
  }

  private void recordChange(int keyCount) {
    IndexLayout layout = LAYOUTS.get(random.nextInt(2));
    byte[] storeKey = createStoreKey(random.nextInt(keyCount));
    List<Posting> postings =
        List.of(drawPosting(layout, storeKey).toRemoval(), drawPosting(layout, storeKey));
    history.recordVisibleChanges(layout, storeKey, new PostingChanges(postings));
    changes.add(new TermChange(layout.getFingerprint(), storeKey, ++position, postings));
  }

  private Posting drawPosting(IndexLayout layout, byte[] storeKey) {
    byte[] term = drawTerm();
    return new Posting(layout.encodeKey(term, storeKey), term.length, 0);
  }

  private byte[] drawTerm() {
    return ("s" + random.nextInt(10, 30)).getBytes(ISO_8859_1);
  }

  private void eraseKey(byte[] storeKey) {
    history.deleteRecord(LAYOUTS, storeKey, /* isVisible= */ false);
    changes.removeIf(change -> Arrays.equals(change.storeKey(), storeKey));
    history.save();
    String text = new String(storeKey, ISO_8859_1);
    assertThat(readStoredText().contains(text.substring(text.indexOf("case-")))).isFalse();
  }

  private void verifyChanges(long baseline) {
    TermChange sample = changes.get(random.nextInt(changes.size()));
    long fingerprint = sample.indexFingerprint();
    var range = new TermRange(drawTerm(), drawTerm());
    var expected = new Selection(sample.storeKey(), range, baseline);
    changes.reversed().stream()
        .filter(change -> change.position() > baseline && change.indexFingerprint() == fingerprint)
        .forEach(expected::addChange);
    var actual = new Selection(sample.storeKey(), range, baseline);
    history.listBufferedChanges(fingerprint, baseline).forEach(actual::addChange);
    history.listSegments(baseline).forEach(segment -> actual.addSegment(segment, fingerprint));

    assertThat(history.covers(fingerprint, new TermBaseline(baseline, 0))).isTrue();
    assertThat(actual.keyChanges).isEqualTo(expected.keyChanges);
    assertThat(actual.removalPositions).isEqualTo(expected.removalPositions);
  }

  private String readStoredText() {
    var text = new StringBuilder();
    try (StoreCursor rows = store.openCursor(StoreTable.STREAMS, new byte[0], null, false)) {
      while (rows.next()) {
        text.append(new String(rows.getKey(), ISO_8859_1));
        text.append(new String(rows.getValue(), ISO_8859_1));
      }
    }
    return text.toString();
  }

  /** The changes of one record, and the last removal of each posting in a range. */
  private final class Selection {
    final byte[] storeKey;
    final TermRange range;
    final long baseline;
    final List<String> keyChanges = new ArrayList<>();
    final Map<String, Long> removalPositions = new HashMap<>();

    Selection(byte[] storeKey, TermRange range, long baseline) {
      this.storeKey = storeKey;
      this.range = range;
      this.baseline = baseline;
    }

    void addChange(TermChange change) {
      if (Arrays.equals(change.storeKey(), storeKey)) {
        addKeyChange(change);
      }
      if (range.contains(change.postings().getFirst().key())) {
        addRemoval(new TermSegment.Removal(change.postings().getFirst(), change.position()));
      }
    }

    void addSegment(TermSegment segment, long fingerprint) {
      segment.visitChanges(store, fingerprint, storeKey, baseline, this::addKeyChange);
      boolean reverse = random.nextBoolean();
      List<TermSegment.Removal> removals = new ArrayList<>();
      segment.visitRemovals(store, fingerprint, range, reverse, removals::add);
      assertThat(reverse ? removals.reversed() : removals)
          .isSortedAccordingTo(Comparator.comparing(TermSegment.Removal::posting));
      removals.forEach(this::addRemoval);
    }

    boolean addKeyChange(TermChange change) {
      return keyChanges.add(
          change.position() + new String(change.postings().getLast().key(), ISO_8859_1));
    }

    void addRemoval(TermSegment.Removal removal) {
      if (removal.position() > baseline) {
        removalPositions.merge(
            new String(removal.posting().key(), ISO_8859_1), removal.position(), Math::max);
      }
    }
  }
}
