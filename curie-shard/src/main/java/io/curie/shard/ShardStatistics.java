package io.curie.shard;

import io.curie.runtime.work.WorkClass;
import io.curie.shard.bundle.QueryBundler;
import io.curie.storage.ValueCache;
import java.util.Map;

/**
 * A sample of a shard's load. Totals count from the start of the process.
 *
 * @param backgroundShare the fraction of the time that background work may take
 * @param divergedPeerCount the nodes of the site whose logs may contradict this shard's
 * @param conflictCount the records with conflicts in the partitions that the shard leads
 */
public record ShardStatistics(
    Map<WorkClass, Long> workNanos,
    double backgroundShare,
    long applyBacklogEntryCount,
    long loggedEntryCount,
    long lostLeadershipCount,
    int divergedPeerCount,
    long conflictCount,
    int purgingPartitionCount,
    ValueCache.Statistics recordCache,
    QueryBundler.Statistics bundles) {}
