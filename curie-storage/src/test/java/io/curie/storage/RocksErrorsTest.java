package io.curie.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

final class RocksErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "While pread offset 1020 len 53: 1.sst/store/000012.sst: Input/output error, 000012.sst",
    "While reading file sequentially: store/MANIFEST-000005: Input/output error, ''",
    "While fdatasync: store/000012.sst: Input/output error,",
    "While open a file for random read: store/000012.sst: Too many open files,"
  })
  void failedReadNamesItsFileAndIsNoCorruption(String state, String expectedFileName) {
    var cause = new RocksDBException(new Status(Status.Code.IOError, Status.SubCode.None, state));

    StoreException error = RocksErrors.translate("read", cause);

    assertThat(error).isNotInstanceOf(StoreCorruptedException.class);
    assertThat(error instanceof UnreadableFileException e ? e.getFileName() : null)
        .isEqualTo(expectedFileName);
  }

  @ParameterizedTest
  @CsvSource({
    "Input/output error, 828, false",
    "Input/output error, 100, false",
    "No space left on device, 828, true",
    "Auf dem Gerät ist kein Speicherplatz mehr verfügbar, 0, true"
  })
  void failedWriteMeansAFullDiskOnlyIfNoSpaceIsLeft(
      String message, long usableMebibytes, boolean isFull) {
    assertThat(RocksErrors.isOutOfSpace(new IOException(message), usableMebibytes << 20))
        .isEqualTo(isFull);
  }

  @ParameterizedTest
  @EnumSource(names = {"POSTING_BLOCKS", "STAGING"})
  void badBlockThatACompactionFindsNamesItsTable(StoreTable table, @TempDir Path directory)
      throws Exception {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    try (var storage = new RocksStorage(8 << 20)) {
      for (int round = 0; round < 2; round++) {
        try (Store store = storage.openStore(directory, tasks::add)) {
          store.put(table, new byte[] {0, 0, 1}, new byte[] {(byte) round});
          var isDurable = new AtomicBoolean();
          store.checkpoint(() -> isDurable.set(true));
          while (!isDurable.get()) {
            tasks.take().run();
          }
        }
        tasks.clear();
      }
      String familyPattern = "(?s).*name.{0,2}" + table.name().toLowerCase(Locale.ROOT) + ".*";
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.sst")) {
        for (Path file : files) {
          if (Files.readString(file, ISO_8859_1).matches(familyPattern)) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
              channel.write(ByteBuffer.allocate(16), 0);
            }
          }
        }
      }

      try (Store store = storage.openStore(directory, tasks::add)) {
        var isCompacted = new AtomicBoolean();
        store.compactRange(table, new byte[0], null, () -> isCompacted.set(true));

        assertThatThrownBy(
                () -> {
                  while (!isCompacted.get()) {
                    tasks.take().run();
                  }
                })
            .isInstanceOfSatisfying(
                StoreCorruptedException.class,
                error -> assertThat(error.getTable()).isEqualTo(table));
      }
    }
  }
}
