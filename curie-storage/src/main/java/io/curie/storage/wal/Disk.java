package io.curie.storage.wal;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one {@link WriteAheadLog}. Methods are called on the shard's thread. Callbacks
 * run there too, never during the call. An I/O error that no callback reports stops the node.
 */
public interface Disk {
  /** The unit of a write. A crash may leave any content in each block that is being written. */
  int BLOCK_BYTES = 4096;

  /** Returns {@code byteCount} rounded up to whole blocks. */
  static int alignToBlock(int byteCount) {
    return Math.ceilDiv(byteCount, BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** Returns the file names in ascending order. Blocks; used only at start. */
  List<String> listFiles();

  /** Makes a file's content durable and returns it. Blocks; used only at start. */
  byte[] readFile(String name);

  /**
   * Atomically creates a file of {@code sizeBytes} in blank {@link Sectors}. {@code onDone}
   * receives true once the file and its directory entry are durable, or false if it could not be
   * allocated.
   */
  void createFile(String name, int sizeBytes, Consumer<Boolean> onDone);

  /**
   * Returns the latest end mark, or null if it is missing or damaged. Blocks; used only at start.
   */
  @Nullable EndMark readEndMark();

  /** Durably replaces the end mark, after {@link #readEndMark}. Blocks; used only at start. */
  void resetEndMark(EndMark mark);

  /**
   * Writes and syncs the first {@code length} bytes of {@code data}, padded with zeros to whole
   * blocks, and then durably sets the end mark to {@code mark}. The file grows if necessary. Until
   * {@code onDurable} runs, the caller neither changes {@code data} nor starts another write.
   *
   * @param offset a multiple of {@link #BLOCK_BYTES}
   */
  void write(String name, int offset, byte[] data, int length, EndMark mark, Runnable onDurable);

  /** Deletes a file in the background. Until a later creation is done, a crash may undo that. */
  void deleteFile(String name);

  /** Returns whether the file system has more free space than the reserve. */
  default boolean hasFreeSpace() {
    return getSpareBytes() > 0;
  }

  /** Returns the free space beyond the reserve, or 0. */
  long getSpareBytes();

  /** Returns whether more than half of the reserve is free. */
  boolean hasReserve();
}
