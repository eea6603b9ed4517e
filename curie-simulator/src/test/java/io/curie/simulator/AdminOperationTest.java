package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The routing of administrative operations to their services. */
final class AdminOperationTest {
  private static final Value NO_ARGUMENTS = Value.from(Map.of());

  private final SimulatedCluster cluster = JoiningTest.createCluster(3);

  @ParameterizedTest
  @EnumSource
  void operationRunsOrRefusesItsArguments(AdminOperation operation) {
    assertThat(cluster.startNodes()).isTrue();
    Response response = cluster.call(0, new Request.Admin(operation, NO_ARGUMENTS));
    if (response instanceof Response.Failure(ErrorCode code, String message)) {
      assertThat(code).as("%s: %s", operation, message).isEqualTo(ErrorCode.INVALID_REQUEST);
      assertThat(message).doesNotContain("unknown operation");
    } else {
      assertThat(response).as("%s", operation).isInstanceOf(Response.Admin.class);
    }
  }

  @Test
  void lateAttemptOfANodeOperationUndoesNoLaterOne() {
    var script = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
    var operator = new SiteOperator(script, 0);
    Map<String, ?> node =
        Map.of("id", 7, "zone", "a", "peer_endpoint", "spare:1", "client_endpoint", "spare:2");
    var first =
        new Request.Keyed("retried", new Request.Admin(AdminOperation.NODE_ADD, Value.from(node)));
    assertThat(script.call(0, first)).isInstanceOf(Response.Admin.class);
    operator.execute("node.remove", Map.of("id", 7));
    script.runSeconds(90);
    script.cluster.getNodes(0).forEach(SimulatedNode::crash);
    script.cluster.getNodes(0).forEach(SimulatedNode::start);
    script.runSeconds(5);

    assertThat(script.call(0, first)).isInstanceOf(Response.Admin.class);
    assertThat(operator.listNodeValues("id")).hasSize(3);
  }

  @Test
  void retryOfAnAppliedRotationIsNotRefusedAfterARevocation() {
    var script = new ScriptedCluster(1, 1, ScriptedCluster.SMALL_BOUNDS);
    var operator = new SiteOperator(script, 0);
    operator.execute(
        "credential.create", Map.of("name", "lab", "role", "read", "token_hash", "a".repeat(64)));
    Value arguments = Value.from(Map.of("name", "lab", "token_hash", "b".repeat(64), "grace_s", 0));
    var rotation = new Request.Keyed("retried", new Request.Admin("credential.rotate", arguments));
    assertThat(script.call(0, rotation)).isInstanceOf(Response.Admin.class);
    operator.execute("credential.revoke", Map.of("name", "lab"));

    assertThat(script.cluster.call(0, rotation))
        .isInstanceOfSatisfying(
            Response.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    assertThat(script.call(0, new Request.Admin("credential.list", NO_ARGUMENTS)))
        .isInstanceOf(Response.Admin.class)
        .asString()
        .doesNotContain("lab");
  }

  @Test
  void unknownOperationIsAnInvalidRequest() {
    assertThat(cluster.startNodes()).isTrue();
    for (String name : List.of("stats", "node_add", "backup.list", "credential.get")) {
      assertThat(cluster.call(0, new Request.Admin(name, NO_ARGUMENTS)))
          .isEqualTo(new Response.Failure(ErrorCode.INVALID_REQUEST, "unknown operation " + name));
    }
  }
}
