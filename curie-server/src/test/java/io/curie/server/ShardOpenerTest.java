package io.curie.server;

import static io.curie.server.ShardOpener.RETRY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableList;
import io.curie.storage.RocksStorage;
import io.curie.storage.StoreCorruptedException;
import io.curie.storage.StoreTable;
import io.curie.storage.UnreadableFileException;
import io.curie.storage.wal.EndMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
final class ShardOpenerTest {
  private static final byte[] KEY = {1};
  private static final Duration LONG_OUTAGE = Duration.ofDays(1);

  private final RocksStorage rocks = new RocksStorage(8 << 20);
  @TempDir private Path root;
  private ShardDirectory directory;
  private ShardOpener opener;

  @BeforeEach
  void writeShard() throws Exception {
    directory = new ShardDirectory(root, List.of(), 0, "");
    opener = new ShardOpener(directory, 0, rocks, _ -> {});
    BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
    try (var storage = ShardStorage.open(directory, rocks, completions::add)) {
      var isDurable = new AtomicBoolean();
      storage.store().put(StoreTable.METADATA, KEY, KEY);
      storage.store().put(StoreTable.RECORDS, KEY, new byte[2000]);
      storage.store().checkpoint(() -> isDurable.set(true));
      while (!isDurable.get()) {
        completions.take().run();
      }
      storage.logDisk().resetEndMark(new EndMark(1, 0, 0, true));
      storage.logDisk().resetEndMark(new EndMark(2, 0, 0, true));
    }
    Files.write(directory.getLogPath().resolve("a.wal"), KEY);
  }

