package io.curie.partition;

import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.partition.catchup.RowWindows;
import io.curie.partition.leader.LeaderServices;
import io.curie.partition.purge.PurgeQueue;
import io.curie.partition.scrub.ScrubFindings;
import io.curie.partition.snapshot.ShardSnapshots;
import io.curie.partition.stream.AdmissionBudget;
import io.curie.partition.stream.LargeMessageLimit;
import io.curie.partition.stream.StatusPacer;
import io.curie.partition.stream.StreamOutbox;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkScheduler;

/** What all partition replicas of a shard share. */
public record ShardServices(
    Environment environment,
    RecordStore records,
    EpochService epochs,
    SiteDirectory directory,
    WorkScheduler work,
    ScrubFindings scrubFindings,
    PurgeQueue purges,
    ShardSnapshots snapshots,
    RowWindows rowWindows,
    LargeMessageLimit largeMessages,
    StatusPacer statusPacer,
    StreamOutbox outbox,
    AdmissionBudget admissionBudget,
    AppliedEpoch appliedEpoch) {
  LeaderServices toLeaderServices() {
    return new LeaderServices(
        environment,
        records,
        epochs,
        directory,
        work,
        largeMessages,
        statusPacer,
        outbox,
        admissionBudget,
        rowWindows.getHistoryWindows());
  }
}
