package io.curie.cli.backup;

import io.curie.protocol.Limits;
import io.curie.protocol.Partitioner;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Catalog;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The definitions in a backup or salvage. */
final class BackupCatalog {
  private BackupCatalog() {}

  /** Returns an empty catalog for a salvage that lacks the system partition. */
  static Catalog readCatalog(BackupDirectory directory, Manifest manifest) throws IOException {
    Map<String, Value> definitions = new HashMap<>();
    if (manifest.files().stream()
        .noneMatch(file -> file.partition() == Partitioner.SYSTEM_PARTITION)) {
      return new Catalog(Value.from(definitions));
    }
    try (var reader =
        PartitionReader.open(
            directory, directory.readChain(manifest), Partitioner.SYSTEM_PARTITION)) {
      for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
        if (next.key().getTable().equals(Limits.SYSTEM_TABLE) && next.record().isPresent()) {
          RecordBody body = RecordBody.fromBytes(next.record().render(null, List.of()));
          definitions.putAll(Catalog.listDefinitions(next.key().getKey(), body));
        }
      }
    }
    return new Catalog(Value.from(definitions));
  }
}
