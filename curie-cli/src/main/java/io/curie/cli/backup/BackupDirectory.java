package io.curie.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.curie.cli.api.Json;
import io.curie.crdt.RecordKey;
import io.curie.partition.recovery.PartitionMetadata;
import io.curie.records.KeyedRecord;
import io.curie.server.PrivateFiles;
import io.curie.support.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParsePosition;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory of backups. A backup's id is the name of its directory. Backups sort by the ids that
 * they were created with, and one without a manifest is incomplete.
 *
 * <pre>
 * ID/partition-N.zst   zstd((int(length) rows)* int(0)), with rows from Row.encodeAll
 * ID/manifest.sha256
 * ID/manifest.json     written last
 * ID/inexact-keys.json the keys that its rejoins could not merge exactly, if any
 * </pre>
 */
public record BackupDirectory(Path root) {
  /** The number of partitions that are read or written at a time. */
  static final int THREAD_COUNT =
      Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 16, 64);

  private static final Pattern ID = Pattern.compile("[0-9]{8}T[0-9.]{10}Z-.+");
  private static final DateTimeFormatter ID_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
  private static final String MANIFEST = "manifest.json";
  private static final String MANIFEST_CHECKSUM = "manifest.sha256";
  private static final String INEXACT_KEYS = "inexact-keys.json";

  private record StoredKey(String table, String key) {}

  /** Returns the ids of the complete backups, oldest first. */
  public List<String> listIds() throws IOException {
    Map<String, String> originalIds =
        Maps.toMap(listChildren(this::hasManifest), this::readOriginalId);
    return originalIds.entrySet().stream()
        .sorted(
            Map.Entry.<String, String>comparingByValue()
                .thenComparing(entry -> entry.getKey().equals(entry.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns an id that sorts after all others, also if they came from a clock that was ahead. */
  String createId(Instant now, String site) throws IOException {
    Instant time =
        listIds().stream()
            .map(this::readOriginalId)
            .filter(ID.asMatchPredicate())
            .map(id -> Instant.from(ID_FORMAT.parse(id, new ParsePosition(0))).plusMillis(1))
            .reduce(now, Comparators::max);
    return ID_FORMAT.format(time) + "-" + site;
  }

  boolean isRenamed(String id) {
    return !readOriginalId(id).equals(id);
  }

  /** Returns {@code id} for a damaged backup, which is reported when it is used. */
  private String readOriginalId(String id) {
    try {
      return readStoredManifest(id).id();
    } catch (IOException _) {
      return id;
    }
  }

  /**
   * Returns the ids of the backups that are being written, were abandoned or lost their manifest.
   */
  public List<String> listIncompleteIds() throws IOException {
    return listChildren(
        name ->
            ID.matcher(name).matches()
                && Files.isDirectory(root.resolve(name))
                && !hasManifest(name));
  }

  boolean hasManifest(String id) {
    return Files.exists(root.resolve(id).resolve(MANIFEST));
  }

  private List<String> listChildren(Predicate<String> isListed) throws IOException {
    try (Stream<Path> children = Files.list(root)) {
      return children
          .map(child -> child.getFileName().toString())
          .filter(isListed)
          .sorted()
          .toList();
    }
  }

  /** Returns the backup {@code id}, or the latest one if that is null. */
  public Manifest readManifest(@Nullable String id) throws IOException {
    if (id == null) {
      List<String> ids = listIds();
      if (ids.isEmpty()) {
        throw new IOException(root + " holds no complete backup");
      }
      return readManifest(ids.getLast());
    }
    return readStoredManifest(id).withId(id);
  }

  /**
   * Returns the last backup with writes that precedes all that share a writer with {@code latest},
   * or null. There is one if all sites were lost since, and opened empty.
   */
  public @Nullable Manifest findUnrelatedBackup(Manifest latest) throws IOException {
    Set<Integer> latestWriters = latest.listWriters();
    Manifest unrelated = null;
    for (String id : listIds()) {
      Manifest other;
      try {
        other = readManifest(id);
      } catch (IOException _) {
        continue; // It cannot be restored instead.
      }
      if (other.salvage() == null && other.cluster().equals(latest.cluster())) {
        Set<Integer> writers = other.listWriters();
        if (!Collections.disjoint(writers, latestWriters)) {
          break;
        }
        unrelated = writers.isEmpty() ? unrelated : other;
      }
    }
    return unrelated;
  }

  private Manifest readStoredManifest(String id) throws IOException {
    Path file = root.resolve(id).resolve(MANIFEST);
    checkFile(file, Files.readString(file.resolveSibling(MANIFEST_CHECKSUM)).strip());
    Manifest manifest = Json.readFile(file, Manifest.class);
    if (manifest.formatVersion() < 1 || manifest.formatVersion() > Manifest.FORMAT_VERSION) {
      throw new IOException(file + " has unsupported format_version " + manifest.formatVersion());
    }
    return manifest;
  }

  /** Returns {@code manifest} and its ancestors, the full backup first. */
  public List<Manifest> readChain(Manifest manifest) throws IOException {
    List<Manifest> chain = new ArrayList<>(List.of(manifest));
    while (chain.getFirst().parent() != null) {
      String parentId = chain.getFirst().parent();
      chain.addFirst(readStoredManifest(parentId));
      if (!chain.getFirst().id().equals(parentId)) {
        throw new IOException(
            "%s needs the backup %s, but that directory holds %s"
                .formatted(manifest.id(), parentId, chain.getFirst().id()));
      }
    }
    return chain;
  }

  /** Throws if a file of {@code chain} is missing or has another size. It reads none of them. */
  public void checkFileSizes(List<Manifest> chain) throws IOException {
    for (Manifest manifest : chain) {
      for (Manifest.PartitionFile file : manifest.files()) {
        Path path = getPartitionFile(manifest.id(), file.partition());
        if (Files.size(path) != file.sizeBytes()) {
          throw new IOException(path + " is damaged: its size differs");
        }
      }
    }
  }

  /** Returns each partition's metadata, and throws if a file of the chain is missing or damaged. */
  Map<Integer, PartitionMetadata> readMetadata(Manifest manifest) throws IOException {
    Map<Integer, PartitionMetadata> partitions = new ConcurrentHashMap<>();
    forEachPartition(
        manifest,
        reader -> {
          var metadata =
              new PartitionMetadata(
                  reader.getPartition(),
                  manifest.partitionCount(),
                  reader.getSequences(),
                  manifest.decodeVector(),
                  manifest.listClosedActors());
          KeyedRecord next = reader.readRecord();
          while (next != null && metadata.addRecord(next.key(), next.record())) {
            next = reader.readRecord();
          }
          partitions.put(reader.getPartition(), metadata);
        });
    return partitions;
  }

  /** Returns the salvages, newest first. */
  public List<Manifest> listSalvages() throws IOException {
    List<Manifest> salvages = new ArrayList<>();
    for (String id : listIds().reversed()) {
      Manifest manifest;
      try {
        manifest = readManifest(id);
      } catch (IOException e) {
        throw new IOException(
            "the manifest of %s is unreadable, and may be a salvage's; repair it, or move that backup out of %s: %s"
                .formatted(id, root, e.getMessage()),
            e);
      }
      if (manifest.salvage() != null) {
        salvages.add(manifest);
      }
    }
    return salvages;
  }

  /** Rebuilds every record of a backup from its chain, and throws if a restore would fail. */
  public void verifyBackup(Manifest manifest) throws IOException {
    BackupValidator.checkBackup(this, manifest);
  }

  /** Consumes the records of one partition. */
  @FunctionalInterface
  interface PartitionTask {
    void run(PartitionReader reader) throws IOException;
  }

  /** Runs {@code task} on several partitions at a time. */
  void forEachPartition(Manifest manifest, PartitionTask task) throws IOException {
    forEachPartition(manifest, manifest.files(), task);
  }

  /** As above, for some of the backup's {@code files}. */
  void forEachPartition(Manifest manifest, List<Manifest.PartitionFile> files, PartitionTask task)
      throws IOException {
    List<Manifest> chain = readChain(manifest);
    Parallel.runForRange(
        files.size(),
        THREAD_COUNT,
        index -> {
          try (var reader = PartitionReader.open(this, chain, files.get(index).partition())) {
            task.run(reader);
          }
        });
  }

  Path getPartitionFile(String id, int partition) {
    return root.resolve(id).resolve("partition-" + partition + ".zst");
  }

  /** Completes a backup whose partition files are synced. */
  void writeManifest(Manifest manifest) throws IOException {
    Path directory = root.resolve(manifest.id());
    String text = Json.toTree(manifest).toPrettyString() + "\n";
    PrivateFiles.write(
        directory.resolve(MANIFEST_CHECKSUM), Hashing.sha256().hashString(text, UTF_8) + "\n");
    PrivateFiles.write(directory.resolve(MANIFEST), text);
  }

  /** Returns the keys that the rejoins of the backup {@code id} could not merge exactly. */
  List<RecordKey> readInexactKeys(String id) throws IOException {
    Path file = root.resolve(id).resolve(INEXACT_KEYS);
    return Files.notExists(file)
        ? List.of()
        : Stream.of(Json.readFile(file, StoredKey[].class))
            .map(stored -> RecordKey.of(stored.table(), stored.key()))
            .toList();
  }

  /** Durably replaces the result of {@link #readInexactKeys}. */
  void writeInexactKeys(String id, Set<RecordKey> keys) throws IOException {
    Json.writeFile(
        root.resolve(id).resolve(INEXACT_KEYS),
        keys.stream().map(key -> new StoredKey(key.getTable(), key.getKey())).toList());
  }

  static String computeSha256(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }

  static void checkFile(Path file, String expectedSha256) throws IOException {
    if (!computeSha256(file).equals(expectedSha256)) {
      throw new IOException(file + " is damaged: its checksum differs");
    }
  }
}
