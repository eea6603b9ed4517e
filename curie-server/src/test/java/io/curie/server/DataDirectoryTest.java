package io.curie.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.storage.RocksStorage;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.StoreTable;
import io.curie.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens data directories whose files are missing, damaged or another shard's. */
final class DataDirectoryTest {
  private static final byte[] KEY = {1};
  private static final int CHECKPOINT_COUNT = 2;
  private static final int RECORD_COUNT = 5;
  private static final int LOG_FILE_BYTES = 8192;

  private enum Damage {
    DELETED,
    EMPTIED,
    HALVED,
    LAST_BYTE_REMOVED,
    GARBLED,
    BIT_FLIPPED
  }

  private enum Outcome {
    INTACT,
    QUARANTINED,
    RECOVERING
  }

  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
  private final RocksStorage rocks = new RocksStorage(8 << 20);
  private final Random random = new Random(1);
  @TempDir private Path directory;
  private List<NodeConfig> configs;

  @BeforeEach
  void createConfigs() throws IOException {
    configs =
        ClusterInitializer.initialize(directory, TestSupport.createSites(1, 2), 2, 2, false)
            .nodes()
            .stream()
            .map(ClusterInitializer.NodeFile::config)
            .toList();
  }

  @AfterEach
  void closeStorage() {
    rocks.close();
  }

  @Test
  void copiedConfigurationDoesNotEnableTheBootstrapTokenAgain() throws IOException {
    NodeConfig enabled = configs.getFirst();
    Path file = directory.resolve("disabled.yaml");
    enabled.write(file);
    Files.writeString(file, Files.readString(file).replaceFirst("admin_token_sha256.*", ""));
    DataDirectory.open(enabled).close();
    DataDirectory.open(NodeConfig.read(file)).close();
    DataDirectory.open(NodeConfig.read(file)).close();

    Path marker = enabled.dataDirectory().resolve("bootstrap-token-disabled");
    assertThatThrownBy(() -> DataDirectory.open(enabled).close())
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("admin_token_sha256", marker.toString());
    Files.delete(marker);
    DataDirectory.open(enabled).close();
  }

  @ParameterizedTest
  @EnumSource
  void damageToAnyFileIsHarmlessOrLeadsToRefill(Damage damage) throws Exception {
    NodeConfig original = configs.getFirst();
    writeShard(original, 0);
    List<Path> paths;
    try (Stream<Path> walk = Files.walk(original.dataDirectory())) {
      paths = walk.map(original.dataDirectory()::relativize).sorted().toList();
    }
    EnumSet<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    for (Path damagedPath : paths) {
      if (Files.isDirectory(original.dataDirectory().resolve(damagedPath))) {
        continue;
      }
      Path copy = directory.resolve(damagedPath.toString().replace('/', '-'));
      for (Path path : paths) {
        Files.copy(original.dataDirectory().resolve(path), copy.resolve(path));
      }
      damageFile(copy.resolve(damagedPath), damage);
      outcomes.add(recoverShard(original.withNode(0, original.node(), copy)));
    }
    assertThat(outcomes).contains(Outcome.INTACT, Outcome.QUARANTINED);
  }

  @ParameterizedTest
  @CsvSource({
    "shard0,       0, shard1,       'has shard=1, but this node has shard=0'",
    "shard0/store, 0, shard1/store, 'has shard=1, but this node has shard=0'",
    "shard0/log,   0, shard1/log,   'has shard=1, but this node has shard=0'",
    "shard1,       1, shard1,       'has node.id=1, but this node has node.id=0'"
  })
  void refusesSwappedDirectoriesUntilTheyAreSwappedBack(
      String name, int otherNode, String otherName, String expectedMessage) throws Exception {
    NodeConfig config = configs.getFirst();
    writeShard(config, 0);
    writeShard(config, 1);
    writeShard(configs.get(1), 1);
    Path path = config.dataDirectory().resolve(name);
    Path otherPath = configs.get(otherNode).dataDirectory().resolve(otherName);

    swapPaths(path, otherPath);
    assertThatThrownBy(() -> DataDirectory.open(config)).hasMessageContaining(expectedMessage);
    Files.delete(config.dataDirectory().resolve("identity"));
    assertThatThrownBy(() -> DataDirectory.open(config)).hasMessageContaining(expectedMessage);

    swapPaths(path, otherPath);
    assertThat(recoverShard(config)).isEqualTo(Outcome.INTACT);
  }

