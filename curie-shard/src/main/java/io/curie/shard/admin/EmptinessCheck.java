package io.curie.shard.admin;

import io.curie.protocol.Response;
import io.curie.shard.rpc.ReplicaReply.RecordSearch;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.BitSet;
import java.util.function.Consumer;

/** Finds out whether a table has no record, on all shards concurrently. For one use. */
final class EmptinessCheck {
  private final SiteClient siteClient;
  private final String table;
  private final Consumer<Response> onFailure;
  private final Consumer<Boolean> onSuccess;
  private int pendingCount;
  private boolean hasEnded;

  EmptinessCheck(
      SiteClient siteClient,
      String table,
      Consumer<Response> onFailure,
      Consumer<Boolean> onSuccess) {
    this.siteClient =
        siteClient.withCancellation(() -> hasEnded || siteClient.isCancelled().getAsBoolean());
    this.table = table;
    this.onFailure = onFailure;
    this.onSuccess = onSuccess;
  }

  void startScan() {
    searchPartitions(siteClient.getAllPartitions());
  }

  private void searchPartitions(BitSet partitions) {
    pendingCount++;
    Scatter.consume(
        siteClient,
        partitions,
        RecordSearch.class,
        subset -> new ReplicaRequest.FindRecord(subset, table),
        part -> {
          continueSearch(part.reply());
          return null;
        },
        () -> {
          if (--pendingCount == 0) {
            finish(() -> onSuccess.accept(true));
          }
        },
        failure -> finish(() -> onFailure.accept(failure)));
  }

  private void continueSearch(RecordSearch search) {
    if (search.hasRecord()) {
      finish(() -> onSuccess.accept(false));
    } else if (!search.remainingPartitions().isEmpty()) {
      searchPartitions(search.remainingPartitions());
    }
  }

  private void finish(Runnable callback) {
    if (!hasEnded) {
      hasEnded = true;
      callback.run();
    }
  }
}
