package io.curie.shard.catalog;

import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Value;
import io.curie.records.IndexDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of the table, index and credential definitions, which any thread may read.
 *
 * <p>Each definition is a record of the system table with one register, so of two concurrent
 * definitions all sites choose the same one, whole (see {@link #chooseDefinition}):
 *
 * <pre>
 * table/NAME        [requiresContext]
 * index/TABLE/NAME  [field, ...]
 * credential/NAME   [role, [table, ...], tokenHash]
 * </pre>
 */
public final class Catalog {
  /** A table's definition. */
  public record Table(String name, boolean requiresContext) {}

  public static final Catalog EMPTY = new Catalog(Value.from(Map.of()));

  public static final String DEFINITION_FIELD = "definition";

  private final long digest;
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final Map<String, Map<String, IndexDefinition>> indexesByTable = new HashMap<>();
  private final List<IndexDefinition> indexes = new ArrayList<>();
  private final Map<String, Credential> credentialsByTokenHash = new LinkedHashMap<>();

  /** Parses {@code definitions}, an object that maps each record's key to its register's value. */
  public Catalog(Value definitions) {
    digest = computeDigest(definitions);
    definitions.asMap().forEach((key, value) -> addDefinition(key.split("/", -1), value.asList()));
  }

  /**
   * Returns the definition in the record {@code key}. It is the displayed one, except that a table
   * requires contexts if any of its concurrent declarations does.
   */
  public static @Nullable Value chooseDefinition(String key, RecordBody body) {
    if (key.startsWith(getTableKey(""))) {
      for (var candidate :
          body.conflicts().getOrDefault(FieldPath.of(DEFINITION_FIELD), List.of())) {
        if (candidate.value().asList().getFirst().asBoolean()) {
          return candidate.value();
        }
      }
    }
    return body.fields().get(DEFINITION_FIELD);
  }

  private void addDefinition(String[] key, List<Value> items) {
    switch (key[0]) {
      case "table" -> tables.put(key[1], new Table(key[1], items.getFirst().asBoolean()));
      case "index" -> {
        var index = new IndexDefinition(key[1], key[2], FieldPath.parseAll(toStrings(items)));
        indexes.add(index);
        indexesByTable.computeIfAbsent(key[1], _ -> new HashMap<>()).put(key[2], index);
      }
      case "credential" -> {
        Role role = Role.fromWireName(items.get(0).asString());
        String tokenHash = items.get(2).asString();
        credentialsByTokenHash.put(
            tokenHash, new Credential(key[1], role, toStrings(items.get(1).asList()), tokenHash));
      }
      default -> {} // Written by a newer version during a rolling upgrade.
    }
  }

  public @Nullable Table findTable(String name) {
    return tables.get(name);
  }

  public @Nullable IndexDefinition findIndex(String table, String name) {
    Map<String, IndexDefinition> indexesByName = indexesByTable.get(table);
    return indexesByName == null ? null : indexesByName.get(name);
  }

  /** Returns the credential of the bearer {@code token}, which this method hashes. */
  public @Nullable Credential findCredential(String token) {
    return credentialsByTokenHash.get(Credential.hashToken(token));
  }

  /** Returns the tables in name order. */
  public List<Table> getTables() {
    return List.copyOf(tables.values());
  }

  public List<IndexDefinition> getIndexes() {
    return Collections.unmodifiableList(indexes);
  }

  /** Returns the credentials in name order. */
  public List<Credential> getCredentials() {
    return List.copyOf(credentialsByTokenHash.values());
  }

  public long getDigest() {
    return digest;
  }

  public static long computeDigest(Value definitions) {
    return new ByteReader(Hashing.sha256().hashBytes(definitions.toBytes()).asBytes()).readLong();
  }

  public static String getTableKey(String name) {
    return "table/" + name;
  }

  public static String getIndexKey(String table, String name) {
    return "index/" + table + "/" + name;
  }

  public static String getCredentialKey(String name) {
    return "credential/" + name;
  }

  public static Value toDefinition(Table table) {
    return Value.from(List.of(table.requiresContext()));
  }

  public static Value toDefinition(List<FieldPath> fields) {
    return Value.from(fields.stream().map(FieldPath::toString).toList());
  }

  public static Value toDefinition(Credential credential) {
    return Value.from(
        List.of(credential.role().getWireName(), credential.tables(), credential.tokenHash()));
  }

  public static List<String> toStrings(List<Value> values) {
    return values.stream().map(Value::asString).toList();
  }
}
