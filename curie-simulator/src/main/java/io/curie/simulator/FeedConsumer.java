package io.curie.simulator;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows one site's change feed, and keeps the copy of the table that it describes. */
final class FeedConsumer {
  private static final int PAGE_SIZE = 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

  private final EventQueue events;
  private final History history;
  private final SiteClient client;
  private final Map<String, RecordBody> records = new TreeMap<>();
  private byte @Nullable [] cursor;

  FeedConsumer(EventQueue events, History history, SiteClient client) {
    this.events = events;
    this.history = history;
    this.client = client;
    requestPage();
  }

  Map<String, RecordBody> getRecords() {
    return records;
  }

  private void requestPage() {
    History.Read read = history.startRead(client.getSite(), null);
    client.submit(
        new Request.ReadChanges(Schema.TABLE, PAGE_SIZE, cursor, 0),
        response -> {
          boolean hasMore = false;
          if (response instanceof Response.ChangePage page) {
            page.changes().forEach(change -> applyChange(read, change));
            cursor = page.cursor();
            hasMore = !page.changes().isEmpty();
          } else if (response instanceof Response.Failure failure
              && failure.code() == ErrorCode.CURSOR_EXPIRED) {
            cursor = null;
            records.clear();
          }
          events.schedule(hasMore ? POLL_INTERVAL.dividedBy(4) : POLL_INTERVAL, this::requestPage);
        });
  }

  private void applyChange(History.Read read, Response.Change change) {
    RecordData record = change.record();
    history.checkRecord(read, change.key(), record);
    records.compute(change.key(), (_, _) -> record == null ? null : record.decodeBody());
  }
}
