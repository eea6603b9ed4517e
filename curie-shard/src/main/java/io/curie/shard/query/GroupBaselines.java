package io.curie.shard.query;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.records.TermBaseline;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.Scatter.Part;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of each partition of a {@link PageCursor#current} group when its first hit was read.
 *
 * @param baselines in the order of the partitions
 * @param site the only site in which their positions have a meaning
 * @param digest differs if their positions name other changes, as after a rollback
 */
@Encoded
record GroupBaselines(List<TermBaseline> baselines, int site, @Fixed long digest) {
  /** Asks the replicas for their current baselines. */
  static final GroupBaselines PENDING = new GroupBaselines(List.of(), 0, 0);

  static GroupBaselines fromParts(List<Part<ReplicaReply.Page>> parts, int site) {
    Map<Integer, TermBaseline> baselinesByPartition = new TreeMap<>();
    for (Part<ReplicaReply.Page> part : parts) {
      Iterator<TermBaseline> partBaselines = part.reply().baselines().iterator();
      part.partitions().stream().forEach(id -> baselinesByPartition.put(id, partBaselines.next()));
    }
    return new GroupBaselines(
        List.copyOf(baselinesByPartition.values()), site, computeDigest(parts));
  }

  static long computeDigest(List<Part<ReplicaReply.Page>> parts) {
    return parts.stream().mapToLong(part -> part.reply().branchDigest()).sum();
  }

  boolean isPending() {
    return baselines.isEmpty();
  }

  /** Returns the baselines of {@code subset} of {@code group}, or none while they are pending. */
  List<TermBaseline> selectBaselines(BitSet group, BitSet subset) {
    List<TermBaseline> selected = new ArrayList<>();
    int partition = -1;
    for (TermBaseline baseline : baselines) {
      partition = group.nextSetBit(partition + 1);
      if (subset.get(partition)) {
        selected.add(baseline);
      }
    }
    return selected;
  }
}
