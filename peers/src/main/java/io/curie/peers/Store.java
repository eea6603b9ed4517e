package io.curie.peers;

import io.curie.protocol.Condition;
import io.curie.protocol.Request;
import io.curie.protocol.Where;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Executes the registry's requests on another database. Implementations are thread-safe. */
public interface Store {
  /** Starts a request; its result is the number of records, keys or groups in the answer. */
  CompletableFuture<Integer> execute(Request request);

  /** Returns the value of each field in {@code where}, whose conditions must be equalities. */
  static Map<String, String> readValues(Where where) {
    Map<String, String> values = new HashMap<>();
    where
        .conditions()
        .forEach(
            (path, condition) ->
                values.put(path.toString(), ((Condition.Equal) condition).value().asString()));
    return values;
  }
}
