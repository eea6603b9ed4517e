package io.curie.shard.replica;

import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.partition.Partition;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns stored records into what clients receive. */
public record RecordRenderer(
    List<String> siteNames, ContextAuthenticator contextAuthenticator, Tokens tokens) {
  /** Returns {@code fields} of {@code record}, or all if none is named; null if it is absent. */
  public @Nullable RecordData render(
      Partition partition, RecordKey key, CrdtRecord record, @Nullable List<FieldPath> fields) {
    if (!record.isPresent()) {
      return null;
    }
    List<FieldPath> projection = fields == null || fields.isEmpty() ? null : fields;
    return new RecordData(
        key.getKey(),
        record.render(projection, siteNames),
        contextAuthenticator.sign(key, record.getContext(partition.getSequences(), projection)),
        tokens.signVersion(partition.getVersion()));
  }
}
