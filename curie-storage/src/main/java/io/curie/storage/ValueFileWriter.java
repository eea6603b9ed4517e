package io.curie.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.curie.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes entries to new {@link ValueFile}s at a limited rate. Closing it deletes unfinished ones.
 */
final class ValueFileWriter implements Closeable {
  private static final int TARGET_FILE_BYTES = 64 << 20;

  /** Bounds the writes that a sync of the write-ahead log can queue behind. */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private final ValueFiles files;
  private final LongSupplier bytesPerSecond;
  private final ByteBuffer buffer = ByteBuffer.allocate(ValueFile.MAX_TRANSFER_BYTES);
  private final ByteWriter index = new ByteWriter();
  private final List<ValueFile> completeFiles = new ArrayList<>();
  private @Nullable ValueFile current;
  private int offset;
  private int unsyncedBytes;
  private long lastSyncNanos = System.nanoTime();

  ValueFileWriter(ValueFiles files, LongSupplier bytesPerSecond) {
    this.files = files;
    this.bytesPerSecond = bytesPerSecond;
  }

  ValuePointer append(byte[] key, ByteBuffer entry) throws IOException, InterruptedException {
    ValueFile file = current == null ? createFile() : current;
    current = file;
    var pointer = new ValuePointer(file.number(), offset, entry.remaining());
    index.writeBytes(key).writeVarInt(pointer.length());
    writeBytes(file, entry);
    if (offset >= TARGET_FILE_BYTES) {
      completeFile(file);
    }
    return pointer;
  }

  /** Makes all files durable, and passes them to the caller. */
  List<ValueFile> finish() throws IOException, InterruptedException {
    if (current != null) {
      completeFile(current);
    }
    if (!completeFiles.isEmpty()) {
      FileSync.syncPath(files.getDirectory());
    }
    List<ValueFile> result = List.copyOf(completeFiles);
    completeFiles.clear();
    return result;
  }

  @Override
  public void close() throws IOException {
    if (current != null) {
      current.delete();
    }
    for (ValueFile file : completeFiles) {
      file.delete();
    }
  }

  private ValueFile createFile() throws IOException {
    long number = files.allocateNumber();
    Path path = ValueFile.getPath(files.getDirectory(), number);
    return new ValueFile(number, path, FileChannel.open(path, CREATE_NEW, READ, WRITE), 0);
  }

  private void completeFile(ValueFile file) throws IOException, InterruptedException {
    ValueFile.writeTrailer(index);
    writeBytes(file, ByteBuffer.wrap(index.array(), 0, index.size()));
    flushBuffer(file);
    syncFile(file);
    completeFiles.add(new ValueFile(file.number(), file.path(), file.channel(), offset));
    current = null;
    offset = 0;
    index.truncate(0);
  }

  private void writeBytes(ValueFile file, ByteBuffer bytes)
      throws IOException, InterruptedException {
    offset += bytes.remaining();
    while (bytes.remaining() > buffer.remaining()) {
      int length = buffer.remaining();
      buffer.put(bytes.slice(bytes.position(), length));
      bytes.position(bytes.position() + length);
      flushBuffer(file);
    }
    buffer.put(bytes);
  }

  private void flushBuffer(ValueFile file) throws IOException, InterruptedException {
    try {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        unsyncedBytes += file.channel().write(buffer);
      }
    } catch (IOException e) {
      throw classifyFailure(e);
    }
    buffer.clear();
    if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
      syncFile(file);
      long dueNanos = lastSyncNanos + (long) (unsyncedBytes * 1e9 / bytesPerSecond.getAsLong());
      Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      lastSyncNanos = System.nanoTime();
      unsyncedBytes = 0;
    }
  }

  private void syncFile(ValueFile file) throws IOException {
    try {
      file.channel().force(false);
    } catch (IOException e) {
      throw classifyFailure(e);
    }
  }

  /** Tells a full disk from a failing one, before {@link #close} frees the unfinished files. */
  private IOException classifyFailure(IOException failure) throws IOException {
    return RocksErrors.isOutOfSpace(failure, files.getDirectory())
        ? RocksErrors.createOutOfSpaceException(failure)
        : failure;
  }
}
