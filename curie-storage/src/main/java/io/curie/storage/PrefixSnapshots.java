package io.curie.storage;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * The open {@link PrefixSnapshot}s of a store. After each checkpoint they give up the buffers that
 * it has written, one snapshot at a time and on another thread. All calls are on the store's
 * thread.
 */
final class PrefixSnapshots {
  private final class Entry {
    final long ordinal;
    final PrefixSnapshot snapshot;
    final List<StoreSnapshot> bases = new ArrayList<>();
    final Runnable onReleased;

    /** The store's buffers that it will read once its queued tasks have run. */
    List<WriteBuffer> sharedBuffers;

    boolean isClosed;

    Entry(long ordinal, List<RowPrefix> prefixes, List<WriteBuffer> buffers, Runnable onReleased) {
      this.ordinal = ordinal;
      this.onReleased = onReleased;
      sharedBuffers = buffers;
      snapshot = new PrefixSnapshot(prefixes, new OverlayReader(buffers, openBase()), this::close);
    }

    StoreSnapshot openBase() {
      bases.add(engine.openSnapshot());
      return bases.getLast();
    }

    void close() {
      isClosed = true;
      tasks.removeIf(task -> task.entry.equals(this) && !task.equals(tasks.peek()));
      if ((tasks.isEmpty() || !tasks.element().entry.equals(this)) && entries.remove(this)) {
        sharedBuffers = List.of();
        // Its owner may keep the snapshot, but its buffers are no longer counted.
        snapshot.replaceReaders((_, reader) -> new OverlayReader(List.of(), reader.base()));
        bases.forEach(StoreSnapshot::close);
        onReleased.run();
      }
    }
  }

  /** {@code buffers} are those that {@code replacement} keeps in memory. */
  private record Task(
      Entry entry,
      List<WriteBuffer> buffers,
      BiFunction<RowPrefix, OverlayReader, OverlayReader> replacement) {}

  private final Engine engine;
  private final Runnable onRebased;
  private final Set<Entry> entries = new LinkedHashSet<>();

  /** The first one is running. */
  private final Queue<Task> tasks = new ArrayDeque<>();

  PrefixSnapshots(Engine engine, Runnable onRebased) {
    this.engine = engine;
    this.onRebased = onRebased;
  }

  /** {@code onReleased} runs once the snapshot is closed and no task reads it. */
  StoreSnapshot openSnapshot(
      long ordinal, List<RowPrefix> prefixes, List<WriteBuffer> buffers, Runnable onReleased) {
    var entry = new Entry(ordinal, prefixes, buffers, onReleased);
    entries.add(entry);
    return entry.snapshot;
  }

  Stream<WriteBuffer> streamBuffers() {
    return Stream.concat(
        entries.stream().flatMap(entry -> entry.snapshot.streamBuffers()),
        tasks.stream().flatMap(task -> task.buffers.stream()));
  }

  /**
   * Follows the checkpoint of {@code written}, before the next one starts.
   *
   * @param coveredCount the number of snapshots that were opened before that checkpoint's request
   */
  void rebaseSnapshots(List<WriteBuffer> written, long coveredCount) {
    for (Entry entry : List.copyOf(entries)) {
      if (!entry.isClosed && !entry.sharedBuffers.isEmpty() && !written.isEmpty()) {
        tasks.add(createTask(entry, written, entry.ordinal < coveredCount));
        if (tasks.size() == 1) {
          startTask();
        }
      }
    }
  }

  private Task createTask(Entry entry, List<WriteBuffer> written, boolean isCovered) {
    StoreSnapshot base = entry.openBase();
    if (!isCovered) {
      // Every written buffer preceded the snapshot.
      entry.sharedBuffers =
          entry.sharedBuffers.stream().filter(buffer -> !written.contains(buffer)).toList();
      var reader = new OverlayReader(entry.sharedBuffers, base);
      return new Task(entry, List.of(), (_, _) -> reader);
    }
    // A merge may have replaced some of its buffers, and have dropped rows that were deleted later.
    List<WriteBuffer> differences =
        List.copyOf(
            Sets.symmetricDifference(
                new LinkedHashSet<>(written), new LinkedHashSet<>(entry.sharedBuffers)));
    entry.sharedBuffers = List.of();
    return new Task(
        entry, differences, (rows, old) -> new SnapshotRebase(rows, base, differences).rebase(old));
  }

  private void startTask() {
    Task task = tasks.element();
    engine.readInBackground(
        () -> {
          task.entry.snapshot.replaceReaders(task.replacement);
          return task.entry;
        },
        entry -> {
          tasks.remove();
          if (entry.isClosed) {
            entry.close();
          }
          onRebased.run();
          if (!tasks.isEmpty()) {
            startTask();
          }
        });
  }
}
