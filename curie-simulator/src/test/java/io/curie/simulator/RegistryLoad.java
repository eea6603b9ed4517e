package io.curie.simulator;

import static io.curie.simulator.Schema.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.curie.crdt.Restriction;
import io.curie.protocol.Condition;
import io.curie.protocol.FieldPath;
import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.Order;
import io.curie.protocol.Partitioner;
import io.curie.protocol.QueryRotation;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.shard.gateway.Caller;
import io.curie.shard.gateway.LocalCaller;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;

/** An open loop of the benchmark's registry mix on site 0. Site 1 writes as four sites would. */
final class RegistryLoad {
  private static final String POSTCODE_INDEX = "by_postcode_state";
  private static final String PATIENT_INDEX = "by_patient";
  private static final String NAME_INDEX = "by_name";
  private static final String FOLDED_NAME = "name.$fold1";
  private static final int REMOTE_SITE_COUNT = 4;
  private static final int PAUSING_NODE = 6;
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

  /** How the clients differ from Java clients that send the benchmark's requests. */
  enum Variant {
    JAVA,
    /** Queries and counts go to random nodes. */
    RANDOM_QUERIES,
    /** All requests go to random nodes, as over HTTP. */
    HTTP,
    /** Each client's wall clock is wrong by up to 30 ms. */
    WRONG_CLOCKS,
    /** Queries and counts have a token for four of the five states, which only counts name. */
    RESTRICTED,
    /** Likewise, but counts do not name them either, and so read every record. */
    RESTRICTED_COUNTS,
    /** One node pauses for 30 ms in each 100. */
    PAUSES,
    /** Lookups return their records. */
    LOOKUP_FIELDS,
    /** The pages of a postcode are ordered by state. */
    ORDERED,
    /** Those pages have a range of three postcodes. */
    RANGES,
    /** Half of the ordered pages continue an earlier one. */
    LATER_PAGES,
    /** Lookups name five patients. */
    IN_LISTS,
    /** Lookups search a postcode for a similar name, and return the names. */
    NAME_SEARCHES,
    /** Lookups are replaced by multi-gets of ten keys. */
    MULTI_GETS,
    /** Each count has a random range of postcodes, and groups by postcode. */
    GROUPED_COUNTS
  }

