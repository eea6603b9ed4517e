package io.curie.simulator;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows all segments of the change feed, and keeps the copy of the table that they describe. */
final class FeedConsumer {
  private static final int PAGE_SIZE = 16;
  private static final long WAIT_MILLIS = 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);

  private final EventQueue events;
  private final History history;
  private final Map<String, RecordBody> records = new TreeMap<>();
  private boolean isStopped;

  /**
   * Each request goes to the next of {@code clients}, which with {@code allowsAnySite} may differ.
   */
  FeedConsumer(
      EventQueue events,
      History history,
      int segmentCount,
      boolean allowsAnySite,
      Supplier<SiteClient> clients) {
    this.events = events;
    this.history = history;
    for (int index = 0; index < segmentCount; index++) {
      var options =
          new FeedOptions(new ScanSegment(index, segmentCount), null, false, allowsAnySite);
      new Segment(options, clients).requestPage();
    }
  }

  Map<String, RecordBody> getRecords() {
    return records;
  }

  void stop() {
    isStopped = true;
  }

  private final class Segment {
    final FeedOptions options;
    final Supplier<SiteClient> clients;
    final Set<String> keys = new HashSet<>();
    byte @Nullable [] cursor;

    Segment(FeedOptions options, Supplier<SiteClient> clients) {
      this.options = options;
      this.clients = clients;
    }

    void requestPage() {
      if (isStopped) {
        return;
      }
      SiteClient client = clients.get();
      History.Read read = history.startRead(client.getSite(), null);
      client.submit(
          new Request.ReadChanges(Schema.TABLE, PAGE_SIZE, cursor, WAIT_MILLIS, options),
          response -> {
            boolean hasMore = false;
            if (response instanceof Response.ChangePage page) {
              page.changes().forEach(change -> applyChange(read, change));
              cursor = page.cursor();
              hasMore = !page.changes().isEmpty();
            } else if (response instanceof Response.Failure failure
                && failure.code() == ErrorCode.CURSOR_EXPIRED) {
              cursor = null;
              records.keySet().removeAll(keys);
            }
            events.schedule(
                hasMore ? POLL_INTERVAL.dividedBy(4) : POLL_INTERVAL, this::requestPage);
          });
    }

    void applyChange(History.Read read, Response.Change change) {
      RecordData record = change.record();
      history.checkRecord(read, change.key(), record);
      keys.add(change.key());
      records.compute(change.key(), (_, _) -> record == null ? null : record.decodeBody());
    }
  }
}
