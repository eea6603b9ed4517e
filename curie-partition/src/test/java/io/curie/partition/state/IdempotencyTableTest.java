package io.curie.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.state.OutcomeGroup.Outcome;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.CurieException;
import io.curie.protocol.IdempotencyKey;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class IdempotencyTableTest {
  private static final Outcome APPLIED = Outcome.of(0, null);

  private final Store store = new MemoryStorage().openStore(Runnable::run);
  private IdempotencyTable table = new IdempotencyTable(store, 0, null);

  @Test
  void outcomesSurviveEvictionRestartAndOneRotation() {
    var random = new Random(1);
    Map<WriteId, Outcome> previous = Map.of();
    for (int period = 0; period < 5; period++) {
      Map<WriteId, Outcome> current = new HashMap<>();
      for (int step = 0; step < 5000; step++) {
        WriteId id = createId(random.nextInt(600), 7 * (period * 5000 + step));
        assertThat(find(id)).isNull();
        CurieException error = CurieException.tooLarge("error " + random.nextInt(3));
        current.put(id, random.nextInt(4) == 0 ? Outcome.of(0, error) : APPLIED);
        table.openGroup(id.group()).add(id.slot(), current.get(id));
        if (random.nextInt(1000) == 0) {
          reopenTable();
        }
      }
      previous.forEach((id, outcome) -> assertThat(find(id)).isEqualTo(outcome));
      table.rotate();
      previous = current;
    }
  }

  @Test
  void tableIsEmptyAfterTwoRotations() {
    WriteId id = createId(1, 1);
    table.openGroup(id.group()).add(id.slot(), APPLIED);
    table.rotate();
    assertThat(table.isEmpty()).isFalse();
    table.rotate();
    assertThat(table.isEmpty()).isTrue();
    assertThat(countStoredBytes()).isZero();
    assertThat(find(id)).isNull();
  }

  @Test
  void serialKeyTakesLessThanTwoBytesInOneOfFortyEightPartitions() {
    for (int write = 0; write < 10_000; write++) {
      WriteId id = createId(1, 48 * write);
      table.openGroup(id.group()).add(id.slot(), APPLIED);
    }
    reopenTable();
    assertThat(countStoredBytes()).isBetween(10_000, 20_000);
  }

  @Test
  void checkForAnOutcomeExtendsNoLifetime() {
    WriteId id = createId(1, 1);
    table.addOutcome(id, APPLIED, () -> null);
    table.rotate();

    assertThat(table.hasOutcome(id)).isTrue();

    table.rotate();
    assertThat(table.hasOutcome(id)).isFalse();
  }

  @Test
  void retryFindsTheOutcomeThatVersion4Stored() {
    WriteId id = WriteId.of(new IdempotencyKey.Named("key"), 1, RecordKey.of("cases", "case"), 7);
    var storedId = new WriteId(new WriteId.Group(id.group().high(), id.group().low(), 0), 1, 7);
    table.openGroup(storedId.group()).add(1, Outcome.of(7, null));
    reopenTable();

    assertThat(table.resolveId(id, () -> false)).isEqualTo(storedId);
    assertThat(table.resolveId(id.withCallerScope(-1), () -> false)).isEqualTo(storedId);
  }

  @Test
  void loggedRetryOfABulkFindsItsVersion2Outcome() {
    var key = new IdempotencyKey.Named("bulk");
    var recordKey = RecordKey.of("cases", "case");
    WriteId id = WriteId.of(key, 0, recordKey, 1);
    var storedGroup = new WriteId.Group(5, 5, 0);
    var retryId = new WriteId(id.group(), 0, 1, new WriteId(storedGroup, 0, 77));
    table.openGroup(retryId.version2Id().group()).add(0, Outcome.of(77, null));

    assertThat(table.findOutcome(retryId)).isEqualTo(Outcome.of(77, null));
    assertThat(
            table
                .findOutcome(new WriteId(id.group(), 0, 1, new WriteId(storedGroup, 0, 78)))
                .failure())
        .isNotNull();
  }

  @Test
  void loggedRetryOfABulkFinishesItsFirstRecord() {
    var key = new IdempotencyKey.Named("bulk");
    var recordKey = RecordKey.of("cases", "case");
    WriteId.Group group = WriteId.of(key, 1, recordKey, 1).group();
    var secondId = new WriteId(group, 1, 1, new WriteId(new WriteId.Group(1, 1, 0), 0, 77));
    table.openGroup(secondId.group()).add(0, Outcome.of(77, null));

    assertThat(table.findOutcome(secondId)).isNull();
  }

  @Test
  void unknownKeyMayRepeatABulkUntilAllVersion2OutcomesHaveExpired() {
    WriteId id = WriteId.of(new IdempotencyKey.Named("key"), 0, RecordKey.of("cases", "case"), 1);
    var storedId = new WriteId(new WriteId.Group(5, 5, 0), 0, 77);
    table.openGroup(storedId.group()).add(0, Outcome.of(77, null));
    assertThat(table.mayRepeatVersion2Bulk(id)).isFalse();
    table.markVersion2Outcomes();

    for (int rotationCount = 0; rotationCount < 2; rotationCount++) {
      reopenTable();
      assertThat(table.mayRepeatVersion2Bulk(id)).isTrue();
      assertThat(table.mayRepeatVersion2Bulk(storedId)).isFalse();
      table.rotate();
    }

    assertThat(table.mayRepeatVersion2Bulk(id)).isFalse();
    assertThat(table.findOutcome(storedId)).isNull();
  }

  @Test
  void tableThatIsEmptyAtItsUpgradeRefusesNoKey() {
    table.markVersion2Outcomes();
    reopenTable();
    assertThat(table.mayRepeatVersion2Bulk(createId(1, 0))).isFalse();
  }

  @Test
  void versionOfANamedWriteSurvivesARestart() {
    WriteId id = WriteId.of(new IdempotencyKey.Named("key"), 3, RecordKey.of("cases", "case"), 1);
    var version = new WriteVersion(VersionVector.EMPTY.with(2, 9), new BranchTip(2, 5, 7));
    table.openGroup(id.group()).add(id.slot(), Outcome.of(1, null));
    table.openGroup(id.group()).addVersion(id.slot(), version);
    reopenTable();

    assertThat(table.openGroup(id.group()).findVersion(id.slot())).isEqualTo(version);
  }

  private static WriteId createId(int source, int number) {
    return WriteId.of(new IdempotencyKey.Serial(new UUID(0, source), 0), number);
  }

  private Outcome find(WriteId id) {
    return table.openGroup(id.group()).find(id.slot());
  }

  private void reopenTable() {
    table = new IdempotencyTable(store, 0, table.save());
  }

  private int countStoredBytes() {
    int byteCount = 0;
    try (StoreCursor rows = store.openPrefixCursor(StoreTable.IDEMPOTENCY, new byte[2])) {
      while (rows.next()) {
        byteCount += rows.getKey().length + rows.getValue().length;
      }
    }
    return byteCount;
  }
}
