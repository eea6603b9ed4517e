package io.curie.cli.transfer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.cli.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The position of an unfinished transfer. Without a file, nothing is saved. */
final class CheckpointFile<T> {
  private static final int FORMAT_VERSION = 2;
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Header(int formatVersion) {}

  private final @Nullable Path file;
  private final Class<T> type;
  private long lastSaveNanos = System.nanoTime();

  CheckpointFile(@Nullable Path file, Class<T> type) {
    this.file = file;
    this.type = type;
  }

  @Nullable T read() throws IOException {
    if (file == null || !Files.exists(file)) {
      return null;
    }
    try {
      int version = Json.readFile(file, Header.class).formatVersion();
      if (version != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "%s has unsupported format_version %d; finish the transfer with the release that began it, or delete the file to start over"
                .formatted(file, version));
      }
      return Json.readFile(file, type);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + " is not a checkpoint; delete it to start over", e);
    }
  }

  boolean isSaveDue() {
    return System.nanoTime() - lastSaveNanos >= INTERVAL_NANOS;
  }

  /** Saves {@code checkpoint} after the {@code output} whose size it records. */
  void save(T checkpoint, AppendFile output) throws IOException {
    if (file != null) {
      output.sync();
    }
    write(checkpoint);
    lastSaveNanos = System.nanoTime();
  }

  /** Saves a {@code checkpoint} whose output is already durable. */
  void write(T checkpoint) throws IOException {
    if (file != null) {
      var content = (ObjectNode) Json.toTree(checkpoint);
      Json.writeFile(file, content.put("format_version", FORMAT_VERSION));
    }
  }

  void delete() throws IOException {
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }
}
