package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Runs the registry's traffic while the last two nodes of the first site are drained, replaced and
 * added again. A drained node keeps running, so this needs no control over machines.
 */
public final class NodeChangesWorkload implements Workload {
  private static final int MIN_NODE_COUNT = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Exceeds the pause between two rounds of moves. */
  private static final Duration SETTLING_TIME = Duration.ofMillis(1500);

  private final WorkloadOptions options;

  public NodeChangesWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void checkPreconditions(Run run) {
    if (options.rate == 0 || getStatus(run, "nodes").asList().size() < MIN_NODE_COUNT) {
      throw new IllegalArgumentException(
          "this workload needs --rate, and " + MIN_NODE_COUNT + " or more nodes in the first site");
    }
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    List<Value> nodes = getStatus(run, "nodes").asList().reversed();
    Map<String, Value> first = describeNode(nodes.get(0));
    Map<String, Value> second = describeNode(nodes.get(1));
    Map<String, Value> replacement = new HashMap<>(first);
    replacement.put("old_id", getMember(nodes.get(1), "id"));

    Load.Source source = Steps.loadRegistry(run, options)::createRequest;
    Steps.runWarmup(run, source, options);
    Steps.runTimedPhase(run, "steady", source, options.getPacing(), options.durationSeconds);
    runChange(run, source, "drain", first);
    runChange(run, source, "replace", replacement);
    runChange(run, source, "add", second);
    Steps.runTimedPhase(run, "steady-after", source, options.getPacing(), options.durationSeconds);
    Steps.runVerification(run);
  }

  private void runChange(
      Run run, Load.Source source, String operation, Map<String, Value> arguments)
      throws IOException, InterruptedException {
    run.beginPhase(operation, true);
    try (Load _ = run.startLoad(source, options.getPacing())) {
      run.administer(0, "node." + operation, arguments);
      for (Duration idleTime = Duration.ZERO; idleTime.compareTo(SETTLING_TIME) < 0; ) {
        Thread.sleep(POLL_INTERVAL);
        idleTime =
            getStatus(run, "partitions.moving_count").asLong() == 0
                ? idleTime.plus(POLL_INTERVAL)
                : Duration.ZERO;
      }
    }
    run.endPhase();
    run.getConvergence().awaitAllSites();
  }

  private static Map<String, Value> describeNode(Value node) {
    return Map.of(
        "id",
        getMember(node, "id"),
        "zone",
        getMember(node, "zone"),
        "peer_endpoint",
        getMember(node, "peer_endpoint"),
        "client_endpoint",
        getMember(node, "endpoint"));
  }

  private static Value getStatus(Run run, String path) {
    return getMember(run.administer(0, "status", Map.of()), path);
  }

  private static Value getMember(Value object, String path) {
    return Objects.requireNonNull(((Value.ObjectValue) object).get(FieldPath.parse(path)), path);
  }
}
