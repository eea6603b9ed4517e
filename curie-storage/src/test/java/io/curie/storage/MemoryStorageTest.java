package io.curie.storage;

import static io.curie.storage.StoreTable.METADATA;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class MemoryStorageTest {
  private static final byte[] KEY = {1};

  private final MemoryStorage storage = new MemoryStorage();
  private final Store store = storage.openStore(Runnable::run);

  @Test
  void copyKeepsTheCheckpointOfItsTime() {
    store.put(METADATA, KEY, new byte[] {1});
    store.checkpoint(() -> {});
    store.put(METADATA, KEY, new byte[] {2});
    MemoryStorage copy = storage.copy();
    store.checkpoint(() -> {});

    assertThat(copy.openStore(Runnable::run).get(METADATA, KEY)).containsExactly(1);
    assertThat(storage.openStore(Runnable::run).get(METADATA, KEY)).containsExactly(2);
  }

  @Test
  void checkpointWaitsForDiskSpace() {
    var isDurable = new AtomicBoolean();
    storage.setFull(true);
    store.put(METADATA, KEY, new byte[] {1});
    store.checkpoint(() -> isDurable.set(true));
    assertThat(isDurable).isFalse();
    assertThat(store.isOutOfSpace()).isTrue();
    assertThat(store.get(METADATA, KEY)).containsExactly(1);

    storage.setFull(false);
    assertThat(isDurable).isTrue();
    assertThat(store.isOutOfSpace()).isFalse();
    assertThat(storage.openStore(Runnable::run).get(METADATA, KEY)).containsExactly(1);
  }

  @Test
  void deleteCancelsBufferedInsert() {
    var buffer = new TableBuffer();
    buffer.put(KEY, new byte[] {1}, true);
    buffer.put(KEY, new byte[] {2}, false);
    buffer.delete(KEY);

    List<byte[]> writtenKeys = new ArrayList<>();
    buffer.forEach((key, _, _) -> writtenKeys.add(key));
    assertThat(writtenKeys).isEmpty();
  }

  @Test
  void countsEachBufferThatOnlySnapshotsRetainOnce() {
    store.put(METADATA, KEY, new byte[1000]);
    long bufferBytes = store.getBufferedBytes();
    StoreSnapshot first = store.openSnapshot();
    StoreSnapshot second = store.openSnapshot();
    assertThat(store.getRetainedBytes()).isZero();

    store.checkpoint(() -> {});
    assertThat(store.getRetainedBytes()).isEqualTo(bufferBytes);
    first.close();
    assertThat(store.getRetainedBytes()).isEqualTo(bufferBytes);
    second.close();
    assertThat(store.getRetainedBytes()).isZero();
  }

  @Test
  void closedSnapshotKeepsNoBufferReachable() {
    WeakReference<byte[]> value = putDeferredValue();
    StoreSnapshot snapshot = store.openSnapshot();
    store.delete(METADATA, KEY);
    store.checkpoint(() -> {});
    snapshot.close();

    for (int count = 0; count < 20 && !value.refersTo(null); count++) {
      System.gc();
    }
    assertThat(value.refersTo(null)).isTrue();
    Reference.reachabilityFence(snapshot);
  }

  private WeakReference<byte[]> putDeferredValue() {
    byte[] value = new byte[1000];
    store.putDeferred(METADATA, KEY, () -> value, value.length, /* isAbsent= */ false);
    return new WeakReference<>(value);
  }

  @Test
  void canceledInsertDoesNotReachTheEngine() {
    // insert assumes that KEY is absent. A durable value reveals any write that the engine gets.
    store.put(METADATA, KEY, new byte[] {0});
    store.checkpoint(() -> {});

    store.insert(METADATA, KEY, new byte[] {1});
    store.put(METADATA, KEY, new byte[] {2});
    store.delete(METADATA, KEY);
    store.checkpoint(() -> {});

    assertThat(store.getBufferedBytes()).isZero();
    assertThat(storage.openStore(Runnable::run).get(METADATA, KEY)).containsExactly(0);
  }
}
