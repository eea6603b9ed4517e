package io.curie.simulator;

import static io.curie.simulator.AdminCalls.getMember;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.BackupPage;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.RestoreChunks;
import io.curie.partition.catchup.Row;
import io.curie.partition.history.HistoryCoverage;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.JobSet;
import io.curie.partition.recovery.PartitionMetadata;
import io.curie.partition.recovery.RejoinPlan;
import io.curie.partition.recovery.SalvageMerge;
import io.curie.partition.recovery.SalvagedHistory;
import io.curie.protocol.Value;
import io.curie.shard.catalog.FormerWrites;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Backs up, restores, salvages and rejoins sites with the operations that the commands use. */
record Backups(SimulatedCluster cluster, AdminCalls admin) {
  private static final long REQUEST_ID = 1;
  private static final Value NO_SOURCE_NODE = Value.of(-1);

  /** A backup or a salvage. */
  record Image(
      String vector, List<Integer> closedActors, Value terms, List<PartitionImage> partitions) {
    Map<String, ?> toArguments() {
      return Map.of("vector", vector, "closed_actors", closedActors, "terms", terms);
    }

    PartitionMetadata toMetadata(int partition) {
      PartitionImage image = partitions.get(partition);
      var copy =
          new PartitionMetadata(
              partition,
              partitions.size(),
              image.sequences(),
              VersionVector.decode(AdminArguments.openEncoded(vector)),
              closedActors);
      image.records().forEach(copy::addRecord);
      return copy;
    }

    List<RowChunk> toChunks(long restoreId, int partition) {
      PartitionImage image = partitions.get(partition);
      return createChunks(
          new RestoreChunks(
              partition,
              restoreId,
              image.sequences(),
              true,
              new HistoryCoverage(image.sequences(), image.missingHistory(), image.missingJobs())),
          image.records().keySet().stream()
              .map(key -> new Row(key, image.get(key).diff(VersionVector.EMPTY))));
    }
  }

  record PartitionImage(
      VersionVector sequences,
      NavigableMap<RecordKey, CrdtRecord> records,
      List<HistoryGap> missingHistory,
      JobSet missingJobs) {

    CrdtRecord get(RecordKey key) {
      return records.getOrDefault(key, CrdtRecord.EMPTY);
    }
  }

  record Salvage(int actor, List<Value> committedSequences, Image image) {}

  Image createBackup(int site) {
    Map<String, ?> lease = Map.of("request_id", REQUEST_ID);
    return admin.repeat(
        "a backup of site=" + site,
        () -> {
          Map<String, Value> pin =
              admin.callUntil(site, "backup.pin", lease, result -> result.containsKey("id"));
          Image image = tryReadPin(site, pin);
          releasePin(site, lease);
          return image;
        });
  }

  @Nullable Image tryReadPin(int site, Map<String, Value> pin) {
    String knownSequences = AdminArguments.encode(VersionVector.EMPTY::encode);
    return tryRead(
        site,
        "backup.read",
        pin,
        _ -> Map.of("id", getMember(pin, "id"), "known_sequences", knownSequences));
  }

  void releasePin(int site, Map<String, ?> lease) {
    admin.call(site, "backup.unpin", lease);
    // Until an epoch drops the pin, the same request would be granted it again.
    cluster.getEvents().runFor(Duration.ofSeconds(1));
  }

  Map<String, Value> checkBackup(int site, Image backup) {
    return admin.call(site, "backup.check", backup.toArguments());
  }

  /** Restores {@code backup} without asking another site, as a forced restore may. */
  void restore(int site, Image backup) {
    restore(site, backup.toArguments(), backup::toChunks);
  }

  /** Stops {@code site}, whose nodes must not have diverged, and reads it. */
  Salvage createSalvage(int site) {
    List<Salvage> salvages = createSalvages(site);
    if (salvages.size() > 1) {
      throw new Violation("convergence", "the nodes of site=" + site + " have diverged");
    }
    return salvages.getFirst();
  }

  /** Stops {@code site}, and reads each branch that its nodes hold. */
  List<Salvage> createSalvages(int site) {
    return admin.repeat("a salvage of site=" + site, () -> trySalvage(site));
  }

