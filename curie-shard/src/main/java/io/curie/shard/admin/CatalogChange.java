package io.curie.shard.admin;

import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/** A write of the system table's record {@code key}. A null {@code definition} deletes it. */
record CatalogChange(
    String key, @Nullable Value definition, Requirement require, byte @Nullable [] context) {
  CatalogChange(String key, @Nullable Value definition, Requirement require) {
    this(key, definition, require, null);
  }

  static CatalogChange put(String key, Value definition) {
    return new CatalogChange(key, definition, Requirement.NONE);
  }

  static CatalogChange delete(String key) {
    return new CatalogChange(key, null, Requirement.NONE);
  }

  CatalogChange withContext(byte[] readContext) {
    return new CatalogChange(key, definition, require, readContext);
  }

  Request.RecordWrite toRequest() {
    if (definition == null) {
      return new Request.DeleteRecord(Limits.SYSTEM_TABLE, key, context, null);
    }
    Update.Builder update = Update.builder().set(Catalog.DEFINITION_FIELD, definition);
    return new Request.UpdateRecord(
        Limits.SYSTEM_TABLE, key, update.require(require).context(context).build(), null);
  }
}
