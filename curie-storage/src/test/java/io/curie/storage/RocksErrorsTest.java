package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
}
