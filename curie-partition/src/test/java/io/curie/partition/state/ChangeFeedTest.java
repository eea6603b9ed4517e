package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Tuning;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a feed with a list, while catch-ups are published or discarded and the feed reopens. */
final class ChangeFeedTest {
  @ParameterizedTest(name = "retainedBytes={0}")
  @CsvSource({"200, true", "1000000, false"})
  void readsAreExactOrExpired(int retainedBytes, boolean expectsExpiry) {
    var tuning = new Tuning(1, 1, 1, 1, retainedBytes, 32, 1, 128 << 20, Duration.ofDays(1));
    Store store = new MemoryStorage().openStore(Runnable::run);
    var feed = new ChangeFeed(store, 0, tuning, new FeedMarks(store, 0, null), null);
    var random = new Random(1);
    List<RecordKey> expected = new ArrayList<>();
    List<RecordKey> prepared = new ArrayList<>();
    int expiredCount = 0;
    int markedPosition = 0;
    int expiredPosition = 0;
    for (int step = 0; step < 5000; step++) {
      RecordKey key = RecordKey.of("t", "k" + step);
      int choice = random.nextInt(100);
      if (choice < 30) {
        feed.append(key);
        expected.add(key);
      } else if (choice < 85) {
        feed.prepare(key);
        prepared.add(key);
      } else if (choice < 89) {
        feed.publish();
        expected.addAll(prepared);
        prepared.clear();
      } else if (choice < 91) {
        feed.discardPrepared();
        prepared.clear();
      } else {
        feed.addMark(tuning.feedRetention().toMillis(), VersionVector.EMPTY, 1, false);
        expiredPosition = markedPosition;
        markedPosition = expected.size();
        feed =
            new ChangeFeed(
                store, 0, tuning, new FeedMarks(store, 0, feed.getMarks().save()), feed.save());
      }

      assertThat(feed.getPosition()).isEqualTo(expected.size());
      int position = Math.max(0, expected.size() - random.nextInt(50));
      List<RecordKey> keys = feed.read(position, 20);
      if (keys == null) {
        assertThat(position).isLessThan(expiredPosition);
        expiredCount++;
      } else {
        assertThat(keys).isEqualTo(expected.stream().skip(position).limit(20).toList());
      }
    }
    assertThat(expiredCount > 0).isEqualTo(expectsExpiry);
    assertThat(expiredCount).isLessThan(2500);
  }
}