  private @Nullable List<Salvage> trySalvage(int site) {
    Map<String, Value> stop = admin.call(site, "salvage.stop", Map.of());
    if (cluster.getNodes(site).stream()
        .filter(SimulatedNode::isRunning)
        .anyMatch(
            node -> getMember(stop, "silent_nodes").asList().contains(Value.of(node.getId())))) {
      return null;
    }
    List<Salvage> salvages = new ArrayList<>();
    List<Value> branches = new ArrayList<>(List.of(Value.from(stop)));
    branches.addAll(getMember(stop, "other_branches").asList());
    for (Value branch : branches) {
      List<Value> nodeIds = getMember(branch.asMap(), "source_nodes").asList();
      Image image =
          tryRead(site, "salvage.read", stop, partition -> Map.of("node", nodeIds.get(partition)));
      if (image == null) {
        return null;
      }
      salvages.add(
          new Salvage(
              (int) getMember(stop, "actor").asLong(),
              getMember(branch.asMap(), "committed_sequences").asList(),
              image));
    }
    return salvages;
  }

  /** Merges {@code salvage} through the rebuilt {@code site}, and retires its incarnation. */
  void rejoin(int site, Salvage salvage) {
    rejoin(site, salvage, _ -> {});
  }

  /** As above. {@code inexactKeyListener} gets each key that the command would list. */
  void rejoin(int site, Salvage salvage, Consumer<RecordKey> inexactKeyListener) {
    RejoinPlan plan = mergeSalvage(site, salvage, inexactKeyListener);
    waitForAgreement(site, salvage);
    admin.call(site, "site.retire", Map.of("actors", plan.retiredActors()));
    waitForAgreement(site, salvage);
  }

