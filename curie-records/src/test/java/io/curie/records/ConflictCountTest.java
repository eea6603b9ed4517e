package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Limits;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConflictCountTest {
  @Test
  void omitsTheSystemTable() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    var records = new RecordStore(store, 1 << 20);
    var writer = new RecordWriter(1);
    for (String table : List.of(RecordWriter.TABLE, Limits.SYSTEM_TABLE)) {
      var key = RecordKey.of(table, "key");
      CrdtRecord record = writer.write(records, key, Update.builder().set("x", 1));
      Mutation concurrent = Mutation.of(Update.builder().set("x", 2).build());
      records.apply(0, key, record, List.of(writer.evaluate(CrdtRecord.EMPTY, concurrent)));
    }
    assertThat(records.countConflicts(0)).isOne();
    assertThat(new RecordStore(store, 1 << 20).countConflicts(0)).isOne();
  }
}
