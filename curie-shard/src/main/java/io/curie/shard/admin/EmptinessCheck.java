package io.curie.shard.admin;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import io.curie.shard.query.QueryService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a table has no record. If its first page has only tombstones, it scans the
 * table in concurrent segments. For one use.
 */
final class EmptinessCheck {
  private static final int MAX_SEGMENT_COUNT = 32;

  private final QueryService queries;
  private final String table;
  private final int segmentCount;
  private final Consumer<Response> onFailure;
  private final Consumer<Boolean> onSuccess;

  /** Is 0 once a callback has run. */
  private int pendingCount = 1;

  EmptinessCheck(
      QueryService queries,
      String table,
      int partitionCount,
      Consumer<Response> onFailure,
      Consumer<Boolean> onSuccess) {
    this.queries = queries;
    this.table = table;
    this.onFailure = onFailure;
    this.onSuccess = onSuccess;
    segmentCount = Math.min(partitionCount, MAX_SEGMENT_COUNT);
  }

  void startScan() {
    readPage(ScanSegment.WHOLE_TABLE, null, _ -> scanAllSegments());
  }

  private void scanAllSegments() {
    pendingCount = segmentCount;
    for (int index = 0; index < segmentCount; index++) {
      scanSegment(new ScanSegment(index, segmentCount), null);
    }
  }

  private void scanSegment(ScanSegment segment, byte @Nullable [] cursor) {
    readPage(segment, cursor, nextCursor -> scanSegment(segment, nextCursor));
  }

  /** Calls {@code onCursor} if the page is empty, but not the last. */
  private void readPage(ScanSegment segment, byte @Nullable [] cursor, Consumer<byte[]> onCursor) {
    queries.scan(
        new Request.Scan(table, 1, cursor, null, segment),
        response -> {
          if (pendingCount == 0) {
            return;
          }
          if (!(response instanceof Response.RecordPage page)) {
            pendingCount = 0;
            onFailure.accept(response);
          } else if (!page.records().isEmpty()) {
            pendingCount = 0;
            onSuccess.accept(false);
          } else if (page.cursor() != null) {
            onCursor.accept(page.cursor());
          } else if (--pendingCount == 0) {
            onSuccess.accept(true);
          }
        });
  }
}
