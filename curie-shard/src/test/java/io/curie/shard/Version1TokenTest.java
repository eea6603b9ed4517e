package io.curie.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.Credential;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class Version1TokenTest {
  private static final RecordKey KEY = RecordKey.of(Limits.SYSTEM_TABLE, "credential/clinic");

  private final FakeSite site = new FakeSite(3, 1, 2, 1);

  @Test
  void deletionByVersion1RevokesTheSuccessors() {
    putDefinition(1, KEY, List.of("admin", List.of(), Credential.hashToken("first")));
    for (String token : List.of("second", "third")) {
      runAdmin(
          "credential.rotate",
          Map.of("name", "clinic", "grace_s", 0, "token_hash", Credential.hashToken(token)));
    }
    assertThat(findCredential("third")).isNotNull();

    writeRecord(2, KEY, new Mutation.Delete(Requirement.NONE, Mutation.Protection.NONE));
    assertThat(findCredential("third")).isNull();
  }

  @Test
  void rotationKeepsFieldsAddedByVersion2() {
    String first = Credential.hashToken("first");
    String second = Credential.hashToken("second");
    putDefinition(1, KEY, List.of("count", List.of(), first));
    putDefinition(
        2,
        RecordKey.of(Limits.SYSTEM_TABLE, KEY.getKey() + "/" + second),
        List.of("count", List.of(), second, List.of("postcode"), Long.MAX_VALUE, List.of(first)));
    runAdmin(
        "credential.rotate",
        Map.of("name", "clinic", "grace_s", 0, "token_hash", Credential.hashToken("third")));
    assertThat(findCredential("third").fields()).containsExactly(FieldPath.of("postcode"));
  }

  private void putDefinition(int number, RecordKey key, List<?> items) {
    writeRecord(
        number,
        key,
        Mutation.of(Update.builder().set(Catalog.DEFINITION_FIELD, Value.from(items)).build()));
  }

  private Credential findCredential(String token) {
    site.runFor(Duration.ofSeconds(2));
    return site.getRouter(0)
        .getCatalog()
        .getCredentials()
        .findValid(Credential.hashToken(token), site.getLayout(), site.getWallMillis());
  }

  private void runAdmin(String operation, Map<String, ?> arguments) {
    site.execute(new Request.Admin(operation, Value.from(arguments)), Response.Admin.class);
  }

  private void writeRecord(int number, RecordKey key, Mutation mutation) {
    WriteId id = WriteId.of(new WriteId.Group(1, 1, 0), number, 0);
    site.groups.getFirst().apply(new WriteCommand(key, mutation, null, id));
  }
}
