package io.curie.shard.replica;

import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.Value;
import io.curie.records.StoredTables;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.SystemTableReader;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.catalog.cache.IndexBuilder;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the system table to other shards' caches, and refreshes this shard's on demand. */
public final class CatalogExecutor {
  private static final int MAX_CHECKED_CHANGE_COUNT = 1024;
  private static final Duration BUILD_TIMEOUT = Duration.ofMillis(500);

  private record Snapshot(Partition source, Value definitions, long digest) {}

  private final ReadBatcher readBatcher;
  private final Store store;
  private final List<String> siteNames;
  private final CatalogCache catalogs;
  private final IndexBuilder indexBuilder;
  private @Nullable Snapshot snapshot;

  /** The position in the change feed up to which {@link #snapshot} is current. */
  private long checkedPosition;

  public CatalogExecutor(
      ReadBatcher readBatcher,
      Store store,
      List<String> siteNames,
      CatalogCache catalogs,
      IndexBuilder indexBuilder) {
    this.readBatcher = readBatcher;
    this.store = store;
    this.siteNames = siteNames;
    this.catalogs = catalogs;
    this.indexBuilder = indexBuilder;
  }

  public void readCatalog(ReplicaRequest.ReadCatalog request, Consumer<ReplicaReply> callback) {
    readBatcher.await(
        getSystemPartitions(),
        Partition.CURRENT_RECORDS,
        callback,
        replicas -> {
          Snapshot current = getSnapshot(replicas.get(Partitioner.SYSTEM_PARTITION));
          catalogs.getLeases().recordLease(request.leaseNode());
          boolean isKnown = current.digest() == request.knownDigest();
          callback.accept(
              new ReplicaReply.Definitions(
                  checkedPosition, isKnown ? null : current.definitions(), /* catalogEpoch= */ 0));
        });
  }

  public void readTable(ReplicaRequest.ReadTable request, Consumer<ReplicaReply> callback) {
    readBatcher.await(
        getSystemPartitions(),
        Partition.CURRENT_RECORDS,
        callback,
        replicas -> {
          Partition replica = replicas.get(Partitioner.SYSTEM_PARTITION);
          Value definitions =
              createReader(replica).readTableDefinitions(request.table(), replica::getRecord);
          callback.accept(
              new ReplicaReply.Definitions(/* version= */ 0, definitions, /* catalogEpoch= */ 0));
        });
  }

  static BitSet getSystemPartitions() {
    var partitions = new BitSet();
    partitions.set(Partitioner.SYSTEM_PARTITION);
    return partitions;
  }

  public void listStoredTables(
      ReplicaRequest.ListStoredTables request, Consumer<ReplicaReply> callback) {
    readBatcher.read(
        request.partitions(),
        callback,
        _ ->
            new ReplicaReply.Tables(
                request.partitions().stream()
                    .mapToObj(StoreKeys::getPartitionPrefix)
                    .flatMap(prefix -> StoredTables.listTables(store, prefix).stream())
                    .distinct()
                    .toList()));
  }

  /** Every shard of the site polls, so the table is read again only after it has changed. */
  private Snapshot getSnapshot(Partition replica) {
    Snapshot current = snapshot;
    if (current == null || !isUnchanged(current, replica)) {
      Value definitions = createReader(replica).readSharedDefinitions();
      current = new Snapshot(replica, definitions, Catalog.computeDigest(definitions));
    }
    snapshot = current;
    checkedPosition = replica.getChangePosition();
    return current;
  }

  private boolean isUnchanged(Snapshot cached, Partition replica) {
    if (!cached.source().equals(replica)) {
      return false;
    }
    List<RecordKey> changes = replica.readChanges(checkedPosition, MAX_CHECKED_CHANGE_COUNT);
    return changes != null
        && checkedPosition + changes.size() == replica.getChangePosition()
        && changes.stream().noneMatch(key -> key.getTable().equals(Limits.SYSTEM_TABLE));
  }

  private SystemTableReader createReader(Partition replica) {
    return new SystemTableReader(
        (after, limit) -> replica.scanRecords(Limits.SYSTEM_TABLE, after, limit), siteNames);
  }

  public ReplicaReply readCopy(ReplicaRequest.ReadCatalogCopy request) {
    return catalogs.readCopy(request);
  }

  public void storeCopy(ReplicaRequest.StoreCatalogCopy request, Consumer<ReplicaReply> callback) {
    catalogs.storeCopy(request.copy(), () -> callback.accept(new ReplicaReply.Confirmed()));
  }

  public void syncCatalog(ReplicaRequest.SyncCatalog request, Consumer<ReplicaReply> callback) {
    Runnable reply =
        () ->
            callback.accept(
                new ReplicaReply.CatalogSynced(
                    indexBuilder.listBuildingIndexes(),
                    indexBuilder.getReplacedIndexes().listUnusedSuccessors(),
                    catalogs.getLeases().listNodes()));
    catalogs.refresh(
        isCurrent -> {
          if (!isCurrent) {
            callback.accept(new ReplicaReply.Unknown());
          } else if (request.awaitsBuild()) {
            indexBuilder.awaitBuild(BUILD_TIMEOUT, reply);
          } else {
            reply.run();
          }
        });
  }
}
