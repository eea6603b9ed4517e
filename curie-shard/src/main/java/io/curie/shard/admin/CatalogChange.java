package io.curie.shard.admin;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write of the system table's record {@code key}. A null {@code definition} deletes it.
 *
 * @param isOptional whether the following changes apply although {@code require} is false
 */
record CatalogChange(
    String key,
    String field,
    @Nullable Value definition,
    Requirement require,
    boolean isOptional,
    byte @Nullable [] context) {
  CatalogChange(String key, @Nullable Value definition, Requirement require) {
    this(key, Catalog.DEFINITION_FIELD, definition, require, false, null);
  }

  static CatalogChange putIf(Requirement require, String key, Value definition) {
    return new CatalogChange(key, Catalog.DEFINITION_FIELD, definition, require, true, null);
  }

  /** See {@link Catalog#FALLBACK_FIELD}. */
  static CatalogChange putFallback(String key, Value definition) {
    return putFallback(Requirement.EXISTS, key, definition);
  }

  static CatalogChange putFallback(Requirement require, String key, Value definition) {
    return new CatalogChange(key, Catalog.FALLBACK_FIELD, definition, require, true, null);
  }

  static CatalogChange put(String key, Value definition) {
    return new CatalogChange(key, definition, Requirement.NONE);
  }

  /** Returns the changes of the options in {@code request} that differ from {@code existing}. */
  static List<CatalogChange> listOptionChanges(
      Request.PutTable request, Catalog.@Nullable Table existing) {
    List<CatalogChange> changes = new ArrayList<>();
    Map<FieldPath, FieldType> types = request.fieldTypes();
    if (types != null && (existing == null || !existing.fieldTypes().equals(types))) {
      changes.add(put(Catalog.getTypesKey(request.table()), Catalog.toDefinition(types)));
    }
    Integer days = request.historyDays();
    if (days != null && (existing == null || existing.historyDays() != days)) {
      if (existing != null && existing.historyDays() > 0) {
        int maxDays = Math.max(existing.historyDays(), days);
        changes.add(put(Catalog.getRetentionKey(existing, maxDays), Value.from(List.of())));
      }
      changes.add(put(Catalog.getHistoryKey(request.table()), Value.from(List.of(days))));
    }
    return changes;
  }

  static CatalogChange delete(String key) {
    return new CatalogChange(key, null, Requirement.NONE);
  }

  CatalogChange withContext(byte @Nullable [] readContext) {
    return new CatalogChange(key, field, definition, require, isOptional, readContext);
  }

  Request.RecordWrite toRequest() {
    if (definition == null) {
      return new Request.DeleteRecord(Limits.SYSTEM_TABLE, key, context, null);
    }
    FieldEdit edit = new FieldEdit.Put(FieldPath.of(field), TypedValue.plain(definition), false);
    var update = new Update(List.of(edit), /* keep= */ false, context, require);
    return new Request.UpdateRecord(Limits.SYSTEM_TABLE, key, update, null);
  }
}
