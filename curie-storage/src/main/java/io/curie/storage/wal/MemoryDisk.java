package io.curie.storage.wal;

import java.nio.ByteBuffer;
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
  /** The ways in which {@link #damage} destroys synced data. */
  public enum Damage {
    CORRUPT_PREVIOUS_WRITE,
    CORRUPT_LAST_WRITE,
    /** The blocks from some point to the end of the last written file become zeros. */
    ZEROED_TAIL,
    TRUNCATED_FILE,
    DELETED_FILE,
    /** The last written file and the end mark are deleted. */
    DELETED_FILE_AND_END_MARK
  }

  private record Write(String name, int offset, byte[] data, EndMark mark) {
    int getEndOffset() {
      return Disk.alignToBlock(offset + data.length);
    }
  }

  private final Executor completionExecutor;
  private final Map<String, byte[]> files = new TreeMap<>();
  private @Nullable Write pendingWrite;
  private @Nullable Write lastWrite;
  private @Nullable Write previousWrite;
  private @Nullable EndMark endMark;
  private int crashCount;
  private boolean isFull;
  private boolean isNearlyFull;
  private long spareBytes = Long.MAX_VALUE;

  /** Creates an empty disk. An operation completes when {@code completionExecutor} runs it. */
  public MemoryDisk(Executor completionExecutor) {
    this.completionExecutor = completionExecutor;
  }

  /**
   * Cancels the operations in progress. Each block of a pending write ends up old, new or garbled,
   * and its end mark may be stored if all are new.
   */
  public void crash(RandomGenerator random) {
    crash(random, /* mayGarble= */ true);
  }

  /** Like {@link #crash(RandomGenerator)}, but blocks end up garbled only if {@code mayGarble}. */
  public void crash(RandomGenerator random, boolean mayGarble) {
    crashCount++;
    boolean isEndMarkLost = random.nextBoolean();
    Write write = pendingWrite;
    pendingWrite = null;
    if (write == null) {
      return;
    }
    byte[] oldContent = Arrays.copyOf(getContent(write.name()), write.getEndOffset());
    applyWrite(write);
    int lossPercent = random.nextInt(3) * 50;
    if (lossPercent == 0 && !isEndMarkLost) {
      endMark = write.mark();
    }
    int firstOffset = write.offset() / BLOCK_BYTES * BLOCK_BYTES;
    for (int offset = firstOffset; offset < write.getEndOffset(); offset += BLOCK_BYTES) {
      if (random.nextInt(100) < lossPercent) {
        byte[] block = Arrays.copyOfRange(oldContent, offset, offset + BLOCK_BYTES);
        if (mayGarble && random.nextInt(4) > 0) {
          random.nextBytes(block);
        }
        System.arraycopy(block, 0, getContent(write.name()), offset, BLOCK_BYTES);
      }
    }
  }

  /** Returns an independent disk with the durable content of this one. */
  public MemoryDisk copy() {
    var copy = new MemoryDisk(completionExecutor);
    files.forEach((name, content) -> copy.files.put(name, content.clone()));
    copy.resetEndMark(readEndMark());
    return copy;
  }

  /** Adds a durable file, as from a disk image. */
  public void putFile(String name, byte[] content) {
    files.put(name, content.clone());
  }

  /** Inverts one byte of a file. */
  public void corrupt(String name, int offset) {
    byte[] content = getContent(name);
    content[offset] = (byte) ~content[offset];
  }

  /** Damages the latest synced writes after a {@link #crash}. */
  public void damage(Damage kind, RandomGenerator random) {
    Write write = lastWrite;
    if (write == null || !files.containsKey(write.name())) {
      return;
    }
    byte[] content = getContent(write.name());
    int tailOffset = Math.max(0, write.offset() - random.nextInt(4) * BLOCK_BYTES);
    switch (kind) {
      case CORRUPT_PREVIOUS_WRITE -> corruptPreviousWrite(random);
      case CORRUPT_LAST_WRITE -> corruptWrite(write, random);
      case ZEROED_TAIL -> Arrays.fill(content, tailOffset, content.length, (byte) 0);
      case TRUNCATED_FILE -> files.put(write.name(), Arrays.copyOf(content, tailOffset));
      case DELETED_FILE -> files.remove(write.name());
      case DELETED_FILE_AND_END_MARK -> {
        files.remove(write.name());
        resetEndMark(null);
      }
    }
    lastWrite = null;
    previousWrite = null;
  }

  /** Corrupts a byte of the frame, since one of its padding would destroy no record. */
  private void corruptWrite(Write write, RandomGenerator random) {
    int length = Frame.readLength(write.data(), 0);
    corrupt(write.name(), write.offset() + random.nextInt(length));
  }

  /** Corrupts the synced write before the last one, unless it was deleted or overwritten. */
  private void corruptPreviousWrite(RandomGenerator random) {
    Write write = previousWrite;
    if (write != null
        && lastWrite != null
        && files.containsKey(write.name())
        && (!write.name().equals(lastWrite.name()) || write.offset() < lastWrite.offset())) {
      corruptWrite(write, random);
    }
  }

  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Makes {@link #hasFreeSpace} false, while files can still be created. */
  public void setNearlyFull(boolean isNearlyFull) {
    this.isNearlyFull = isNearlyFull;
  }

  /** Sets the {@link #getSpareBytes} of a disk that is not full. */
  public void setSpareBytes(long spareBytes) {
    this.spareBytes = spareBytes;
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
            var content = ByteBuffer.allocate(sizeBytes);
            byte[] blankBlock = Sectors.createBlankBlock();
            while (content.hasRemaining()) {
              content.put(blankBlock);
            }
            files.put(name, content.array());
          }
          onDone.accept(!isFull);
        });
  }

  @Override
  public @Nullable EndMark readEndMark() {
    return endMark;
  }

  @Override
  public void resetEndMark(@Nullable EndMark mark) {
    endMark = mark;
  }

  @Override
  public void write(
      String name, int offset, byte[] data, int length, EndMark mark, Runnable onDurable) {
    var write = new Write(name, offset, Arrays.copyOf(data, length), mark);
    pendingWrite = write;
    scheduleCompletion(
        () -> {
          applyWrite(write);
          endMark = mark;
          pendingWrite = null;
          if (length > 0) {
            previousWrite = lastWrite;
            lastWrite = write;
          }
          onDurable.run();
        });
  }

  @Override
  public void deleteFile(String name) {
    scheduleCompletion(() -> files.remove(name));
  }

  @Override
  public long getSpareBytes() {
    return isFull || isNearlyFull ? 0 : spareBytes;
  }

  @Override
  public boolean hasReserve() {
    return !isFull;
  }

  private void applyWrite(Write write) {
    byte[] content = getContent(write.name());
    if (content.length < write.getEndOffset()) {
      content = Arrays.copyOf(content, write.getEndOffset());
      files.put(write.name(), content);
    }
    System.arraycopy(write.data(), 0, content, write.offset(), write.data().length);
    Arrays.fill(content, write.offset() + write.data().length, write.getEndOffset(), (byte) 0);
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
