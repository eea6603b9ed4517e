package io.curie.cli.backup;

import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import io.curie.records.KeyedRecord;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The definitions in a backup or salvage. */
final class BackupCatalog {
  private BackupCatalog() {}

  static Catalog readCatalog(BackupDirectory directory, Manifest manifest) throws IOException {
    Map<String, Value> definitions = new HashMap<>();
    try (var reader =
        PartitionReader.open(
            directory, directory.readChain(manifest), CatalogCache.SYSTEM_PARTITION)) {
      for (KeyedRecord next = reader.readRecord(); next != null; next = reader.readRecord()) {
        if (next.key().getTable().equals(Limits.SYSTEM_TABLE) && next.record().isPresent()) {
          RecordBody body = RecordBody.fromBytes(next.record().render(null, List.of()));
          definitions.putAll(Catalog.listDefinitions(next.key().getKey(), body));
        }
      }
    }
    return new Catalog(Value.from(definitions));
  }

  /**
   * Declares each table of a merged salvage that has records, but that the cluster has dropped and
   * forgotten. Only a declared table can be scanned, so an empty one is declared and dropped again.
   */
  static void declareForgottenTables(Catalog salvaged, ApiClient site) throws IOException {
    List<String> names = site.send(ApiRequest.listTables()).path("tables").findValuesAsText("name");
    for (Catalog.Table table : salvaged.getTables()) {
      if (names.contains(table.name())) {
        continue;
      }
      site.send(ApiRequest.createTable(table.name(), table.requiresContext()));
      for (IndexDefinition index : salvaged.listIndexes(table.name())) {
        List<String> fields = index.fields().stream().map(FieldPath::toString).toList();
        site.send(ApiRequest.createIndex(table.name(), index.name(), fields));
      }
      try {
        site.send(ApiRequest.administer(AdminOperation.TABLE_DROP, Map.of("table", table.name())));
      } catch (ApiException e) {
        if (!e.getCode().equals(ErrorCode.PRECONDITION_FAILED.getWireName())) {
          throw e;
        }
      }
    }
  }
}
