package io.curie.multiraft;

import com.google.common.hash.Hashing;
import io.curie.multiraft.GroupMessage.NodeGeneration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The latest generations of each node that any shard of this index has accepted. Shards exchange
 * them ahead of their Raft messages, so two that work together accept the same process of a third
 * node, and that process learns of the other one.
 */
final class KnownGenerations {
  /** The newer of two processes must also learn that it does not descend from the older. */
  private static final int GENERATIONS_PER_NODE = 2;

  private final Map<Integer, NavigableSet<Long>> generationsByNode = new TreeMap<>();
  private long digest;

  void add(int node, long generation) {
    NavigableSet<Long> generations = generationsByNode.computeIfAbsent(node, _ -> new TreeSet<>());
    if (generations.add(generation)) {
      digest += computeHash(node, generation);
      if (generations.size() > GENERATIONS_PER_NODE) {
        digest -= computeHash(node, generations.removeFirst());
      }
    }
  }

  boolean isLatest(int node, long generation) {
    NavigableSet<Long> generations = generationsByNode.get(node);
    return generations != null && generations.getLast() == generation;
  }

  long getDigest() {
    return digest;
  }

  List<NodeGeneration> toList() {
    List<NodeGeneration> result = new ArrayList<>();
    generationsByNode.forEach(
        (node, generations) ->
            generations.forEach(generation -> result.add(new NodeGeneration(node, generation))));
    return result;
  }

  private static long computeHash(int node, long generation) {
    return Hashing.murmur3_128(node).hashLong(generation).asLong();
  }
}
