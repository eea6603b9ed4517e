package io.curie.storage.wal;

import io.curie.storage.UnreadableBlocks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log in {@code directory} as it would be with zeros for {@code blocks}. It discards the writes
 * of a recovery, which therefore changes no file.
 */
public record PreviewDisk(Path directory, UnreadableBlocks blocks) implements Disk {
  @Override
  public List<String> listFiles() {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] readFile(String name) {
    Path file = directory.resolve(name);
    try {
      return file.equals(blocks.file()) ? blocks.readWithZeros() : Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable EndMark readEndMark() {
    try (var files = new EndMarkFiles(directory)) {
      return files.read();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void createFile(String name, int sizeBytes, Consumer<Boolean> onDone) {}

  @Override
  public void resetEndMark(EndMark mark) {}

  @Override
  public void write(
      String name, int offset, byte[] data, int length, EndMark mark, Runnable onDurable) {}

  @Override
  public void deleteFile(String name) {}

  @Override
  public long getSpareBytes() {
    return 0;
  }

  @Override
  public boolean hasReserve() {
    return false;
  }
}
