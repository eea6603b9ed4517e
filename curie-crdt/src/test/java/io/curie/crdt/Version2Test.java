package io.curie.crdt;

import static io.curie.crdt.RecordScenarioTest.listConflictValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Bytes and results of commit 480df3e4, which has format version 2. */
final class Version2Test {
  /**
   * Two objects "b" that would display equally. One has the member a="token1". No conflict flag.
   */
  private static final String RECORD_WITH_HIDDEN_EDIT =
      "ASEBBdkFogUGBAEDAAAACQAEAQFiAAkACAEBYgAOAAEBYgEBYQAVCAwBAWIBAWEBAWIEBQZ0b2tlbjgPCAUBAWIBAWEEBQZ0b2tlbjECAAAAAAACBAAAAAAABAYAAAAAAAUKAAAAAAAE";

  /**
   * The current rules give each of these randomly generated writes another result. Those of version
   * 3 are from commit 32b119a3.
   */
  @ParameterizedTest(name = "line={index}")
  @CsvFileSource(resources = {"version2-writes.csv", "version3-writes.csv"})
  void loggedWriteReplaysToTheSameResult(
      String recordBytes,
      String writeBytes,
      int actor,
      long sequence,
      long timestampMillis,
      String expectedDeltaOrError,
      long expectedStateDigest) {
    CrdtRecord record = CrdtRecord.fromBytes(Base64.getDecoder().decode(recordBytes));
    var reader = new ByteReader(Base64.getDecoder().decode(writeBytes));
    try {
      Delta delta =
          record.evaluate(
              MutationCodec.decode(reader),
              reader.readNullable(ReadContext::decode),
              new Dot(actor, sequence),
              timestampMillis);
      assertThat(delta.toBytes()).asBase64Encoded().isEqualTo(expectedDeltaOrError);
      assertThat(record.apply(delta).getStateDigest()).isEqualTo(expectedStateDigest);
    } catch (CurieException e) {
      assertThat(e.getCode()).hasToString(expectedDeltaOrError);
    }
  }

  @Test
  void storedRecordShowsItsHiddenEdit() {
    var replica = new Replica(0);
    replica.record = CrdtRecord.fromBytes(Base64.getDecoder().decode(RECORD_WITH_HIDDEN_EDIT));
    assertThat(replica.record.hasConflicts()).isTrue();
    assertThat(listConflictValues(replica, "b")).contains(Value.from(Map.of("a", "token1")));
  }
}
