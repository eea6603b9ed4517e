package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Update;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EncodingSizeTest {
  @Test
  void causalMetadataStaysUnder32BytesPlus12PerDot() {
    Seeds.runEach(
        5,
        seed -> {
          var cases = new CaseRecords(seed);
          assertMetadataWithinBound(cases.replicas.getFirst().record);
          for (int editCount = 1; editCount <= 10_000; editCount++) {
            cases.writeToAll(cases.createEdit());
            if (editCount % 100 == 0) {
              assertMetadataWithinBound(cases.replicas.getFirst().record);
            }
          }
        });
  }

  @Test
  void deltaOfOneSmallFieldIsSmall() {
    Replica replica = new CaseRecords(1).replicas.getFirst();
    assertThat(replica.update(Update.builder().set("status", "closed")).toBytes())
        .hasSizeLessThan(64);
  }

  @Test
  void diffFollowsChangedValuesAndNotWriteCount() {
    var cases = new CaseRecords(1);
    for (int count = 0; count < 5; count++) {
      cases.writeToAll(cases.createEdit());
    }
    Replica source = cases.replicas.getFirst();
    VersionVector receiverSequences = source.sequences;
    for (int count = 0; count < 100; count++) {
      source.update(Update.builder().set("summary", cases.createText(290)));
      assertThat(source.record.diff(receiverSequences).toBytes()).hasSizeLessThan(390);
    }
  }

  @Test
  void editOfLargeSetRewritesFewFragments() {
    var replica = new Replica(0);
    replica.update(Update.builder().add("members", IntStream.range(0, 100_000).boxed().toArray()));
    for (int element = 0; element < 100_000; element += 997) {
      Set<byte[]> arraysBefore = listArrays(replica.record);
      replica.update(Update.builder().add("members", element + 0.5).remove("members", element / 2));
      Set<byte[]> arraysAfter = listArrays(replica.record);
      arraysAfter.removeAll(arraysBefore);
      assertThat(arraysAfter).hasSizeBetween(1, 4);
    }
    assertThat(replica.readFields().asMap().get("members").asList()).hasSize(100_000);
  }

  @Test
  void ordinaryRecordIsItsStoredArray() {
    byte[] bytes = new CaseRecords(1).replicas.getFirst().record.toBytes();
    assertThat(CrdtRecord.fromBytes(bytes).toBytes()).isSameAs(bytes);
  }

  private static Set<byte[]> listArrays(CrdtRecord record) {
    Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    record.openReader().listAll().forEach(entry -> arrays.add(entry.bytes()));
    return arrays;
  }

  private static void assertMetadataWithinBound(CrdtRecord record) {
    long dotCount = record.openReader().listAll().stream().map(Entry::getDot).distinct().count();
    assertThat((long) getMetadataSize(record)).isLessThan(32 + 12 * dotCount);
  }

  /** Returns all bytes but timestamps, keys, values and their lengths. A run's name is included. */
  static int getMetadataSize(CrdtRecord record) {
    List<Entry> entries = record.openReader().listAll();
    var excluded = new ByteWriter();
    long stampCount = entries.stream().map(Entry::stamp).distinct().count();
    for (Entry entry : entries) {
      int keyLength =
          entry.getKind() == EntryKey.COUNTER ? entry.pathLength() + 2 : entry.keyLength();
      excluded.writeVarInt(2 * entry.keyLength()).writeVarInt(entry.valueLength());
      excluded.writeRaw(new byte[keyLength + entry.valueLength()]);
    }
    return record.toBytes().length - excluded.size() - (int) stampCount * Fragment.TIMESTAMP_BYTES;
  }
}
