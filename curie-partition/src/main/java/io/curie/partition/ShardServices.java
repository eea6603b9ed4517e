package io.curie.partition;

import io.curie.control.api.EpochService;
import io.curie.control.api.SiteDirectory;
import io.curie.partition.catchup.RowWindows;
import io.curie.records.RecordStore;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;

/** What all partition replicas of a shard share. */
public record ShardServices(
    Environment environment,
    Store store,
    RecordStore records,
    EpochService epochs,
    SiteDirectory directory,
    WorkScheduler work,
    ScrubFindings scrubFindings,
    PurgeQueue purges,
    RowWindows rowWindows) {}
