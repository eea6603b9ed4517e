package io.curie.client;

import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertPage;
import io.curie.protocol.SnapshotRequest;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which site issued each recent cursor or snapshot, so that a planned move breaks no
 * paged call.
 */
final class CursorSites {
  private static final int MAX_CURSOR_COUNT = 16_384;

  /** By the cursor's hash. A collision sends a cursor to a site that refuses it. */
  private final Map<Integer, Integer> siteIndexes = new LinkedHashMap<>();

  /** Separate, so that no number of cursors displaces a snapshot. Each use renews an entry. */
  private final Map<Integer, Integer> siteIndexesBySnapshot =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  void recordResponse(int siteIndex, Response response) {
    byte[] cursor = findCursor(response);
    if (cursor != null) {
      Map<Integer, Integer> indexes =
          response instanceof Response.SnapshotInfo ? siteIndexesBySnapshot : siteIndexes;
      indexes.put(Arrays.hashCode(cursor), siteIndex);
      if (indexes.size() > MAX_CURSOR_COUNT) {
        indexes.remove(indexes.keySet().iterator().next());
      }
    }
  }

  /** Returns the site that issued the cursor of {@code request}, or else {@code defaultIndex}. */
  int findSite(Request request, int defaultIndex) {
    byte[] cursor =
        request instanceof SnapshotRequest.Read read
            ? read.snapshot()
            : findCursor(request.unwrap());
    boolean namesSnapshot =
        request instanceof SnapshotRequest.Read
            || request.unwrap() instanceof SnapshotRequest.Close;
    return cursor == null
        ? defaultIndex
        : (namesSnapshot ? siteIndexesBySnapshot : siteIndexes)
            .getOrDefault(Arrays.hashCode(cursor), defaultIndex);
  }

  private static byte @Nullable [] findCursor(Response response) {
    if (response instanceof Response.SnapshotInfo info) {
      return info.snapshot();
    }
    if (response instanceof Response.QueryPage page) {
      return page.cursor();
    }
    if (response instanceof HistoryPage page) {
      return page.cursor();
    }
    if (response instanceof RevertPage page) {
      return page.cursor();
    }
    return response instanceof Response.RecordPage page ? page.cursor() : null;
  }

  private static byte @Nullable [] findCursor(Request request) {
    if (request instanceof SnapshotRequest.Close close) {
      return close.snapshot();
    }
    if (request instanceof Request.Query query) {
      return query.cursor();
    }
    if (request instanceof Request.Scan scan) {
      return scan.cursor();
    }
    if (request instanceof ReadHistory read) {
      return read.cursor();
    }
    if (request instanceof RevertJob revert) {
      return revert.cursor();
    }
    return request instanceof Request.ListConflicts list ? list.cursor() : null;
  }
}
