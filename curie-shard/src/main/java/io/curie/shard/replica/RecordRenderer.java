package io.curie.shard.replica;

import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Projection;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.RecordData;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns stored records into what clients receive. */
public record RecordRenderer(
    List<String> siteNames, ContextAuthenticator contextAuthenticator, Tokens tokens) {

  /**
   * Returns {@code record}, or its {@code projection} unless that is null; null if it is absent.
   */
  public @Nullable RecordData render(
      Partition partition, RecordKey key, CrdtRecord record, @Nullable Projection projection) {
    if (!record.isPresent()) {
      return null;
    }
    ReadContext context = record.getContext(partition.getSequences(), projection);
    return new RecordData(
        key.getKey(),
        record.render(projection, siteNames),
        contextAuthenticator.sign(key, context.withBranches(partition::findBranchId)),
        signVersion(partition));
  }

  /** Returns the version of the present state of {@code partition}. */
  byte[] signVersion(Partition partition) {
    return tokens.signVersion(
        new Version(partition.getVersion(), partition.getId(), partition.findLocalTip()));
  }
}