  private static final List<Integer> PERMITTED_STATES = List.of(0, 1, 2, 3);
  private static final Caller RESTRICTED_CALLER =
      LocalCaller.NODE.withRestriction(
          new Restriction(
              List.of(
                  new Restriction.Limit(
                      FieldPath.of("state"), PERMITTED_STATES.stream().map(Value::from).toList())),
              List.of()));

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final RandomSource random;
  private final List<Topology> topologies = new ArrayList<>();
  private final Map<Operation, List<Long>> latencyNanos = new EnumMap<>(Operation.class);
  private final List<QueryRotation> rotations = new ArrayList<>();
  private final int caseCount;
  private int nextCaseId;
  private final Queue<Request.Query> laterPages = new ArrayDeque<>();
  private Variant variant = Variant.RANDOM_QUERIES;
  private boolean isPaused;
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
    while (nextCaseId < caseCount) {
      createCase(0);
      if (nextCaseId % LOAD_BATCH_SIZE == 0) {
        cluster.awaitResponses();
      }
    }
    events.runFor(Duration.ofSeconds(2));
  }

  /** Starts new clients of the kind {@code newVariant}. */
  void setVariant(Variant newVariant) {
    cluster.awaitResponses();
    laterPages.clear();
    variant = newVariant;
    if (variant == Variant.NAME_SEARCHES) {
      cluster.call(
          0,
          new Request.PutIndex(
              TABLE, NAME_INDEX, FieldPath.parseAll(List.of("postcode", FOLDED_NAME))));
      events.runFor(Duration.ofSeconds(3));
    }
    topologies.set(0, (Topology) cluster.call(0, new Request.GetTopology()));
    rotations.clear();
    for (int client = 0; client < CLIENT_COUNT; client++) {
      long errorMicros = variant == Variant.WRONG_CLOCKS ? random.nextInt(-30_000, 30_000) : 0;
      rotations.add(new QueryRotation(getWallOffsetMicros() + errorMicros));
    }
  }

  private long getWallOffsetMicros() {
    return cluster.getNodes(0).getFirst().getWallMillis() * 1000
        - events.getNowNanos() / 1_000_000 * 1000;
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
      if (variant == Variant.PAUSES) {
        setPaused(events.getNowNanos() / 1_000_000 % 100 < 30);
      }
      sendRequest();
      events.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / requestsPerSecond)));
    }
    setPaused(false);
  }

  private void setPaused(boolean shouldPause) {
    if (isPaused != shouldPause) {
      isPaused = shouldPause;
      cluster.getNodes(0).get(PAUSING_NODE).setPaused(shouldPause);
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
    long postcodeNumber = drawPostcode();
    if (percentile < 20) {
      sendWrite(0);
      for (int site = 0; site < REMOTE_SITE_COUNT; site++) {
        sendWrite(1);
      }
    } else if (percentile < 76) {
      submit(0, findLeader(0, id), Operation.GET, new Request.Get(TABLE, getKey(id), null));
    } else if (percentile < 86) {
      submit(0, gateway, Operation.POSTCODE_PAGE, createPostcodePage(postcodeNumber));
    } else if (percentile < 96) {
      submit(0, gateway, Operation.PATIENT_PAGE, createLookup(id / 2));
    } else {
      // The 40 largest postcodes stand for the diseases.
      long counted = percentile < 98 ? postcodeNumber : random.nextInt(1, 41);
      submit(0, gateway, Operation.COUNT, createCount(counted));
    }
  }

  private Request createPostcodePage(long postcode) {
    if (variant == Variant.LATER_PAGES && !laterPages.isEmpty()) {
      return laterPages.remove();
    }
    return switch (variant) {
      case ORDERED, LATER_PAGES ->
          createQuery(POSTCODE_INDEX, Where.equal("postcode", postcode), Order.ASCENDING);
      case RANGES ->
          createQuery(
              POSTCODE_INDEX,
              Where.ALL.andRange("postcode", postcode, postcode + 3),
              Order.ASCENDING);
      default ->
          createQuery(
              POSTCODE_INDEX, Where.equal("postcode", postcode).andEqual("state", 0), Order.ANY);
    };
  }

  private Request createLookup(int patient) {
    Where where = Where.equal("patient", patient);
    return switch (variant) {
      case LOOKUP_FIELDS ->
          new Request.Query(
              TABLE,
              PATIENT_INDEX,
              where,
              Order.ANY,
              PAGE_SIZE,
              null,
              List.of(FieldPath.of("state")));
      case IN_LISTS ->
          createQuery(
              PATIENT_INDEX,
              Where.ALL.andIn("patient", IntStream.range(patient, patient + 5).boxed().toList()),
              Order.ANY);
      case NAME_SEARCHES ->
          new Request.Query(
              TABLE,
              NAME_INDEX,
              Where.equal("postcode", drawPostcode())
                  .and(FOLDED_NAME, new Condition.Similar(getName(patient) + "e", 1)),
              Order.ANY,
              PAGE_SIZE,
              null,
              List.of(FieldPath.of("name")));
      case MULTI_GETS ->
          new Request.MultiGet(
              TABLE,
              IntStream.range(0, 10)
                  .mapToObj(_ -> getKey(random.nextInt(caseCount)))
                  .distinct()
                  .toList(),
              null);
      default -> createQuery(PATIENT_INDEX, where, Order.ANY);
    };
  }

  private Request createCount(long postcode) {
    Where where = Where.equal("postcode", postcode);
    return switch (variant) {
      case GROUPED_COUNTS ->
          new Request.Count(
              TABLE,
              POSTCODE_INDEX,
              Where.ALL.andRange("postcode", postcode, postcode + random.nextInt(2, 50)),
              FieldPath.of("postcode"));
      case RESTRICTED ->
          new Request.Count(
              TABLE, POSTCODE_INDEX, where.andIn("state", PERMITTED_STATES), FieldPath.of("state"));
      default -> new Request.Count(TABLE, POSTCODE_INDEX, where, FieldPath.of("state"));
    };
  }

  private SimulatedNode selectGateway() {
    List<SimulatedNode> nodes = cluster.getNodes(0);
    if (variant == Variant.RANDOM_QUERIES || variant == Variant.HTTP) {
      return random.chooseElement(nodes);
    }
    QueryRotation rotation = random.chooseElement(rotations);
    long nowMicros = events.getNowNanos() / 1000;
    if (rotation.startRefreshIfDue(nowMicros)) {
      cluster.submit(
          0,
          new GetQuerySchedule(),
          response -> {
            if (response instanceof QuerySchedule schedule) {
              rotation.updateSchedule(schedule, nowMicros, events.getNowNanos() / 1000);
            }
          });
    }
    int partition = rotation.selectPartition(nowMicros);
    return partition < 0
        ? random.chooseElement(nodes)
        : nodes.get(topologies.getFirst().leaderNodeIds()[partition]);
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
            .set("patient", id / 2)
            .set("name", getName(id / 2)));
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
    if (site == 0 && variant == Variant.HTTP) {
      return random.chooseElement(cluster.getNodes(0));
    }
    Topology topology = topologies.get(site);
    int partition = Partitioner.getPartition(TABLE, getKey(id), topology.getPartitionCount());
    return cluster.getNodes(site).get(topology.leaderNodeIds()[partition]);
  }

  private void submit(int site, SimulatedNode node, Operation operation, Request request) {
    long startNanos = events.getNowNanos();
    cluster.submit(
        node,
        request,
        (variant == Variant.RESTRICTED || variant == Variant.RESTRICTED_COUNTS)
                && !(request instanceof Request.RecordRequest)
            ? RESTRICTED_CALLER
            : LocalCaller.NODE,
        response -> {
          if (variant == Variant.LATER_PAGES
              && request instanceof Request.Query query
              && query.cursor() == null
              && response instanceof Response.QueryPage page
              && page.cursor() != null) {
            laterPages.add(
                new Request.Query(
                    TABLE,
                    query.index(),
                    query.where(),
                    query.order(),
                    PAGE_SIZE,
                    page.cursor(),
                    null));
          }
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

  private static Request createQuery(String index, Where where, Order order) {
    return new Request.Query(TABLE, index, where, order, PAGE_SIZE, null, null);
  }

  /** Returns one of 1,000 names, which mostly differ by several edits. */
  private static String getName(int patient) {
    return Integer.toString(Hashing.murmur3_32_fixed().hashInt(patient % 1000).asInt() >>> 1, 36);
  }

  private static String getKey(int id) {
    return "case-" + id;
  }
}
