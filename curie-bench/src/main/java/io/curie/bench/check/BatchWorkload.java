package io.curie.bench.check;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Writes groups of records only with atomic batches, which make the same edit in each record. */
final class BatchWorkload {
  private static final int GROUP_SIZE = 4;
  private static final Duration STEP_DELAY = Duration.ofMillis(20);

  private final Set<String> groups = ConcurrentHashMap.newKeySet();

  void runStep(CheckSession session) throws InterruptedException {
    String group = session.drawKey(2, 2);
    List<String> keys = listKeys(group);
    switch (session.draw(4)) {
      case 0, 1 -> {
        groups.add(group);
        session.send(createBatch(keys, session.createUniqueValue(), session.draw(8) == 0));
      }
      case 2 -> session.send(createMultiGet(keys).with("/omit_context", session.draw(2) == 0));
      default -> {
        for (String key : keys) {
          session.send(Call.of(Call.Kind.GET, Table.BATCHES, key));
        }
      }
    }
    Thread.sleep(STEP_DELAY);
  }

  void readAllGroups(CheckSession session) throws InterruptedException {
    for (String group : groups) {
      session.send(createMultiGet(listKeys(group)));
    }
  }

  /** Returns the group of a call's {@code target}, which is one of its keys. */
  static String getGroup(String target) {
    return target.substring(0, target.lastIndexOf('-'));
  }

  private static List<String> listKeys(String group) {
    return IntStream.range(0, GROUP_SIZE).mapToObj(index -> group + "-" + index).toList();
  }

  private static Call createMultiGet(List<String> keys) {
    return Call.of(Call.Kind.MULTI_GET, Table.BATCHES, keys.getFirst()).with("/keys", keys);
  }

  /** A batch that {@code mustFail} also requires a record that never exists. */
  private static Call createBatch(List<String> keys, String id, boolean mustFail) {
    List<Map<String, ?>> operations = new ArrayList<>();
    for (String key : keys) {
      operations.add(
          Map.of(
              "key", key,
              "set", Map.of("owner", id),
              "add", Map.of("ids", List.of(id)),
              "increment", Map.of("total", CounterChecker.getAmount(id))));
    }
    if (mustFail) {
      operations.add(Map.of("key", "missing-" + id, "require", "exists"));
    }
    return Call.of(Call.Kind.BATCH, Table.BATCHES, keys.getFirst())
        .with("/atomic", true)
        .with("/operations", operations);
  }
}
