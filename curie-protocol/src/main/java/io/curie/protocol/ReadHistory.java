package io.curie.protocol;

import org.jspecify.annotations.Nullable;

/** Returns a {@link HistoryPage} of the writes to a record, the newest first. */
@Encoded.Tag(121)
public record ReadHistory(String table, String key, int limit, byte @Nullable [] cursor)
    implements Request.TableRequest {
  public ReadHistory(String table, String key, int limit, byte @Nullable [] cursor) {
    Limits.checkRecordAddress(table, key);
    Limits.checkPageSize(limit);
    this.table = table;
    this.key = key;
    this.limit = limit;
    this.cursor = cursor;
  }
}
