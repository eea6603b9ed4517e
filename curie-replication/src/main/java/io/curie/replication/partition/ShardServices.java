package io.curie.replication.partition;

import io.curie.replication.catchup.BackgroundQueue;
import io.curie.replication.control.EpochService;
import io.curie.replication.control.SiteDirectory;
import io.curie.replication.runtime.Environment;
import io.curie.storage.Store;
import io.curie.storage.records.RecordStore;

/** What all partition replicas of a shard share. */
public record ShardServices(
    Environment environment,
    Store store,
    RecordStore records,
    EpochService epochs,
    SiteDirectory directory,
    BackgroundQueue background,
    ScrubFindings scrubFindings,
    PurgeQueue purges) {}
