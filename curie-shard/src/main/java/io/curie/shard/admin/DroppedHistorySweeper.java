package io.curie.shard.admin;

import io.curie.control.api.SiteDirectory;
import io.curie.crdt.VersionVector;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.records.HistoryRows;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.FormerWrites;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Makes the site's partitions remove the history of each table's {@link FormerWrites}. Every site
 * does so by itself, once all have format version 6, so that their histories stay equal.
 */
public final class DroppedHistorySweeper {
  /** A pull or a restore can add such rows without changing the catalog. */
  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(10);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final SiteClient siteClient;
  private final Environment environment;
  private final SiteDirectory directory;
  private final CatalogService catalogService;
  private boolean isSweeping;
  private long sweptDigest;
  private long nextSweepNanos = Long.MIN_VALUE;

  public DroppedHistorySweeper(
      SiteClient siteClient, SiteDirectory directory, CatalogService catalogService) {
    this.siteClient = siteClient;
    this.directory = directory;
    this.catalogService = catalogService;
    environment = siteClient.environment();
  }

  /** Starts a sweep if one is due, and this node leads the system partition. */
  public void sweepIfDue(Catalog catalog) {
    if (!isSweeping
        && (catalog.getDigest() != sweptDigest || siteClient.hasPassed(nextSweepNanos))
        && catalog.mayHaveFormerWrites()
        && environment.isClusterAtLeast(FormatVersion.V6)
        && directory.getLeaderNode(Partitioner.SYSTEM_PARTITION) == environment.address().node()) {
      isSweeping = true;
      sweepTables(
          _ -> isSweeping = false,
          pendingTables -> {
            isSweeping = false;
            if (pendingTables.isEmpty()) {
              sweptDigest = catalog.getDigest();
              nextSweepNanos = siteClient.getDeadlineNanos(SWEEP_PERIOD);
            }
          });
    }
  }

  /** Serves {@code table.purge_history}, whose result lists the tables that have such rows left. */
  public void purgeHistory(Consumer<Response> callback) {
    Consumer<List<String>> responder =
        tables -> callback.accept(new Response.Admin(Value.from(Map.of("pending_tables", tables))));
    if (environment.isClusterAtLeast(FormatVersion.V6)) {
      sweepTables(callback, responder);
    } else {
      responder.accept(List.of());
    }
  }

  private void sweepTables(Consumer<Response> onFailure, Consumer<List<String>> onSuccess) {
    catalogService.withCurrentCatalog(
        onFailure,
        catalog -> {
          if (!catalog.mayHaveFormerWrites()) {
            onSuccess.accept(List.of());
            return;
          }
          Scatter.start(
              siteClient,
              /* reservation= */ null,
              siteClient.getAllPartitions(),
              ReplicaReply.Tables.class,
              ReplicaRequest.ListStoredTables::new,
              parts -> {
                Iterator<String> tables =
                    parts.stream()
                        .flatMap(part -> part.reply().names().stream())
                        .map(HistoryRows::findRecordTable)
                        .filter(Objects::nonNull)
                        .distinct()
                        .sorted()
                        .iterator();
                new Sweep(catalog, tables, onFailure, onSuccess).sweepNextTable();
              },
              onFailure);
        });
  }

  /** One pass over the {@code tables} that have history rows. */
  private final class Sweep {
    private final Catalog catalog;
    private final Iterator<String> tables;
    private final Consumer<Response> onFailure;
    private final Consumer<List<String>> onSuccess;
    private final List<String> pendingTables = new ArrayList<>();

    Sweep(
        Catalog catalog,
        Iterator<String> tables,
        Consumer<Response> onFailure,
        Consumer<List<String>> onSuccess) {
      this.catalog = catalog;
      this.tables = tables;
      this.onFailure = onFailure;
      this.onSuccess = onSuccess;
    }

    void sweepNextTable() {
      if (!tables.hasNext()) {
        onSuccess.accept(pendingTables);
        return;
      }
      String table = tables.next();
      if (catalog.findTable(table) != null) {
        pollRemoval(table, catalog.getFormerWrites(table));
      } else {
        TableDropService.readTable(
            siteClient, table, onFailure, own -> pollRemoval(table, own.getFormerWrites(table)));
      }
    }

    private void pollRemoval(String table, FormerWrites writes) {
      if (writes.sequencesByPartition().isEmpty()) {
        environment.scheduler().defer(this::sweepNextTable);
        return;
      }
      siteClient.broadcast(
          shard -> new ReplicaRequest.RemoveDroppedHistory(table, selectSequences(writes, shard)),
          CALL_TIMEOUT,
          replies -> {
            var finished = new BitSet();
            for (ReplicaReply reply : replies.values()) {
              if (reply instanceof ReplicaReply.HistoryRemoved(BitSet partitions)) {
                finished.or(partitions);
              }
            }
            if (finished.cardinality() < environment.cluster().partitionCount()) {
              pendingTables.add(table);
            }
            sweepNextTable();
          });
    }

    private Map<Integer, VersionVector> selectSequences(FormerWrites writes, Address shard) {
      Map<Integer, VersionVector> sequences = new TreeMap<>();
      for (int partition = 0; partition < environment.cluster().partitionCount(); partition++) {
        if (environment.cluster().getShardIndex(partition) == shard.shard()
            && directory.getLayout().hasReplica(partition, shard.node())) {
          sequences.put(partition, writes.getSequences(partition));
        }
      }
      return sequences;
    }
  }
}
