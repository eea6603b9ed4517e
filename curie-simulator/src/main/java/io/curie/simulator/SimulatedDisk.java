package io.curie.simulator;

import io.curie.storage.wal.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The files of a write-ahead log. A crash keeps a random subset of the unsynced write's sectors.
 */
final class SimulatedDisk implements Disk {
  private static final int SECTOR_BYTES = 512;

  private record PendingWrite(String name, int offset, byte[] data) {}

  private final SplittableRandom random;
  private final TreeMap<String, byte[]> files = new TreeMap<>();
  private Executor completions = Runnable::run;
  private @Nullable PendingWrite pendingWrite;

  SimulatedDisk(SplittableRandom random) {
    this.random = random;
  }

  /** Sets the executor that delays completions, and drops them after a crash. */
  void attach(Executor newCompletions) {
    completions = newCompletions;
  }

  /** Returns a disk with this one's durable files. */
  SimulatedDisk copy() {
    var copy = new SimulatedDisk(random.split());
    files.forEach((name, bytes) -> copy.files.put(name, bytes.clone()));
    return copy;
  }

  void crash() {
    if (pendingWrite != null) {
      for (int start = 0; start < pendingWrite.data().length; start += SECTOR_BYTES) {
        if (random.nextInt(4) != 0) {
          persist(pendingWrite, start, Math.min(SECTOR_BYTES, pendingWrite.data().length - start));
        }
      }
      pendingWrite = null;
    }
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public byte[] readFile(String name) {
    return Objects.requireNonNull(files.get(name), name).clone();
  }

  @Override
  public void createFile(String name, int sizeBytes, Consumer<Boolean> onDone) {
    completions.execute(
        () -> {
          files.put(name, new byte[sizeBytes]);
          onDone.accept(true);
        });
  }

  @Override
  public void write(String name, int offset, byte[] data, int length, Runnable onDurable) {
    var write = new PendingWrite(name, offset, Arrays.copyOf(data, length));
    pendingWrite = write;
    completions.execute(
        () -> {
          persist(write, 0, length);
          pendingWrite = null;
          onDurable.run();
        });
  }

  @Override
  public void deleteFile(String name) {
    completions.execute(() -> files.remove(name));
  }

  @Override
  public boolean hasFreeSpace() {
    return true;
  }

  private void persist(PendingWrite write, int start, int length) {
    byte[] file = Objects.requireNonNull(files.get(write.name()), write.name());
    int end = write.offset() + start + length;
    if (end > file.length) {
      file = Arrays.copyOf(file, end);
      files.put(write.name(), file);
    }
    System.arraycopy(write.data(), start, file, write.offset() + start, length);
  }
}
