package io.curie.control.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.TestNetwork;
import io.curie.control.api.ControlMessage;
import io.curie.control.api.SiteLayout;
import io.curie.control.layout.LayoutMessage.LayoutReply;
import io.curie.control.layout.LayoutMessage.LayoutRequest;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class BootstrapTest {
  private static final int NODE_COUNT = 3;
  private static final int SHARD_COUNT = 2;

  private final List<TestShard> shards = new ArrayList<>();
  private TestNetwork network;

  /** A shard whose layout, once obtained, is durable after a short delay. */
  private final class TestShard {
    final Address address;
    MemoryStorage storage = new MemoryStorage();
    SiteLayout layout;
    boolean isFounder;

    /** The actors of the layouts that this shard lost in wipes. */
    final List<Integer> lostActors = new ArrayList<>();

    Environment environment;
    Bootstrap bootstrap;

    TestShard(Address address) {
      this.address = address;
    }

    void restart() {
      environment = network.startProcess(address, this::receive);
      if (layout == null) {
        Store store = storage.openStore(this::runAfterDiskDelay);
        bootstrap = new Bootstrap(environment, store, store::checkpoint, this::persistLayout);
        bootstrap.pollLayout();
      }
    }

    void wipe() {
      if (layout != null) {
        lostActors.add(layout.actor());
      }
      storage = new MemoryStorage();
      layout = null;
      restart();
    }

    void persistLayout(SiteLayout obtained, boolean hasFounded) {
      assertThat(hasFounded && lostActors.contains(obtained.actor()))
          .as("founds after a wipe")
          .isFalse();
      runAfterDiskDelay(
          () -> {
            layout = obtained;
            isFounder = hasFounded;
          });
    }

    void runAfterDiskDelay(Runnable task) {
      environment
          .scheduler()
          .schedule(Duration.ofMillis(environment.random().nextInt(1, 20)), task);
    }

    void receive(Address source, ControlMessage message) {
      if (layout == null) {
        bootstrap.receive(source, (LayoutMessage) message);
      } else if (message instanceof LayoutRequest request) {
        environment.network().send(source, new LayoutReply(request.nonce(), layout));
      }
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void foundsOneIncarnationDespiteCrashesAndOneWipedNode(int seed) {
    var random = new SplittableRandom(seed);
    createShards(random);
    shards.forEach(TestShard::restart);
    network.setFaultProbability(0.1);
    int wipedNode = random.nextInt(NODE_COUNT);
    for (int fault = 0; fault < 12; fault++) {
      int node = random.nextInt(NODE_COUNT);
      boolean isWipe = node == wipedNode && random.nextBoolean();
      for (int millis = random.nextInt(250); millis > 0; millis--) {
        network.runMillis(1);
        assertThat(listActors().size()).isLessThanOrEqualTo(1);
      }
      listShards(node).forEach(isWipe ? TestShard::wipe : TestShard::restart);
    }
    network.runMillis(5000);
    assertThat(shards).allMatch(shard -> shard.layout != null);
    assertThat(listActors()).hasSize(1);
    assertThat(shards).allMatch(shard -> shard.isFounder || shard.address.node() == wipedNode);
  }

  @Test
  void waitsForEveryConfiguredNode() {
    createShards(new SplittableRandom(1));
    listShards(0).forEach(TestShard::restart);
    listShards(1).forEach(TestShard::restart);
    network.runMillis(3000);
    assertThat(listActors()).isEmpty();
    listShards(2).forEach(TestShard::restart);
    network.runMillis(500);
    assertThat(shards).allMatch(shard -> shard.layout != null && shard.isFounder);
  }

  @Test
  void foundsANewIncarnationOnlyIfEveryNodeIsEmpty() {
    createShards(new SplittableRandom(1));
    shards.forEach(TestShard::restart);
    network.runMillis(500);
    List<Integer> firstActors = listActors();
    listShards(0).forEach(TestShard::wipe);
    listShards(1).forEach(TestShard::wipe);
    network.runMillis(500);
    assertThat(listActors()).isEqualTo(firstActors);
    assertThat(shards).allMatch(shard -> shard.isFounder == (shard.address.node() == 2));
    shards.forEach(TestShard::wipe);
    network.runMillis(500);
    assertThat(listActors()).hasSize(1).isNotEqualTo(firstActors);
    assertThat(shards).allMatch(shard -> shard.isFounder);
  }

  private void createShards(SplittableRandom random) {
    network =
        new TestNetwork(TestNetwork.createCluster(NODE_COUNT, 3, 4, SHARD_COUNT), random.split());
    for (int index = 0; index < NODE_COUNT * SHARD_COUNT; index++) {
      shards.add(new TestShard(new Address(0, index / SHARD_COUNT, index % SHARD_COUNT)));
    }
  }

  private List<TestShard> listShards(int node) {
    return shards.subList(node * SHARD_COUNT, (node + 1) * SHARD_COUNT);
  }

  private List<Integer> listActors() {
    return shards.stream()
        .map(shard -> shard.layout)
        .filter(Objects::nonNull)
        .map(SiteLayout::actor)
        .distinct()
        .toList();
  }
}
