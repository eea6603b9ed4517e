package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader plans a join, and a follower with the same record applies it. */
final class JoinPlansTest {
  private static final RecordKey KEY = RecordKey.of(RecordWriter.TABLE, "case");
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("status");

  private final MemoryStorage followerStorage = new MemoryStorage();
  private final RecordWriter writer = new RecordWriter(1);
  private final CrdtRecord openCase = setStatus(CrdtRecord.EMPTY, "open");
  private final CrdtRecord closedCase = setStatus(openCase, "closed");

  @ParameterizedTest(name = "hasLeaderIndex={0}")
  @CsvSource({"true, 0", "false, 1"})
  void followerReadsTheRecordOnlyForAnIndexThatThePlanLacks(
      boolean hasLeaderIndex, int expectedReadCount) {
    RecordStore leader =
        hasLeaderIndex ? openReplica(new MemoryStorage(), INDEX) : openReplica(new MemoryStorage());
    RecordStore follower = openReplica(followerStorage, INDEX);
    VersionVector known = openCase.getFrontier();
    var join = new RecordJoin(known, closedCase.diff(known).toBytes(), closedCase.getFrontier());
    List<KeyedJoin> joins = List.of(new KeyedJoin(KEY, join));
    long startReadCount = followerStorage.getReadRowCount();

    try (JoinBatch batch = leader.getPrepared().openBatch(0, joins)) {
      follower.getPrepared().join(0, 1, joins.getFirst(), batch.computePlans(), 0);
    }

    assertThat(followerStorage.getReadRowCount() - startReadCount).isEqualTo(expectedReadCount);
    assertThat(countCases(follower, "closed")).isZero();
    follower.getPrepared().publish(0);
    assertThat(countCases(follower, "closed")).isOne();
    assertThat(countCases(follower, "open")).isZero();
    assertThat(follower.get(0, KEY).getDigest()).isEqualTo(closedCase.getDigest());
  }

  private RecordStore openReplica(MemoryStorage storage, IndexDefinition... indexes) {
    var records = new RecordStore(storage.openStore(Runnable::run), 1 << 20);
    RecordWriter.buildIndexes(records, indexes);
    records.put(0, KEY, CrdtRecord.EMPTY, openCase);
    records.getStore().checkpoint(() -> {});
    return records;
  }

  private CrdtRecord setStatus(CrdtRecord record, String status) {
    return writer.mutate(
        record, record, Mutation.of(Update.builder().set("status", status).build()));
  }

  private long countCases(RecordStore records, String status) {
    IndexQuery query =
        records
            .getIndexes()
            .createQuery(INDEX, Where.equal("status", status), writer.getAllPartitions());
    return RecordWriter.runCount(query, List.of()).getTotal();
  }
}