  /** Runs a rejoin up to its admission. */
  RejoinPlan mergeSalvage(int site, Salvage salvage, Consumer<RecordKey> inexactKeyListener) {
    int actor = salvage.actor();
    List<Integer> finalActors = waitForAgreement(site, salvage);
    Image current = createBackup(site);
    int partitionCount = current.partitions().size();
    List<SalvageMerge> merges =
        IntStream.range(0, partitionCount)
            .mapToObj(
                partition ->
                    SalvageMerge.create(
                        finalActors,
                        actor,
                        salvage.committedSequences().get(partition).asLong(),
                        salvage.image().toMetadata(partition),
                        current.toMetadata(partition),
                        pairRecords(salvage.image(), current, partition)))
            .toList();
    cluster.log(() -> "merges=" + merges.stream().map(SalvageMerge::forks).toList());
    List<SalvagedHistory> histories = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      PartitionImage image = salvage.image().partitions().get(partition);
      histories.add(
          new SalvagedHistory(
              merges.get(partition),
              image.missingHistory(),
              image.missingJobs(),
              current.partitions().get(partition).missingHistory()));
    }
    var plan =
        RejoinPlan.create(
            actor,
            finalActors,
            VersionVector.decode(AdminArguments.openEncoded(current.vector())),
            merges,
            histories.stream().anyMatch(SalvagedHistory::isRepair));
    if (plan.hasChanges()) {
      restore(
          site,
          Map.of("vector", AdminArguments.encode(plan.vector()::encode), "base", current.vector()),
          (restoreId, partition) -> {
            SalvageMerge merge = merges.get(partition);
            return createChunks(
                new RestoreChunks(
                    partition,
                    restoreId,
                    merge.getRowSequences(),
                    false,
                    histories.get(partition).getCoverage()),
                listRows(
                    histories.get(partition),
                    FormerWrites.renameSalvagedDots(
                        pairRecords(salvage.image(), current, partition),
                        index -> merges.get(index).forks()),
                    inexactKeyListener)
                    .stream());
          });
    }
    return plan;
  }

  private static SalvageMerge.RecordSource<RuntimeException> pairRecords(
      Image salvage, Image current, int partition) {
    PartitionImage salvaged = salvage.partitions().get(partition);
    PartitionImage existing = current.partitions().get(partition);
    Set<RecordKey> keys = new TreeSet<>(salvaged.records().keySet());
    keys.addAll(existing.records().keySet());
    return visitor -> keys.forEach(key -> visitor.visit(key, salvaged.get(key), existing.get(key)));
  }

  private static List<Row> listRows(
      SalvagedHistory history,
      SalvageMerge.RecordSource<RuntimeException> records,
      Consumer<RecordKey> inexactKeyListener) {
    List<Row> rows = new ArrayList<>();
    history.writeRows(records, rows::add).forEach(inexactKeyListener);
    return rows;
  }

  /**
   * Fences the salvaged incarnation, and returns the sites that must be salvaged before its rejoin.
   */
  List<Integer> findDivergedSites(int site, Salvage salvage) {
    List<Value> names = listDivergedNames(site, salvage);
    if (!names.isEmpty()) {
      cluster.getEvents().runFor(Duration.ofSeconds(15));
      names = listDivergedNames(site, salvage);
    }
    return names.stream()
        .map(name -> Integer.parseInt(name.asString().substring("site".length())))
        .toList();
  }

  private List<Value> listDivergedNames(int site, Salvage salvage) {
    Map<String, Value> fence =
        admin.callUntil(
            site,
            "site.fence",
            createFenceArguments(salvage),
            result ->
                getMember(result, "diverged_sites")
                    .asList()
                    .containsAll(getMember(result, "pending_sites").asList()));
    return getMember(fence, "diverged_sites").asList();
  }

  private Map<String, ?> createFenceArguments(Salvage salvage) {
    return Map.of(
        "cluster",
        cluster.getConfig().getFingerprint(),
        "actor",
        salvage.actor(),
        "vector",
        salvage.image().vector(),
        "format_version",
        5);
  }

  /** Fences the salvaged incarnation, and returns all fenced actors. */
  private List<Integer> waitForAgreement(int site, Salvage salvage) {
    Map<String, Value> fence =
        admin.callUntil(
            site,
            "site.fence",
            createFenceArguments(salvage),
            result -> getMember(result, "pending_sites").asList().isEmpty());
    return getMember(fence, "fenced_actors").asList().stream()
        .map(fenced -> (int) fenced.asLong())
        .toList();
  }

  private void restore(
      int site, Map<String, ?> vectors, BiFunction<Long, Integer, List<RowChunk>> chunks) {
    Map<String, Object> arguments = new HashMap<>(vectors);
    arguments.put("cluster", cluster.getConfig().getFingerprint());
    admin.callUntil(
        site,
        "backup.restore",
        arguments,
        restore ->
            !restore.containsKey("pending_sites")
                && (!restore.containsKey("id")
                    || trySendChunks(site, getMember(restore, "id").asLong(), chunks))
                && getMember(restore, "state").asString().equals("done"));
  }

  /** Returns false if {@code site} refuses a chunk. */
  boolean trySendChunks(
      int site, long restoreId, BiFunction<Long, Integer, List<RowChunk>> chunks) {
    for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
      for (RowChunk chunk : chunks.apply(restoreId, partition)) {
        if (!admin.tryWriteChunk(site, chunk)) {
          return false;
        }
      }
    }
    return true;
  }

  private static List<RowChunk> createChunks(RestoreChunks packer, Stream<Row> rows) {
    List<RowChunk> chunks =
        new ArrayList<>(rows.map(packer::add).filter(Objects::nonNull).toList());
    chunks.add(packer.finish());
    return chunks;
  }

  /** Returns null if a page cannot be read. */
  @Nullable Image tryRead(
      int site,
      String operation,
      Map<String, Value> source,
      IntFunction<Map<String, ?>> partitionArguments) {
    List<PartitionImage> partitions = new ArrayList<>();
    for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
      Map<String, Object> arguments = new HashMap<>(partitionArguments.apply(partition));
      arguments.put("partition", partition);
      arguments.put("keeps_missing_history", true);
      NavigableMap<RecordKey, CrdtRecord> records = new TreeMap<>();
      if (NO_SOURCE_NODE.equals(arguments.get("node"))) {
        partitions.add(new PartitionImage(VersionVector.EMPTY, records, List.of(), JobSet.EMPTY));
      }
      while (partitions.size() == partition) {
        BackupPage page = admin.tryReadPage(site, operation, arguments);
        if (page == null) {
          return null;
        }
        for (Row row : Row.decodeAll(page.rows())) {
          records.put(
              row.key(), CrdtRecord.EMPTY.join(VersionVector.EMPTY, row.diff(), page.sequences()));
        }
        RecordKey lastKey = page.lastKey();
        if (lastKey == null) {
          partitions.add(
              new PartitionImage(
                  page.sequences(), records, page.missingHistory(), page.missingJobs()));
        } else {
          arguments.put("after", AdminArguments.encode(lastKey::encode));
        }
      }
    }
    List<Integer> closedActors =
        source.getOrDefault("closed_actors", Value.from(List.of())).asList().stream()
            .map(actor -> (int) actor.asLong())
            .toList();
    return new Image(
        getMember(source, "vector").asString(),
        closedActors,
        source.getOrDefault("terms", Value.NULL),
        partitions);
  }
}
