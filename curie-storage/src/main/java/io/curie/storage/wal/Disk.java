package io.curie.storage.wal;

import java.util.List;
import java.util.function.Consumer;

/**
 * The directory of one {@link WriteAheadLog}. Methods are called on the shard's thread. Callbacks
 * run there too, never during the call. An I/O error that no callback reports stops the node.
 */
public interface Disk {
  /** Returns the file names in ascending order. Blocks; used only at start. */
  List<String> listFiles();

  /** Makes a file's content durable and returns it. Blocks; used only at start. */
  byte[] readFile(String name);

  /**
   * Creates a file of {@code sizeBytes} zeros. {@code onDone} receives true once the file and its
   * directory entry are durable, or false if it could not be allocated.
   */
  void createFile(String name, int sizeBytes, Consumer<Boolean> onDone);

  /**
   * Writes and syncs the first {@code length} bytes of {@code data}, extending the file if
   * necessary. Until {@code onDurable} runs, the caller neither changes {@code data} nor starts
   * another write, and a crash may leave any subset of the bytes. Successive writes fill a file
   * from offset 0 on, and each may clear the bytes between and after them.
   */
  void write(String name, int offset, byte[] data, int length, Runnable onDurable);

  /** Deletes a file in the background. Until a later creation is done, a crash may undo that. */
  void deleteFile(String name);

  /** Returns whether the file system has more free space than the reserve. */
  boolean hasFreeSpace();
}
