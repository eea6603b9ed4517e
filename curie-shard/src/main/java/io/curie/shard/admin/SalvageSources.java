package io.curie.shard.admin;

import io.curie.multiraft.StoppedReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the stopped replicas that a salvage reads. */
final class SalvageSources {
  private static final String SOURCE_NODES = "source_nodes";

  private record Source(int node, StoppedReplica replica) {}

  private final List<List<Source>> sourcesByPartition;

  SalvageSources(int partitionCount) {
    sourcesByPartition =
        Stream.<List<Source>>generate(ArrayList::new).limit(partitionCount).toList();
  }

  void addReplica(int node, StoppedReplica replica) {
    sourcesByPartition.get(replica.groupId()).add(new Source(node, replica));
  }

  /**
   * Returns, for each estimate to create, each partition's node with entries that no source has
   * passed, or -1. Those follow a gap, or are in a state with a bad block. There are several
   * because two such logs may have different further gaps. A partition's log that ends last comes
   * last.
   */
  List<List<Integer>> listDetachedNodes() {
    List<List<Integer>> nodesByPartition =
        sourcesByPartition.stream().map(SalvageSources::selectDetachedNodes).toList();
    return IntStream.range(0, nodesByPartition.stream().mapToInt(List::size).max().orElse(0))
        .mapToObj(
            index ->
                nodesByPartition.stream()
                    .map(nodes -> index < nodes.size() ? nodes.get(index) : -1)
                    .toList())
        .toList();
  }

  private static List<Source> selectReadable(List<Source> sources) {
    return sources.stream().filter(source -> !source.replica().hasBadBlock()).toList();
  }

  private static List<Integer> selectDetachedNodes(List<Source> sources) {
    return sources.stream()
        .filter(
            source ->
                selectReadable(sources).stream()
                    .allMatch(
                        other ->
                            source.replica().endsAfterStateOf(other.replica())
                                || source.replica().hasDivergedFrom(other.node(), other.replica())))
        .sorted(
            Comparator.comparing(Source::replica, StoppedReplica.BY_LOG_END)
                .thenComparingInt(Source::node))
        .map(Source::node)
        .toList();
  }

  /**
   * Returns one description for each salvage to create. There are several if nodes have diverged. A
   * partition's source node is -1 if no replica has a state.
   */
  List<Map<String, ?>> describeBranches() {
    List<List<Source>> chosen =
        sourcesByPartition.stream().map(sources -> chooseSources(selectReadable(sources))).toList();
    int branchCount = chosen.stream().mapToInt(List::size).reduce(1, Math::max);
    return IntStream.range(0, branchCount)
        .<Map<String, ?>>mapToObj(index -> describeBranch(chosen, index))
        .toList();
  }

  /** Returns the source nodes of each of {@link #describeBranches}. */
  List<List<Integer>> listSourceNodes() {
    return describeBranches().stream()
        .map(branch -> (List<?>) Objects.requireNonNull(branch.get(SOURCE_NODES)))
        .map(nodes -> nodes.stream().map(Integer.class::cast).toList())
        .toList();
  }

  private static Map<String, ?> describeBranch(List<List<Source>> chosen, int branchIndex) {
    List<Integer> nodeIds = new ArrayList<>();
    List<Long> committedSequences = new ArrayList<>();
    Set<Integer> damagedNodeIds = new TreeSet<>();
    for (List<Source> sources : chosen) {
      if (sources.isEmpty()) {
        nodeIds.add(-1);
        committedSequences.add(0L);
        continue;
      }
      Source source = sources.get(Math.min(branchIndex, sources.size() - 1));
      nodeIds.add(source.node());
      // Another branch is no proof that this one's last entries were never committed.
      committedSequences.add(
          sources.size() > 1 ? Long.MAX_VALUE : source.replica().committedSequence());
      if (source.replica().hasLostState()) {
        damagedNodeIds.add(source.node());
      }
    }
    return Map.of(
        SOURCE_NODES,
        nodeIds,
        "committed_sequences",
        committedSequences,
        "damaged_nodes",
        damagedNodeIds);
  }

  /**
   * Returns the most recent of each set of {@code sources} that have diverged from the same others.
   */
  private static List<Source> chooseSources(List<Source> sources) {
    Map<List<Integer>, Source> newestByDivergedNodes = new LinkedHashMap<>();
    for (Source source : sources) {
      newestByDivergedNodes.merge(
          sources.stream()
              .filter(other -> source.replica().hasDivergedFrom(other.node(), other.replica()))
              .map(Source::node)
              .toList(),
          source,
          BinaryOperator.maxBy(
              Comparator.comparing(Source::replica, StoppedReplica.BY_LOG_POSITION)));
    }
    return List.copyOf(newestByDivergedNodes.values());
  }
}