  @AfterEach
  void closeStorage() {
    rocks.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log/owner",
        "log/{end?,*.wal}",
        "store/owner",
        "store/CURRENT",
        "store/MANIFEST*",
        "store/IDENTITY"
      })
  void readErrorsOfAnyLengthCostNothingWhileThePeersCannotRefill(String glob) throws IOException {
    List<UnreadableFile> files = makeUnreadable(glob);
    assertThat(opener.tryOpen(Duration.ZERO, /* canRefill= */ true)).isNull();
    assertThat(opener.tryOpen(LONG_OUTAGE, /* canRefill= */ false)).isNull();

    for (UnreadableFile file : files) {
      file.restoreFile();
    }

    assertThat(readRow(LONG_OUTAGE, /* canRefill= */ true)).isEqualTo(KEY);
    assertThat(listFiles(root, "corrupt-*")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log/owner",
        "log/{end?,*.wal}",
        "store/owner",
        "store/CURRENT",
        "store/MANIFEST*",
        "store/IDENTITY"
      })
  void lastingReadErrorsQuarantineTheShardOnceThePeersCanRefill(String glob) throws IOException {
    makeUnreadable(glob);

    assertThat(readRow(RETRY_TIMEOUT, /* canRefill= */ true)).isNull();
    assertThat(listFiles(root, "corrupt-shard0-*")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/marker", "store/OPTIONS*"})
  void unreadableFileWithoutDataDoesNotDelayTheStart(String glob) throws IOException {
    makeUnreadable(glob);

    assertThat(readRow(Duration.ZERO, /* canRefill= */ false)).isEqualTo(KEY);
  }

  @Test
  void unreadableEndMarkBecomesAGarbledOne() throws IOException {
    makeUnreadable("log/end1");
    assertThat(opener.tryOpen(Duration.ZERO, /* canRefill= */ false)).isNull();

    try (var storage = opener.tryOpen(RETRY_TIMEOUT, /* canRefill= */ false)) {
      assertThat(storage.store().get(StoreTable.METADATA, KEY)).isEqualTo(KEY);
      assertThat(storage.logDisk().readEndMark())
          .extracting(EndMark::logPosition, EndMark::isExact)
          .containsExactly(1L, false);
    }
    assertThat(listFiles(root, "corrupt-shard0-*-end1")).hasSize(1);
  }

  @Test
  void startRepeatsTheReadThatHaltedTheNode() throws IOException {
    UnreadableFile file = makeUnreadable("store/*.sst").getFirst();
    directory.checkDamageMarkers();
    directory.recordFailure(catchThrowable(() -> UnreadableFileException.readText(file.file())));
    assertThatThrownBy(directory::checkDamageMarkers).isInstanceOf(UnreadableFileException.class);

    file.restoreFile();
    directory.checkDamageMarkers();

    assertThat(listFiles(root.resolve("shard0"), "{unreadable,corrupt}*")).isEmpty();
  }

  @Test
  void shardWithAFailedChecksumKeepsItsFilesUntilThePeersCanRefill() throws IOException {
    directory.recordFailure(new StoreCorruptedException("block checksum mismatch", null));

    assertThat(opener.tryOpen(Duration.ZERO, /* canRefill= */ false)).isNull();
    assertThat(readRow(RETRY_TIMEOUT, /* canRefill= */ false)).isEqualTo(KEY);
    assertThat(readRow(Duration.ZERO, /* canRefill= */ true)).isNull();
  }

  @Test
  void shardWithAnUnreadableBlockRunsDamagedUntilThePeersCanRefill() throws IOException {
    Path file = Files.write(directory.getStorePath().resolve("unopened"), KEY);
    UnreadableFile.create(file, root);
    directory.recordFailure(catchThrowable(() -> UnreadableFileException.readText(file)));

    assertThat(opener.tryOpen(Duration.ZERO, /* canRefill= */ false)).isNull();
    try (var storage = opener.tryOpen(RETRY_TIMEOUT, /* canRefill= */ false)) {
      assertThat(storage).isNotNull();
      assertThat(storage.isDamaged()).isTrue();
      assertThat(storage.store().get(StoreTable.METADATA, KEY)).isEqualTo(KEY);
    }
    assertThat(readRow(RETRY_TIMEOUT, /* canRefill= */ true)).isNull();
  }

  @Test
  void unreadableLogBlockIsNotReplacedWhileThePeersMayLackItsEntries() throws IOException {
    UnreadableFile file = makeUnreadable("log/a.wal").getFirst();
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(opener.tryOpen(LONG_OUTAGE, /* canRefill= */ false)).isNull();
    }

    file.restoreFile();

    assertThat(readRow(LONG_OUTAGE, /* canRefill= */ false)).isEqualTo(KEY);
    assertThat(listFiles(root, "corrupt-*")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log",
        "log/owner",
        "log/a.wal",
        "log/end0",
        "store",
        "store/CURRENT",
        "store/MANIFEST*",
        "store/*.sst",
        "store/*.values"
      })
  void fileThatDoesNotOpenCountsAsUnreadable(String glob) throws IOException {
    Path pattern = root.resolve("shard0").resolve(glob);
    Path file = listFiles(pattern.getParent(), pattern.getFileName().toString()).getLast();
    // Like a damaged inode, a link to itself fails both stat and open.
    Files.move(file, root.resolve("original"));
    Files.createSymbolicLink(file, file);

    assertThat(opener.tryOpen(LONG_OUTAGE, /* canRefill= */ false)).isNull();
    assertThat(readRow(RETRY_TIMEOUT, /* canRefill= */ true)).isNull();
    assertThat(listFiles(root, "corrupt-shard0-*")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedReplacementOfTheStoreIsUndoneOrCompleted(boolean isOldStoreMoved)
      throws IOException {
    directory.recordFailure(new StoreCorruptedException("block checksum mismatch", null));
    Path nextPath = directory.createNextStorePath();
    byte[] nextValue = {2};
    try (var store = rocks.openStore(nextPath, _ -> {})) {
      store.putAndWait(StoreTable.METADATA, List.of(Map.entry(KEY, nextValue)));
    }
    if (isOldStoreMoved) {
      Files.move(directory.getStorePath(), root.resolve("moved"));
    }

    assertThat(readRow(RETRY_TIMEOUT, /* canRefill= */ false))
        .isEqualTo(isOldStoreMoved ? nextValue : KEY);
    assertThat(directory.hasDamageMarker()).isEqualTo(!isOldStoreMoved);
    assertThat(nextPath).doesNotExist();
  }

  @Test
  void interruptedCreationNeedsNoPeers() throws IOException {
    var created = new ShardDirectory(root, List.of(), 1, "");
    created.writeOwner();
    Files.delete(created.getLogPath().resolve("owner"));
    var createdOpener = new ShardOpener(created, 1, rocks, _ -> {});
    for (Path file :
        List.of(created.getLogPath().resolve("a.wal"), created.getStorePath().resolve("1.sst"))) {
      Files.write(file, KEY);
      assertThat(createdOpener.tryOpen(LONG_OUTAGE, /* canRefill= */ false)).isNull();
      Files.delete(file);
    }

    try (var storage = createdOpener.tryOpen(Duration.ZERO, /* canRefill= */ false)) {
      assertThat(storage).isNotNull();
    }
  }

  private byte[] readRow(Duration elapsed, boolean canRefill) throws IOException {
    try (var storage = opener.tryOpen(elapsed, canRefill)) {
      return storage.store().get(StoreTable.METADATA, KEY);
    }
  }

  private List<UnreadableFile> makeUnreadable(String glob) throws IOException {
    Path pattern = root.resolve("shard0").resolve(glob);
    var files = ImmutableList.<UnreadableFile>builder();
    for (Path file : listFiles(pattern.getParent(), pattern.getFileName().toString())) {
      files.add(UnreadableFile.create(file, root));
    }
    assertThat(files.build()).isNotEmpty();
    return files.build();
  }

  static List<Path> listFiles(Path parent, String glob) throws IOException {
    try (var files = Files.newDirectoryStream(parent, glob)) {
      return ImmutableList.sortedCopyOf(files);
    }
  }
}
