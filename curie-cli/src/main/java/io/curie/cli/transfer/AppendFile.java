package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteStreams;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** An output file with mode 0600, created by the first append, that resumes at a checkpoint. */
final class AppendFile implements Closeable {
  private final Path file;
  private @Nullable FileChannel channel;
  private final CRC32C checksum;
  private long size;

  /** Discards what {@code file} holds beyond {@code size}. */
  AppendFile(Path file, long size) throws IOException {
    this(file, size, false);
  }

  /** If {@code isReserved}, the caller has created the empty {@code file}, and deletes it. */
  AppendFile(Path file, long size, boolean isReserved) throws IOException {
    this.file = file;
    this.size = size;
    checksum = computeChecksum(file, size);
    if (size > 0) {
      channel = FileChannel.open(file, WRITE).truncate(size);
    } else if (!isReserved) {
      Files.deleteIfExists(file);
    }
  }

  /** Returns whether {@code file} still has the {@code size} bytes that a checkpoint recorded. */
  static boolean canResume(Path file, long size) throws IOException {
    return size == 0 || (Files.exists(file) && Files.size(file) >= size);
  }

  /** Returns the CRC-32C of the first {@code size} bytes of {@code file}. */
  static CRC32C computeChecksum(Path file, long size) throws IOException {
    var checksum = new CRC32C();
    if (size > 0) {
      try (var bytes = new CheckedInputStream(Files.newInputStream(file), checksum)) {
        ByteStreams.exhaust(ByteStreams.limit(bytes, size));
      }
    }
    return checksum;
  }

  /** Returns the {@linkplain #computeChecksum checksum} of all bytes so far. */
  long getChecksum() {
    return checksum.getValue();
  }

  long getSize() {
    return size;
  }

  void append(String text) throws IOException {
    if (channel == null) {
      var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      channel = FileChannel.open(file, Set.of(CREATE, WRITE), mode);
    }
    ByteBuffer bytes = ByteBuffer.wrap(text.getBytes(UTF_8));
    checksum.update(bytes.array());
    while (bytes.hasRemaining()) {
      size += channel.write(bytes, size);
    }
  }

  void sync() throws IOException {
    if (channel != null) {
      channel.force(false);
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
