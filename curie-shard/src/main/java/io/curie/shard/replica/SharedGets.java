package io.curie.shard.replica;

import io.curie.runtime.Scheduler;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest.GetRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets the equal gets of one iteration share one read barrier and one rendering. The shared read
 * starts after all of them have arrived, so it is linearizable for each. A get never joins a read
 * that has started, whose barrier may precede a write that was acknowledged before the get.
 */
final class SharedGets {
  interface Reader {
    void readRecord(GetRecord request, RecordRenderer renderer, Consumer<ReplicaReply> callback);
  }

  private static final int RECENT_KEY_COUNT = 256;

  private final Scheduler scheduler;
  private final Reader reader;
  private final Map<GetRecord, List<Consumer<ReplicaReply>>> callbacksByRequest = new HashMap<>();

  /** Direct-mapped. Only a key that is found here pays for {@link #callbacksByRequest}. */
  private final int[] recentKeyHashes = new int[RECENT_KEY_COUNT];

  SharedGets(Scheduler scheduler, Reader reader) {
    this.scheduler = scheduler;
    this.reader = reader;
  }

  void readRecord(GetRecord request, RecordRenderer renderer, Consumer<ReplicaReply> callback) {
    // The reply to a restricted token depends on its restriction, which is not in the request.
    if (renderer.access() != null || !recordKey(request.key().key().hashCode())) {
      reader.readRecord(request, renderer, callback);
      return;
    }
    List<Consumer<ReplicaReply>> callbacks =
        callbacksByRequest.computeIfAbsent(request, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      scheduler.defer(
          () -> {
            callbacksByRequest.remove(request);
            reader.readRecord(
                request, renderer, reply -> callbacks.forEach(each -> each.accept(reply)));
          });
    }
  }

  /** Returns whether the key of {@code hash} was probably read recently. */
  private boolean recordKey(int hash) {
    int index = (hash ^ hash >>> 16) & (RECENT_KEY_COUNT - 1);
    boolean isRecent = recentKeyHashes[index] == hash;
    recentKeyHashes[index] = hash;
    return isRecent;
  }
}
