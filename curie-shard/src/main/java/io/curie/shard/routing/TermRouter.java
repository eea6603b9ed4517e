package io.curie.shard.routing;

import io.curie.protocol.Response.Failure;
import io.curie.protocol.Where;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexPrefix;
import io.curie.shard.rpc.ReplicaReply.Route;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The gateway side of routing. It learns from the results which prefixes of which indexes are
 * selective, and asks a {@link TermDirectory} about those.
 */
public final class TermRouter {
  /** A prefix is routed while its score is positive. This bound lets it change quickly. */
  private static final int MAX_SCORE = 8;

  private static final int MAX_PREFIX_COUNT = 1024;
  private static final int MIN_SELECTIVE_MATCH_COUNT = 3;

  private final SiteClient siteClient;
  private final SequencedMap<IndexPrefix, Integer> scores =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** {@code selectivePrefixes} are routed until a result shows otherwise. */
  public TermRouter(SiteClient siteClient, List<IndexPrefix> selectivePrefixes) {
    this.siteClient = siteClient;
    selectivePrefixes.forEach(prefix -> scores.put(prefix, 1));
  }

  /** Returns whether most recent filters with the same fixed fields had few matches. */
  public boolean isSelective(IndexDefinition index, Where where) {
    return scores.getOrDefault(IndexPrefix.of(index, where), 0) > 0;
  }

  /** Records that {@code where} has {@code matchCount} matches. */
  public void recordResult(IndexDefinition index, Where where, long matchCount) {
    IndexPrefix prefix = IndexPrefix.of(index, where);
    // A range, list or filter may match little although the fixed fields match much.
    if (prefix.fieldCount() == 0
        || prefix.fieldCount() < where.conditions().size()
        || where.hasFilter()) {
      return;
    }
    int limit = Math.max(MIN_SELECTIVE_MATCH_COUNT, siteClient.selector().getCoverSize() / 3);
    int change = matchCount <= limit ? 1 : -1;
    scores.merge(prefix, change, (score, _) -> Math.clamp(score + change, -MAX_SCORE, MAX_SCORE));
    if (scores.size() > MAX_PREFIX_COUNT) {
      scores.pollFirstEntry();
    }
  }

  /** Finds the partitions that may match {@code where}, which {@link #isSelective}. */
  public void findRoute(
      IndexDefinition index,
      Where where,
      long catchUpEpoch,
      Consumer<Route> onSuccess,
      Consumer<? super Failure> onFailure) {
    IndexPrefix prefix = IndexPrefix.of(index, where);
    long hash = prefix.computeHash(where);
    Scatter.start(
        siteClient,
        TermFilter.getSlice(hash, siteClient.environment().cluster().partitionCount()),
        Route.class,
        new ReplicaRequest.FindRoute(prefix, hash, catchUpEpoch),
        onSuccess,
        onFailure);
  }
}
