package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

final class RocksErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "While pread offset 1020 len 53: store/000012.sst: Input/output error, true",
    "While fdatasync: store/000012.sst: Input/output error, false",
    "While open a file for random read: store/000012.sst: Too many open files, false"
  })
  void onlyFailedReadsCountAsCorruption(String state, boolean isCorruption) {
    var cause = new RocksDBException(new Status(Status.Code.IOError, Status.SubCode.None, state));

    assertThat(RocksErrors.translate("read", cause) instanceof StoreCorruptedException)
        .isEqualTo(isCorruption);
  }
}
