package io.curie.shard.query;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.records.TermSavepoint;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.Scatter.Part;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of each partition of a {@link PageCursor#current} group when its first hit was read.
 *
 * @param savepoints in the order of the partitions
 * @param site the only site in which their positions have a meaning
 * @param digest differs if their positions name other changes, as after a rollback
 */
@Encoded
record GroupSavepoints(List<TermSavepoint> savepoints, int site, @Fixed long digest) {
  /** Asks the replicas for their current savepoints. */
  static final GroupSavepoints PENDING = new GroupSavepoints(List.of(), 0, 0);

  static GroupSavepoints fromParts(List<Part<ReplicaReply.Page>> parts, int site) {
    Map<Integer, TermSavepoint> savepointsByPartition = new TreeMap<>();
    for (Part<ReplicaReply.Page> part : parts) {
      Iterator<TermSavepoint> partSavepoints = part.reply().savepoints().iterator();
      part.partitions().stream()
          .forEach(id -> savepointsByPartition.put(id, partSavepoints.next()));
    }
    return new GroupSavepoints(
        List.copyOf(savepointsByPartition.values()), site, computeDigest(parts));
  }

  static long computeDigest(List<Part<ReplicaReply.Page>> parts) {
    return parts.stream().mapToLong(part -> part.reply().branchDigest()).sum();
  }

  boolean isPending() {
    return savepoints.isEmpty();
  }
}
