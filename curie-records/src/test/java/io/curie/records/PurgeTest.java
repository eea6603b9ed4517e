package io.curie.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.Update;
import io.curie.storage.MemoryStorage;
import io.curie.storage.RocksStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Erased terms must leave the blocks, their bounds, the posting log and RocksDB's manifest. */
@Timeout(120)
final class PurgeTest {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final RecordWriter writer = new RecordWriter(1);
  private final Random random = new Random(1);
  @TempDir private Path directory;

  @Test
  void erasedTermsLeaveAllFiles() throws Exception {
    // Many records share each term, so the bounds between blocks contain whole terms.
    List<String> terms = IntStream.range(0, 8).mapToObj(_ -> createTerm()).sorted().toList();
    String keptTerm = terms.get(3);
    List<String> erasedTerms = terms.stream().filter(term -> !term.equals(keptTerm)).toList();
    var index = RecordWriter.defineIndex("x");
    try (var storage = new RocksStorage(32 << 20);
        Store store = storage.openStore(directory, tasks::add)) {
      var records = new RecordStore(store, 4 << 20);
      RecordWriter.buildIndexes(records, index);
      for (int number = 0; number < 16_000; number++) {
        writer.write(records, createKey(number), Update.builder().set("x", terms.get(number % 8)));
      }
      RecordWriter.flushIndexes(records);
      await(store::checkpoint);
      assertThat(findFiles(erasedTerms))
          .anyMatch(name -> name.endsWith(".sst"))
          .anyMatch(name -> name.startsWith("MANIFEST"));

      for (int number = 0; number < 16_000; number++) {
        if (number % 8 != 3) {
          writer.write(records, createKey(number), Mutation.ERASE);
        }
      }
      RecordWriter.flushIndexes(records);
      await(store::checkpoint);
      await(onRetired -> store.retireErasedValues(List.of(0), List.of(), key -> key, onRetired));
      await(onPurged -> store.purge(List.of(0), store.getRetirementVersion(), onPurged));
    }
    assertThat(findFiles(List.of(keptTerm))).isNotEmpty();
    assertThat(findFiles(erasedTerms)).isEmpty();
  }

  @Test
  void purgeRewritesTheOutputOfRunningCompaction() throws Exception {
    String marker = createTerm();
    byte[] erasedKey = {0, 0, 127};
    try (var storage = new RocksStorage(32 << 20);
        Store store = storage.openStore(directory, tasks::add)) {
      store.put(StoreTable.STAGING, erasedKey, marker.getBytes(ISO_8859_1));
      await(store::checkpoint);
      // The eighth file starts a compaction. For the snapshot, its second output keeps the marker.
      try (var _ = store.openSnapshot()) {
        store.delete(StoreTable.STAGING, erasedKey);
        for (byte fileIndex = 1; fileIndex < 8; fileIndex++) {
          for (byte keyIndex = 0; keyIndex < 100; keyIndex++) {
            byte[] value = new byte[110_000];
            random.nextBytes(value);
            store.put(StoreTable.STAGING, new byte[] {0, 0, keyIndex, fileIndex}, value);
          }
          await(store::checkpoint);
        }
        while (countDataFiles() == 8) {
          Thread.sleep(1);
        }
      }
      await(onRetired -> store.retireErasedValues(List.of(0), List.of(), key -> key, onRetired));
      await(onPurged -> store.purge(List.of(0), store.getRetirementVersion(), onPurged));
    }
    assertThat(findFiles(List.of(marker))).isEmpty();
  }

  private long countDataFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".sst")).count();
    }
  }

  @Test
  void noBoundKeepsARemovedTerm() {
    Store store = new MemoryStorage().openStore(Runnable::run);
    var records = new RecordStore(store, 200_000);
    RecordWriter.buildIndexes(records, RecordWriter.defineIndex("x"));
    for (int number = 0; number < 8000; number++) {
      writer.write(
          records,
          createKey(number),
          Update.builder().set("x", number % 200 + (number % 2 == 0 ? "-erased" : "-kept")));
    }
    RecordWriter.flushIndexes(records);
    assertThat(listBlockKeys(store)).anyMatch(key -> key.contains(toTermText("-erased")));

    for (int number = 0; number < 8000; number += 2) {
      writer.write(records, createKey(number), Mutation.ERASE);
    }
    RecordWriter.flushIndexes(records);

    assertThat(listBlockKeys(store))
        .hasSizeGreaterThan(10)
        .noneMatch(key -> key.contains(toTermText("-erased")));
  }

  private static List<String> listBlockKeys(Store store) {
    List<String> keys = new ArrayList<>();
    try (StoreCursor cursor =
        store.openCursor(StoreTable.POSTING_BLOCKS, new byte[0], null, false)) {
      while (cursor.next()) {
        keys.add(new String(cursor.getKey(), ISO_8859_1));
      }
    }
    return keys;
  }

  private String createTerm() {
    return HexFormat.of().toHexDigits(random.nextLong());
  }

  private static RecordKey createKey(int number) {
    return RecordKey.of(RecordWriter.TABLE, "key" + number);
  }

  private void await(Consumer<Runnable> operation) throws InterruptedException {
    var isDone = new AtomicBoolean();
    operation.accept(() -> isDone.set(true));
    while (!isDone.get()) {
      tasks.take().run();
    }
  }

  private List<String> findFiles(List<String> terms) throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String content = Files.readString(file, ISO_8859_1);
        if (terms.stream()
            .anyMatch(term -> content.contains(term) || content.contains(toTermText(term)))) {
          names.add(file.getFileName().toString());
        }
      }
    } catch (NoSuchFileException e) {
      return findFiles(terms); // A compaction of the open store has replaced a file.
    }
    return names;
  }

  /** An index term stores each byte of a string plus one. */
  private static String toTermText(String text) {
    var term = new StringBuilder();
    text.chars().forEach(character -> term.append((char) (character + 1)));
    return term.toString();
  }
}
