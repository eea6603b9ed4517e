package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.runtime.Tuning;
import io.curie.shard.catalog.Catalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Definitions and layouts that no replica could use are refused before they are committed. */
final class InvalidDefinitionTest {
  private final ScriptedCluster sites = new ScriptedCluster(1, 1, Tuning.DEFAULT);

  @Test
  void indexOfEmptyFieldNameIsRefused() {
    var request = new Request.PutIndex(Schema.TABLE, "empty", List.of(FieldPath.of("address", "")));

    verifyRefusal(request, ErrorCode.INVALID_REQUEST);
    sites.awaitQuiescence();
  }

  @Test
  void indexOfOversizedFieldNameIsRefused() {
    List<FieldPath> fields = List.of(FieldPath.of("x".repeat(1 << 20)));

    verifyRefusal(new Request.PutIndex(Schema.TABLE, "long", fields), ErrorCode.TOO_LARGE);
  }

  @Test
  void storedIndexOfEmptyFieldNameIsIgnored() {
    Value definitions =
        Value.from(
            Map.of("index/cases/empty", List.of("address."), "index/cases/valid", List.of("a")));

    assertThat(new Catalog(definitions).getIndexes())
        .extracting(IndexDefinition::name)
        .containsExactly("valid");
  }

  @Test
  void removalOfNeededReplacementIsRefused() {
    Value replacement =
        Value.from(
            Map.of(
                "id",
                3,
                "old_id",
                0,
                "zone",
                "zone0",
                "peer_endpoint",
                "new:1",
                "client_endpoint",
                "new:2"));
    assertThat(sites.call(0, new Request.Admin("node.replace", replacement)))
        .isInstanceOf(Response.Admin.class);

    verifyRefusal(
        new Request.Admin("node.remove", Value.from(Map.of("id", 3))),
        ErrorCode.PRECONDITION_FAILED);
  }

  private void verifyRefusal(Request request, ErrorCode expectedCode) {
    assertThat(sites.call(0, request))
        .isInstanceOfSatisfying(
            Response.Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
