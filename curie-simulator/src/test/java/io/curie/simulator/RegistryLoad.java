package io.curie.simulator;

import static io.curie.simulator.Schema.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.QueryRotation;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** An open loop of the benchmark's registry mix on site 0. Site 1 writes as four sites would. */
final class RegistryLoad {
  private static final String POSTCODE_INDEX = "by_postcode_state";
  private static final String PATIENT_INDEX = "by_patient";
  private static final int REMOTE_SITE_COUNT = 4;
  private static final int CLIENT_COUNT = 8;
  private static final int LOAD_BATCH_SIZE = 1000;

  /** A fifth of the benchmark's, like the cases of a postcode, so that fan-outs are the same. */
  private static final int PAGE_SIZE = 20;

  private static final int CASES_PER_POSTCODE = 200;

  enum Operation {
    WRITE,
    GET,
    POSTCODE_PAGE,
    PATIENT_PAGE,
    COUNT
  }

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private final List<Topology> topologies = new ArrayList<>();
  private final Map<Operation, List<Long>> latencyNanos = new EnumMap<>(Operation.class);
  private final List<QueryRotation> rotations = new ArrayList<>();
  private final int caseCount;
  private int nextCaseId;
  private boolean rotatesQueries;
  private boolean allowsFailures;
  private int failureCount;

  /** Starts the nodes of {@code cluster}, and loads {@code caseCount} cases. */
  RegistryLoad(SimulatedCluster cluster, int caseCount) {
    this.cluster = cluster;
    this.caseCount = caseCount;
    events = cluster.getEvents();
    random = cluster.splitRandom();
    Schema.createTable(
        cluster,
        /* hasSafeWrites= */ false,
        new Request.PutIndex(
            TABLE, POSTCODE_INDEX, FieldPath.parseAll(List.of("postcode", "state"))),
        new Request.PutIndex(TABLE, PATIENT_INDEX, List.of(FieldPath.of("patient"))));
    for (int site = 0; site < 2; site++) {
      topologies.add((Topology) cluster.call(site, new Request.GetTopology()));
    }
    Topology topology = topologies.getFirst();
    int[] partitions = IntStream.range(0, topology.getPartitionCount()).toArray();
    for (int client = 0; client < CLIENT_COUNT; client++) {
      rotations.add(new QueryRotation(topology, partitions, random::nextInt));
    }
    while (nextCaseId < caseCount) {
      createCase(0);
      if (nextCaseId % LOAD_BATCH_SIZE == 0) {
        cluster.awaitResponses();
      }
    }
    events.runFor(Duration.ofSeconds(2));
  }

  /** Sends queries as the Java client does, instead of to random nodes. */
  void setQueryRotation(boolean isEnabled) {
    rotatesQueries = isEnabled;
  }

  void allowFailures() {
    allowsFailures = true;
  }

  int getFailureCount() {
    return failureCount;
  }

  /** Forgets earlier latencies and failures, and sends requests for {@code duration}. */
  void sendRequests(int requestsPerSecond, Duration duration) {
    latencyNanos.clear();
    failureCount = 0;
    long endNanos = events.getNowNanos() + duration.toNanos();
    while (events.getNowNanos() < endNanos) {
      sendRequest();
      events.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / requestsPerSecond)));
    }
  }

  double getQuantileMillis(Operation operation, double quantile) {
    List<Long> sorted = latencyNanos.getOrDefault(operation, List.of()).stream().sorted().toList();
    return sorted.isEmpty() ? Double.NaN : sorted.get((int) (quantile * (sorted.size() - 1))) / 1e6;
  }

  private void sendRequest() {
    int percentile = random.nextInt(100);
    int id = drawCaseId();
    SimulatedNode gateway = percentile < 76 ? null : selectGateway();
    Where postcode = Where.equal("postcode", drawPostcode());
    if (percentile < 20) {
      sendWrite(0);
      for (int site = 0; site < REMOTE_SITE_COUNT; site++) {
        sendWrite(1);
      }
    } else if (percentile < 76) {
      submit(0, findLeader(0, id), Operation.GET, new Request.Get(TABLE, getKey(id), null));
    } else if (percentile < 86) {
      Where where = postcode.andEqual("state", 0);
      submit(0, gateway, Operation.POSTCODE_PAGE, createQuery(POSTCODE_INDEX, where));
    } else if (percentile < 96) {
      Where where = Where.equal("patient", id / 2);
      submit(0, gateway, Operation.PATIENT_PAGE, createQuery(PATIENT_INDEX, where));
    } else {
      // The 40 largest postcodes stand for the diseases.
      Where where = percentile < 98 ? postcode : Where.equal("postcode", random.nextInt(1, 41));
      submit(
          0,
          gateway,
          Operation.COUNT,
          new Request.Count(TABLE, POSTCODE_INDEX, where, FieldPath.of("state")));
    }
  }

  private SimulatedNode selectGateway() {
    List<SimulatedNode> nodes = cluster.getNodes(0);
    if (nodes.size() < QueryRotation.MIN_NODE_COUNT || !rotatesQueries) {
      return random.chooseElement(nodes);
    }
    int partition = random.chooseElement(rotations).selectPartition(events.getNowNanos() / 1000);
    return nodes.get(topologies.getFirst().leaderNodeIds()[partition]);
  }

  private void sendWrite(int site) {
    int percentile = random.nextInt(100);
    if (percentile < 10) {
      createCase(site);
    } else if (percentile < 16) {
      updateCase(site, drawCaseId(), Update.builder().set("postcode", drawPostcode()));
    } else {
      String field = percentile < 39 ? "state" : "text";
      updateCase(site, drawCaseId(), Update.builder().set(field, random.nextInt(5)));
    }
  }

  private void createCase(int site) {
    int id = nextCaseId++;
    updateCase(
        site,
        id,
        Update.builder()
            .set("postcode", drawPostcode())
            .set("state", random.nextInt(5))
            .set("patient", id / 2));
  }

  private void updateCase(int site, int id, Update.Builder update) {
    var request = new Request.UpdateRecord(TABLE, getKey(id), update.build(), null);
    submit(site, findLeader(site, id), Operation.WRITE, request);
  }

  /** Follows Zipf's law without its ten highest ranks, which would saturate one simulated shard. */
  private int drawCaseId() {
    return random.nextBoolean(0.1)
        ? random.nextInt(caseCount)
        : (int) random.nextLogUniform(10, caseCount / 10);
  }

  private long drawPostcode() {
    return random.nextLogUniform(1, caseCount / CASES_PER_POSTCODE);
  }

  private SimulatedNode findLeader(int site, int id) {
    Topology topology = topologies.get(site);
    int partition = Partitioner.getPartition(TABLE, getKey(id), topology.getPartitionCount());
    return cluster.getNodes(site).get(topology.leaderNodeIds()[partition]);
  }

  private void submit(int site, SimulatedNode node, Operation operation, Request request) {
    long startNanos = events.getNowNanos();
    cluster.submit(
        node,
        request,
        response -> {
          if (response instanceof Response.Failure) {
            assertThat(allowsFailures).as("%s", response).isTrue();
            failureCount++;
          } else if (site == 0) {
            latencyNanos
                .computeIfAbsent(operation, _ -> new ArrayList<>())
                .add(events.getNowNanos() - startNanos);
          }
        });
  }

  private static Request createQuery(String index, Where where) {
    return new Request.Query(TABLE, index, where, Order.ANY, PAGE_SIZE, null, null);
  }

  private static String getKey(int id) {
    return "case-" + id;
  }
}
