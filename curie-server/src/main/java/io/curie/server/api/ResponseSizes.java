package io.curie.server.api;

import io.curie.protocol.HistoryPage;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a response occupies, without encoding it. */
final class ResponseSizes {
  private static final int ITEM_BYTES = 128;
  private static final int HISTORY_ENTRY_BYTES = 4096;

  private ResponseSizes() {}

  static long estimateBytes(Response response) {
    return switch (response) {
      case Response.Found found -> estimateBytes(found.record());
      case Response.Records found -> sumBytes(found.records());
      case Response.RecordPage page -> sumBytes(page.records());
      case Response.QueryPage page ->
          (long) ITEM_BYTES * page.keys().size() + sumBytes(page.records());
      case Response.ChangePage page ->
          page.changes().stream().mapToLong(change -> estimateBytes(change.record())).sum();
      case Response.KeyPage page -> (long) ITEM_BYTES * page.keys().size();
      case Response.Counts counts -> (long) ITEM_BYTES * counts.groups().size();
      case HistoryPage page -> (long) HISTORY_ENTRY_BYTES * page.entries().size();
      default -> ITEM_BYTES;
    };
  }

  private static long estimateBytes(@Nullable RecordData record) {
    return ITEM_BYTES + (record == null ? 0L : record.body().length + record.context().length);
  }

  private static long sumBytes(@Nullable List<? extends @Nullable RecordData> records) {
    long byteCount = 0;
    if (records != null) {
      for (RecordData record : records) {
        byteCount += estimateBytes(record);
      }
    }
    return byteCount;
  }
}
