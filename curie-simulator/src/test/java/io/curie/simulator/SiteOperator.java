package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Administrative requests to one site of a {@link ScriptedCluster}. */
record SiteOperator(ScriptedCluster sites, int site) {
  Response call(String operation, Map<String, ?> arguments) {
    return sites.call(site, new Request.Admin(operation, Value.from(arguments)));
  }

  Map<String, Value> execute(String operation, Map<String, ?> arguments) {
    Response response = call(operation, arguments);
    assertThat(response).isInstanceOf(Response.Admin.class);
    return ((Response.Admin) response).result().asMap();
  }

  /** Returns the part of the status at {@code path}, a list of member names and array indexes. */
  Value getStatus(Object... path) {
    Value value = Value.from(execute("status", Map.of()));
    for (Object step : path) {
      value = step instanceof Integer index ? value.asList().get(index) : value.asMap().get(step);
    }
    return value;
  }

  /** Returns {@code name=state} for each token. */
  List<String> listTokenStates() {
    return execute("credential.list", Map.of()).get("credentials").asList().stream()
        .map(Value::asMap)
        .map(members -> members.get("name").asString() + "=" + members.get("state").asString())
        .toList();
  }

  /** Returns one member of each node's status. */
  List<Value> listNodeValues(String name) {
    return getStatus("nodes").asList().stream().map(node -> node.asMap().get(name)).toList();
  }

  /**
   * Increments the record {@code key}, retrying as a client does. The record also lists {@code
   * idempotencyKey}, so sites with different writes never have equal records.
   */
  void increment(String key, String idempotencyKey) {
    Update update = Update.builder().increment("count", 1).add("writes", idempotencyKey).build();
    var request =
        new Request.UpdateRecord(
            ScriptedCluster.TABLE, key, update, IdempotencyKey.of(idempotencyKey));
    waitUntil(_ -> sites.call(site, request) instanceof Response.Written);
  }

  /** Waits for up to a minute. */
  void waitUntil(Predicate<SiteOperator> condition) {
    for (int attempt = 0; attempt < 240; attempt++) {
      if (condition.test(this)) {
        return;
      }
      sites.runSeconds(0.25);
    }
    throw new AssertionError("the condition does not hold; status=" + getStatus());
  }

  SimulatedNode getNode(long id) {
    return sites.cluster.getNodes(site).get((int) id);
  }
}
