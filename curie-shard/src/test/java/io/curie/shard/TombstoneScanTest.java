package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.CallClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    resetCounts();

    assertThat(site.executeFailing(DROP)).isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void listOfTablesReadsNoTombstones() {
    site.execute(DROP, Response.Admin.class);
    int startCount = site.callCount;

    site.execute(new Request.ListTables(), Response.Tables.class);

    assertThat(site.callCount - startCount).isLessThan(2 * PARTITION_COUNT);
  }

  @Test
  void dropReadsNoTombstones() {
    site.storeTaskCount = 0;

    site.execute(DROP, Response.Admin.class);

    assertThat(site.storeTaskCount).as("the checkpoints of the catalog").isLessThan(20);
    resetCounts();
    site.execute(new Request.ListTables(), Response.Tables.class);
    assertThat(site.storeTaskCount).as("with the reads of the tombstones").isGreaterThan(100);
  }

  @Test
  void requestsForADroppedTableShareOneScanOfEachReplica() {
    resetCounts();
    site.execute(DROP, Response.Admin.class);
    var get = new Request.Get(TABLE, "key", null);
    site.storeTaskCount = 0;

    for (int number = 0; number < 100; number++) {
      assertThat(site.executeFailing(get)).isEqualTo(ErrorCode.UNKNOWN_TABLE);
    }
    assertThat(site.storeTaskCount).isLessThan(TOMBSTONE_COUNT / 100);
    site.storeTaskCount = 0;
    site.execute(new Request.ListTables(), Response.Tables.class);

    assertThat(site.storeTaskCount).isZero();
  }

  @Test
  void writeAmongTheCheckedTombstonesIsFound() {
    resetCounts();
    String lastKey = createLastRecord();
    assertThat(site.executeFailing(DROP)).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    site.execute(new Request.DeleteRecord(TABLE, lastKey, null, null), Response.Written.class);
    site.update("deleted-1", Update.builder());

    assertThat(site.executeFailing(DROP)).isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void checkEndsOnceItsClientHasLeft() {
    resetCounts();
    site.storeTaskDuration = Duration.ofSeconds(1);
    List<Response> responses = new ArrayList<>();

    site.getRouter(0).submit(DROP, LocalCaller.NODE.withClosedCheck(() -> true), responses::add);
    site.runFor(Duration.ofSeconds(5));
    int taskCount = site.storeTaskCount;
    site.runFor(Duration.ofSeconds(10));

    assertThat(responses).containsExactly(CallClient.CANCELLED);
    assertThat(site.storeTaskCount).isEqualTo(taskCount);
  }

  /** Leaves the tables uncounted, as an upgrade does. */
  private void resetCounts() {
    for (int node = 0; node < 7; node++) {
      site.getRecords(node, 0).getCounts().resetCounts();
    }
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
