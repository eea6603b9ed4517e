package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bytes that version 0.1.0 encoded. */
final class Version1Test {
  /** The register a=1, and the counter n=1 as a total of 11 with a floor of 10. */
  private static final String RECORD =
      "AQEBBdkFogMEAwEDAAAACAMBAWEEBAExFQEEAQFuAwXZBaIBAAsVAggBAW4DBdkFogEBAQoCAAAAAAABBAAAAAAAAgYAAAAAAAM=";

  private static final String CONTEXT =
      "AQEF2QWiAwEF2QWiAwEF2QWiARAsR5noW0SDARgBAQEVAQABAW4DBdkFogEACwQAAAAAAAIBWOrjvAwwQQ==";

  private final Replica replica = new Replica(0);

  Version1Test() {
    replica.record = CrdtRecord.fromBytes(decode(RECORD));
    replica.sequences = replica.record.getFrontier();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          keep and type change, AAIBAQFhBAExAQEBbgUEdGV4dAEA, AQXZBaIEBAEF2QWiAgMBAAMBAWEDAQFuBAEAAAQDAQFhBAQBMQoCAQFuAwXZBaIBAQILBAYBAW4EBQR0ZXh0
          delete,               AQ==,                         AQXZBaIEBAEF2QWiAgEAAQoCAQFuAwXZBaIBAQIL
          """)
  void loggedMutationReplaysToTheSameDelta(
      String scenarioName, String mutation, String expectedDelta) {
    replica.clockMillis = 4;
    Delta delta = replica.write(MutationCodec.decode(new ByteReader(decode(mutation))), null);
    assertThat(delta.toBytes()).as(scenarioName).isEqualTo(decode(expectedDelta));
  }

  @Test
  void contextSavesAFormOnlyInAReplayedLog() {
    RecordScenarioTest.assertFailure(
        ErrorCode.PRECONDITION_FAILED,
        () ->
            new ContextAuthenticator(new byte[] {1})
                .verify(RecordKey.of("cases", "k"), decode(CONTEXT)));
    ReadContext context = ReadContext.decode(new ByteReader(decode(CONTEXT)));
    replica.update(Update.builder().increment("n", 100));
    Update.Builder form = Update.builder().form(Map.of("a", 2, "n", 3));
    // The context does not tell whether its read selected these fields.
    RecordScenarioTest.assertFailure(
        ErrorCode.PRECONDITION_FAILED, () -> replica.save(form, context));

    replica.write(
        new Mutation.Edit(
            form.build().edits(),
            false,
            Requirement.NONE,
            Protection.VALUES,
            Mutation.Rules.VERSION_2),
        context);

    RecordScenarioTest.assertFields(replica, Map.of("a", 2, "n", 103));
  }

  private static byte[] decode(String base64) {
    return Base64.getDecoder().decode(base64);
  }
}
