package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads of a table whose deleted records are not yet pruned, as during a split. */
final class TombstoneScanTest {
  private static final int TOMBSTONE_COUNT = 50_000;
  private static final int PARTITION_COUNT = 4;
  private static final Request DROP =
      new Request.Admin("table.drop", Value.from(Map.of("table", TABLE)));

  private final FakeSite site = new FakeSite(7, 1, PARTITION_COUNT, 1);

  @BeforeEach
  void createTombstones() {
    List<Request.RecordWrite> writes = new ArrayList<>();
    for (int number = 1; number <= TOMBSTONE_COUNT; number++) {
      String key = "deleted-" + number;
      writes.add(new Request.UpdateRecord(TABLE, key, Update.builder().build(), null));
      writes.add(new Request.DeleteRecord(TABLE, key, null, null));
      if (number % 1000 == 0) {
        site.execute(new Request.Bulk(TABLE, writes, null), Response.BulkResults.class);
        writes = new ArrayList<>();
      }
    }
  }

  @Test
  void pageOfAScanEndsAfterManyTombstones() {
    String lastKey = createLastRecord();

    var first = site.execute(new Request.Scan(TABLE, 100, null, null), Response.RecordPage.class);

    assertThat(first.records()).isEmpty();
    var second =
        site.execute(new Request.Scan(TABLE, 100, first.cursor(), null), Response.RecordPage.class);
    assertThat(second.records()).singleElement().matches(record -> record.key().equals(lastKey));
    assertThat(second.cursor()).isNull();
  }

  @Test
  void dropFindsARecordAfterAllTombstones() {
    createLastRecord();

    assertThat(site.executeFailing(DROP)).isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  @ExpectedToFail(
      value = "only a scan shows that a dropped table is still empty",
      withExceptions = AssertionError.class)
  void listOfTablesReadsNoTombstones() {
    site.execute(DROP, Response.Admin.class);
    int startCount = site.callCount;

    site.execute(new Request.ListTables(), Response.Tables.class);

    assertThat(site.callCount - startCount).isLessThan(2 * PARTITION_COUNT);
  }

  /** Returns the key of a new record that a scan reaches after all tombstones. */
  private String createLastRecord() {
    String key =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "present-" + number)
            .filter(candidate -> site.getPartition(candidate) == PARTITION_COUNT - 1)
            .findFirst()
            .orElseThrow();
    site.update(key, Update.builder());
    return key;
  }
}
