package io.curie.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class FileDiskTest {
  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();

  @TempDir Path directory;

  @Test
  void recoversLogFromFiles() throws Exception {
    Path logDirectory = directory.resolve("shard/wal");
    try (var disk = new FileDisk(logDirectory, 0, completions::add)) {
      var log = new WriteAheadLog(disk, 8192, new Random(1));
      log.recover(0, _ -> fail("a new log has no records"));
      for (int index = 0; index < 20; index++) {
        int value = index;
        long position = log.append(out -> out.writeInt(value).writeBytes(new byte[value * 700]));
        log.flush();
        while (log.getDurablePosition() < position) {
          completions.take().run();
        }
      }
    }
    Files.writeString(logDirectory.resolve("unrelated.txt"), "ignored");
    try (var disk = new FileDisk(logDirectory, 0, completions::add)) {
      List<Integer> values = new ArrayList<>();
      boolean isIntact =
          new WriteAheadLog(disk, 8192, new Random(2))
              .recover(
                  0,
                  reader -> {
                    values.add(reader.readInt());
                    reader.readBytes();
                  });
      assertThat(isIntact).isTrue();
      assertThat(values).isEqualTo(IntStream.range(0, 20).boxed().toList());
    }
  }

  @Test
  void padsWritesOfAnyLengthToWholeBlocks() throws Exception {
    var random = new Random(3);
    byte[] expected = new byte[3 * LogFileWriter.BUFFER_BYTES];
    System.arraycopy(Sectors.createBlankBlock(), 0, expected, Disk.BLOCK_BYTES, Disk.BLOCK_BYTES);
    int offset = 0;
    try (var disk = new FileDisk(directory, 0, completions::add)) {
      disk.createFile("a.wal", 8192, isCreated -> assertThat(isCreated).isTrue());
      completions.take().run();
      for (int length : new int[] {1, 511, 3000, 4096, 2 * LogFileWriter.BUFFER_BYTES + 1, 700}) {
        byte[] data = new byte[length + 1];
        random.nextBytes(data);
        Arrays.fill(expected, offset, offset + Disk.alignToBlock(length), (byte) 0);
        System.arraycopy(data, 0, expected, offset, length);
        disk.write("a.wal", offset, data, length, EndMark.ZERO, () -> {});
        completions.take().run();
        offset += Disk.alignToBlock(length);

        byte[] content = disk.readFile("a.wal");
        assertThat(content.length).isGreaterThanOrEqualTo(offset);
        assertThat(content).isEqualTo(Arrays.copyOf(expected, content.length));
      }
    }
  }

  @Test
  void writesEndMarkBeforeReportingDurability() throws Exception {
    var mark = new EndMark(7, 3, 5, true);
    try (var disk = new FileDisk(directory, 0, completions::add);
        var files = new EndMarkFiles(directory)) {
      assertThat(disk.readEndMark()).isNull();
      disk.resetEndMark(EndMark.ZERO);
      Files.createFile(directory.resolve("a.wal"));
      disk.write("a.wal", 0, new byte[1], 1, mark, () -> {});
      completions.take().run();
      assertThat(files.read()).isEqualTo(mark);
    }
  }

  @Test
  void endMarkOutlivesItsDamagedSummary() throws Exception {
    byte[] summary = new byte[EndMarkFiles.MAX_SUMMARY_BYTES];
    Arrays.fill(summary, (byte) 9);
    try (var files = new EndMarkFiles(directory)) {
      files.write(EndMark.ZERO);
      files.write(new EndMark(7, 3, 5, true, summary));
    }
    try (var files = new EndMarkFiles(directory)) {
      assertThat(files.read().summary()).isEqualTo(summary);
    }
    byte[] content = Files.readAllBytes(directory.resolve("end1"));
    content[100] ^= 1;
    Files.write(directory.resolve("end1"), content);
    try (var files = new EndMarkFiles(directory)) {
      assertThat(files.read()).isEqualTo(new EndMark(7, 3, 5, true));
    }
  }

  @Test
  void keepsSyncedEndMarkWhenLaterWritesAreGarbled() throws Exception {
    for (int syncCount = 1; syncCount < 5; syncCount++) {
      var syncedMark = new EndMark(syncCount, 0, 0, true);
      byte[] syncedContent;
      try (var files = new EndMarkFiles(directory)) {
        files.read();
        for (int count = 0; count < syncCount; count++) {
          files.write(syncedMark);
        }
        syncedContent = Files.readAllBytes(directory.resolve("end0"));
        files.write(new EndMark(100, 0, 0, true));
      }
      boolean isFirstUnchanged =
          Arrays.equals(syncedContent, Files.readAllBytes(directory.resolve("end0")));
      Files.writeString(directory.resolve(isFirstUnchanged ? "end1" : "end0"), "x".repeat(28));
      try (var files = new EndMarkFiles(directory)) {
        assertThat(files.read()).isEqualTo(syncedMark.toInexact());
      }
    }
  }

  @Test
  void throwsFailedWriteOnShardExecutor() throws Exception {
    try (var disk = new FileDisk(directory, 0, completions::add)) {
      disk.write(
          "missing.wal",
          0,
          new byte[1],
          1,
          EndMark.ZERO,
          () -> fail("the write cannot be durable"));
      assertThatThrownBy(completions.take()::run).isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void comparesFreeSpaceWithReserve() throws Exception {
    try (var disk = new FileDisk(directory, 0, completions::add);
        var reservedDisk = new FileDisk(directory, Long.MAX_VALUE, completions::add)) {
      assertThat(disk.hasFreeSpace()).isTrue();
      assertThat(reservedDisk.hasFreeSpace()).isFalse();
    }
  }
}
