package io.curie.control.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.TestNetwork;
import io.curie.control.api.ControlMessage;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout.RegisterConfig;
import io.curie.control.register.RegisterMessage.RegisterRequest;
import io.curie.control.register.RegisterMessage.RegisterResponse;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class RegisterTest {
  private static final int NODE_COUNT = 6;
  private static final int ACTOR = 7;
  private static final RegisterConfig FIRST_CONFIG = new RegisterConfig(1, List.of(0, 1, 2));

  /** Stands for the control group's log: epochs and configurations, in commit order. */
  private final List<Object> log = new ArrayList<>(List.of(FIRST_CONFIG, createEpoch(1)));

  private final TestNode[] nodes = new TestNode[NODE_COUNT];
  private TestNetwork network;
  private Duration responseDelay = Duration.ZERO;
  private long highestResult;
  private int successCount;
  private int confirmedVersion;

  private final class TestNode {
    final RegisterMember member = new RegisterMember();
    final Environment environment;
    final RegisterClient client;
    int appliedCount;

    /** Starts with the oldest configuration, and with a member that has read the whole log. */
    TestNode(int id) {
      environment = network.startProcess(new Address(0, id, 0), this::receive);
      client = new RegisterClient(environment, member);
      client.setActor(ACTOR);
      client.setConfig(FIRST_CONFIG);
      applyLog(log.size());
      member.setServing(true);
    }

    void applyLog(int count) {
      for (; appliedCount < Math.min(count, log.size()); appliedCount++) {
        if (log.get(appliedCount) instanceof Epoch epoch) {
          member.writeEpoch(epoch);
        } else {
          member.setConfig((RegisterConfig) log.get(appliedCount));
          client.setConfig((RegisterConfig) log.get(appliedCount));
        }
      }
    }

    void receive(Address source, ControlMessage message) {
      if (message instanceof RegisterResponse response) {
        client.receive(source, response);
        return;
      }
      RegisterResponse response =
          member.handleRequest((RegisterRequest) message, /* wallMillis= */ 0);
      if (response != null && responseDelay.isZero()) {
        environment.network().send(source, response);
      } else if (response != null) {
        environment
            .scheduler()
            .schedule(responseDelay, () -> environment.network().send(source, response));
      }
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void neverReturnsAnOlderEpochThanAnEarlierRead(int seed) {
    var random = new SplittableRandom(seed);
    startNodes(random);
    network.setFaultProbability(0.1);
    RegisterConfig config = FIRST_CONFIG;
    long epochNumber = 1;
    for (int step = 0; step < 10_000; step++) {
      int id = random.nextInt(NODE_COUNT);
      int choice = random.nextInt(100);
      if (choice < 4) {
        // The coordinator fails before it publishes: only one member may hold the epoch.
        log.add(createEpoch(++epochNumber));
        nodes[id].applyLog(log.size());
      } else if (choice < 6) {
        Epoch epoch = createEpoch(++epochNumber);
        log.add(epoch);
        nodes[id].applyLog(log.size());
        nodes[id].client.publishEpoch(
            epoch,
            result -> assertThat(result == null || result.number() >= epoch.number()).isTrue());
      } else if (choice < 12) {
        nodes[id].applyLog(nodes[id].appliedCount + random.nextInt(12));
      } else if (choice == 12 && random.nextInt(4) == 0) {
        nodes[id] = new TestNode(id);
      } else if (choice < 16) {
        config = advanceConfig(config, id);
      } else {
        checkRead(nodes[id]);
      }
      network.runMillis(1);
    }
    assertThat(successCount).isGreaterThan(1000);
    assertThat(config.version()).isGreaterThan(3);
  }

  @Test
  void servesAllWaitingCallsWithOneMessageEachWay() {
    startNodes(new SplittableRandom(1));
    checkRead(nodes[0]);
    network.runMillis(100);
    int messageCount = network.getMessageCount();
    for (int call = 0; call < 50; call++) {
      checkRead(nodes[0]);
    }
    network.runMillis(100);
    assertThat(successCount).isEqualTo(51);
    assertThat(network.getMessageCount() - messageCount).isEqualTo(2);
  }

  @Test
  void stopsAskingAMemberThatIsDown() {
    startNodes(new SplittableRandom(1));
    network.stopProcess(new Address(0, 1, 0));
    checkRead(nodes[0]);
    network.runMillis(100);
    int messageCount = network.getMessageCount();
    checkRead(nodes[0]);
    network.runMillis(100);
    assertThat(successCount).isEqualTo(2);
    assertThat(network.getMessageCount() - messageCount).isEqualTo(2);
  }

  @Test
  void doesNotResendToMembersThatAreAlwaysSlow() {
    startNodes(new SplittableRandom(1));
    responseDelay = Duration.ofMillis(50);
    int messageCount = 0;
    for (int round = 0; round < 10; round++) {
      messageCount = network.getMessageCount();
      checkRead(nodes[0]);
      network.runMillis(200);
    }
    assertThat(successCount).isEqualTo(10);
    assertThat(network.getMessageCount() - messageCount).isEqualTo(2);
  }

  @ParameterizedTest(name = "siteShardCount={0}")
  @CsvSource({"39, 180, 220", "80, 55, 85", "200, 28, 45"})
  void pausesBetweenRoundsInALargeSite(
      int siteShardCount, int minMessageCount, int maxMessageCount) {
    startNodes(new SplittableRandom(1));
    nodes[0].client.setSiteShardCount(siteShardCount);
    responseDelay = Duration.ofMillis(9);
    for (int call = 0; call < 1000; call++) {
      checkRead(nodes[0]);
      network.runMillis(1);
    }
    network.runMillis(100);
    assertThat(successCount).isEqualTo(1000);
    assertThat(network.getMessageCount()).isBetween(minMessageCount, maxMessageCount);
  }

  @Test
  void failsWithoutAServingMajority() {
    startNodes(new SplittableRandom(1));
    network.stopProcess(new Address(0, 1, 0));
    nodes[2].member.setServing(false);
    List<Epoch> results = new ArrayList<>();
    nodes[0].client.readCurrentEpoch(results::add);
    network.runMillis(1100);
    assertThat(results).singleElement().isNull();
  }

  @Test
  void membersIgnoreAClientOfAnotherIncarnation() {
    startNodes(new SplittableRandom(1));
    RegisterClient client = nodes[5].client;
    client.setActor(ACTOR + 1);
    List<Epoch> results = new ArrayList<>();
    client.readCurrentEpoch(results::add);
    network.runMillis(1100);
    assertThat(results).singleElement().isNull();
  }

  private void startNodes(SplittableRandom random) {
    network = new TestNetwork(TestNetwork.createCluster(NODE_COUNT, 1, 1, 1), random.split());
    for (int id = 0; id < NODE_COUNT; id++) {
      nodes[id] = new TestNode(id);
    }
  }

  /** Adds or removes node {@code id}, once a read has succeeded under {@code config}. */
  private RegisterConfig advanceConfig(RegisterConfig config, int id) {
    if (confirmedVersion < config.version()) {
      nodes[id].applyLog(log.size());
      nodes[id].client.readCurrentEpoch(
          result ->
              confirmedVersion = Math.max(confirmedVersion, result == null ? 0 : config.version()));
      return config;
    }
    List<Integer> members = new ArrayList<>(config.members());
    if (!members.remove(Integer.valueOf(id))) {
      members.add(id);
    }
    if (members.size() < 2) {
      return config;
    }
    var next = new RegisterConfig(config.version() + 1, members);
    log.add(next);
    return next;
  }

  private void checkRead(TestNode node) {
    long expectedMinimum = highestResult;
    node.client.readCurrentEpoch(
        result -> {
          if (result != null) {
            assertThat(result.number()).isGreaterThanOrEqualTo(expectedMinimum);
            highestResult = Math.max(highestResult, result.number());
            successCount++;
          }
        });
  }

  private static Epoch createEpoch(long number) {
    return new Epoch(
        number,
        ACTOR,
        VersionVector.EMPTY.with(ACTOR, number),
        List.of(),
        null,
        List.of(),
        List.of(0L),
        0);
  }
}
