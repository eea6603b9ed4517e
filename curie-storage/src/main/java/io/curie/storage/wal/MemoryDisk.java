package io.curie.storage.wal;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A deterministic {@link Disk} in memory, with fault injection for simulations. */
public final class MemoryDisk implements Disk {
  private record Write(String name, int offset, byte[] data) {}

  private final Executor completionExecutor;
  private final Map<String, byte[]> files = new TreeMap<>();
  private @Nullable Write pendingWrite;
  private @Nullable Write lastWrite;
  private @Nullable Write previousWrite;
  private int crashCount;
  private boolean isFull;

  /** Creates an empty disk. An operation completes when {@code completionExecutor} runs it. */
  public MemoryDisk(Executor completionExecutor) {
    this.completionExecutor = completionExecutor;
  }

  /** Cancels the operations in progress. A pending write is lost, torn or complete. */
  public void crash(RandomGenerator random) {
    crashCount++;
    if (pendingWrite != null) {
      int lossPercent = random.nextInt(3) * 50;
      int length = pendingWrite.data().length;
      int pieceBytes = 1 + random.nextInt(Frame.SECTOR_BYTES);
      for (int start = 0; start < length; start += pieceBytes) {
        if (random.nextInt(100) >= lossPercent) {
          applyWrite(pendingWrite, start, Math.min(length, start + pieceBytes));
        }
      }
      pendingWrite = null;
    }
  }

  /** Returns an independent disk with the durable content of this one. */
  public MemoryDisk copy() {
    var copy = new MemoryDisk(completionExecutor);
    files.forEach((name, content) -> copy.files.put(name, content.clone()));
    return copy;
  }

  /** Inverts one byte of a file. */
  public void corrupt(String name, int offset) {
    byte[] content = getContent(name);
    content[offset] = (byte) ~content[offset];
  }

  /** Corrupts the synced write before the last one, unless it was deleted or overwritten. */
  public void corruptPreviousWrite(RandomGenerator random) {
    Write write = previousWrite;
    if (write != null
        && lastWrite != null
        && files.containsKey(write.name())
        && (!write.name().equals(lastWrite.name()) || write.offset() < lastWrite.offset())) {
      corrupt(write.name(), write.offset() + random.nextInt(write.data().length));
      previousWrite = null;
    }
  }

  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public byte[] readFile(String name) {
    return getContent(name).clone();
  }

  @Override
  public void createFile(String name, int sizeBytes, Consumer<Boolean> onDone) {
    scheduleCompletion(
        () -> {
          if (!isFull) {
            files.put(name, new byte[sizeBytes]);
          }
          onDone.accept(!isFull);
        });
  }

  @Override
  public void write(String name, int offset, byte[] data, int length, Runnable onDurable) {
    var write = new Write(name, offset, Arrays.copyOf(data, length));
    pendingWrite = write;
    scheduleCompletion(
        () -> {
          applyWrite(write, 0, length);
          pendingWrite = null;
          previousWrite = lastWrite;
          lastWrite = write;
          onDurable.run();
        });
  }

  @Override
  public void deleteFile(String name) {
    scheduleCompletion(() -> files.remove(name));
  }

  @Override
  public boolean hasFreeSpace() {
    return !isFull;
  }

  private void applyWrite(Write write, int start, int end) {
    byte[] content = getContent(write.name());
    if (content.length < write.offset() + end) {
      content = Arrays.copyOf(content, write.offset() + end);
      files.put(write.name(), content);
    }
    System.arraycopy(write.data(), start, content, write.offset() + start, end - start);
  }

  private byte[] getContent(String name) {
    return Objects.requireNonNull(files.get(name), name);
  }

  private void scheduleCompletion(Runnable completion) {
    int crashCountAtStart = crashCount;
    completionExecutor.execute(
        () -> {
          if (crashCount == crashCountAtStart) {
            completion.run();
          }
        });
  }
}
