package io.curie.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import com.google.common.primitives.Bytes;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Delta;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.storage.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A value whose terms cannot be computed fails queries of its index, but no write or merge. */
final class TermFailureTest {
  private static final IndexDefinition INDEX = RecordWriter.defineIndex("status");
  private static final RecordKey KEY = RecordKey.of(RecordWriter.TABLE, "case");

  private final RecordStore records =
      new RecordStore(new MemoryStorage().openStore(Runnable::run), 1 << 20);
  private final RecordWriter writer = new RecordWriter(1);

  @Test
  void mergeSucceedsAndTheNextWriteRepairsTheIndex() {
    RecordWriter.buildIndexes(records, INDEX);
    var bounds = new TermHistory.Bounds(1 << 20, 64 << 10);
    var _ = records.getIndexes().openHistory(0, bounds, () -> 0, () -> false);
    writer.write(records, KEY, Update.builder().set("status", "new"));

    mergeMalformedValue();

    verifyRepair();
  }

  @Test
  void buildSucceeds() {
    mergeMalformedValue();

    RecordWriter.buildIndexes(records, INDEX);

    verifyRepair();
  }

  private void mergeMalformedValue() {
    CrdtRecord before = records.get(0, KEY);
    Mutation mutation = Mutation.of(Update.builder().set("status", "open").build());
    byte[] bytes = writer.evaluate(before, mutation).toBytes();
    bytes[Bytes.indexOf(bytes, "open".getBytes(UTF_8)) - 1] = -1;
    CrdtRecord after = records.apply(0, KEY, before, List.of(Delta.fromBytes(bytes)));
    assertThatRuntimeException().isThrownBy(() -> new IndexTerms(INDEX.fields()).extract(after));
  }

  private void verifyRepair() {
    assertThatRuntimeException().as("no answer omits the record").isThrownBy(this::listMatches);

    writer.write(records, KEY, Update.builder().set("status", "closed"));

    assertThat(listMatches()).map(IndexHit::key).containsExactly(KEY);
    assertThat(RecordWriter.runCheck(records, INDEX, writer.getAllPartitions()).isConsistent())
        .isTrue();
  }

  private List<IndexHit> listMatches() {
    IndexQuery query =
        records.getIndexes().createQuery(INDEX, Where.ALL, writer.getAllPartitions());
    return RecordWriter.readPage(query, HitOrder.ASCENDING, null, 10);
  }
}