  @Test
  void quarantinesStoreThatWasCreatedWithAnotherLog() throws Exception {
    NodeConfig config = configs.getFirst();
    writeShard(config, 0);
    writeShard(config.withNode(0, config.node(), directory.resolve("old")), 0);
    swapPaths(
        config.dataDirectory().resolve("shard0/store"), directory.resolve("old/shard0/store"));
    assertThat(recoverShard(config)).isEqualTo(Outcome.QUARANTINED);
  }

  @Test
  void identityThatStaysUnreadableIsWrittenAgain() throws Exception {
    NodeConfig config = configs.getFirst();
    writeShard(config, 0);
    var identity = UnreadableFile.create(config.dataDirectory().resolve("identity"), directory);

    assertThat(recoverShard(config)).isEqualTo(Outcome.INTACT);
    assertThat(identity.file()).hasSameBinaryContentAs(identity.original());
  }

  /** Logs records of one byte. After each of the first ones, a checkpoint stores the position. */
  private void writeShard(NodeConfig config, int shard) throws Exception {
    try (var data = DataDirectory.open(config);
        var storage = ShardStorage.open(data.getShard(shard), rocks, completions::add)) {
      var log = new WriteAheadLog(storage.logDisk(), LOG_FILE_BYTES, random);
      assertThat(log.recover(0, _ -> {})).isTrue();
      for (int index = 0; index < RECORD_COUNT; index++) {
        long position = log.append(writer -> writer.writeByte((int) log.getEndPosition()));
        log.flush();
        runCompletionsUntil(() -> log.getDurablePosition() == position);
        if (index < CHECKPOINT_COUNT) {
          var isDurable = new AtomicBoolean();
          storage.store().put(StoreTable.METADATA, KEY, new byte[] {(byte) position});
          storage.store().checkpoint(() -> isDurable.set(true));
          runCompletionsUntil(isDurable::get);
          log.truncate(position);
        }
      }
    }
    completions.clear();
  }

  /** Starts shard 0 as a node does, and checks that it has all data if it reports no loss. */
  private Outcome recoverShard(NodeConfig config) throws IOException {
    try (var data = DataDirectory.open(config)) {
      try {
        return readShard(config, data.getShard(0));
      } catch (StoreCorruptedException e) {
        data.getShard(0).recordFailure(e);
        return readShard(config, data.getShard(0));
      }
    }
  }

  private Outcome readShard(NodeConfig config, ShardDirectory shard) throws IOException {
    try (var storage = new ShardOpener(shard, 0, rocks, _ -> {}).tryOpen(Duration.ZERO, true);
        var quarantined = Files.newDirectoryStream(config.dataDirectory(), "corrupt-shard0-*")) {
      byte[] row = storage.store().get(StoreTable.METADATA, KEY);
      List<Integer> records = new ArrayList<>();
      boolean isLogIntact =
          new WriteAheadLog(storage.logDisk(), LOG_FILE_BYTES, random)
              .recover(row == null ? 0 : row[0], reader -> records.add(reader.readByte()));
      if (quarantined.iterator().hasNext()) {
        assertThat(row).isNull();
        assertThat(records).isEmpty();
        return Outcome.QUARANTINED;
      }
      if (!isLogIntact) {
        return Outcome.RECOVERING;
      }
      assertThat(records).as("%s", config.dataDirectory()).containsExactly(2, 3, 4);
      return Outcome.INTACT;
    }
  }

  private void damageFile(Path file, Damage damage) throws IOException {
    byte[] content = Files.readAllBytes(file);
    Files.delete(file);
    switch (damage) {
      case DELETED -> {
        return;
      }
      case EMPTIED -> content = new byte[0];
      case HALVED -> content = Arrays.copyOf(content, content.length / 2);
      case LAST_BYTE_REMOVED -> content = Arrays.copyOf(content, Math.max(0, content.length - 1));
      case GARBLED -> random.nextBytes(content);
      case BIT_FLIPPED -> {
        if (content.length > 0) {
          content[random.nextInt(content.length)] ^= 1;
        }
      }
    }
    Files.write(file, content);
  }

  private void runCompletionsUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      completions.poll(60, SECONDS).run();
    }
  }

  private void swapPaths(Path first, Path second) throws IOException {
    Path temporary = Files.move(first, directory.resolve("temporary"));
    Files.move(second, first);
    Files.move(temporary, second);
  }
}
