package io.curie.storage;

/**
 * The unchanging contents of a {@link Store} at one instant, buffered writes included. Until it is
 * closed it retains the write buffers of that instant, and overwritten data on disk. Close its
 * cursors first.
 */
public interface StoreSnapshot extends StoreReader, AutoCloseable {
  @Override
  void close();
}
