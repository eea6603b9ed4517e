package io.curie.partition.leader;

import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.partition.catchup.HistoryWindows;
import io.curie.partition.stream.AdmissionBudget;
import io.curie.partition.stream.LargeMessageLimit;
import io.curie.partition.stream.StatusPacer;
import io.curie.partition.stream.StreamOutbox;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkScheduler;

/** What the partition leaders of a shard share. */
public record LeaderServices(
    Environment environment,
    RecordStore records,
    EpochService epochs,
    SiteDirectory directory,
    WorkScheduler work,
    LargeMessageLimit largeMessages,
    StatusPacer statusPacer,
    StreamOutbox outbox,
    AdmissionBudget admissionBudget,
    HistoryWindows historyWindows) {}
