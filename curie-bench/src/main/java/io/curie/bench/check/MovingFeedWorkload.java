package io.curie.bench.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows the segments of the change feed, and moves to the next site every few pages. */
final class MovingFeedWorkload {
  private static final int SEGMENT_COUNT = 2;
  private static final int PAGES_PER_SITE = 40;

  private final List<CheckSession> sessions;
  private final Map<Integer, String> cursorsBySegment = new HashMap<>();
  private int pageCount;

  /** Takes one session for each site. */
  MovingFeedWorkload(List<CheckSession> sessions) {
    this.sessions = sessions;
  }

  void runStep() throws InterruptedException {
    readPages(sessions.get(pageCount++ / PAGES_PER_SITE % sessions.size()));
  }

  /** Reads a page of each segment in the first site, and returns whether all were empty. */
  boolean readFinalPages() throws InterruptedException {
    return readPages(sessions.getFirst());
  }

  private boolean readPages(CheckSession session) throws InterruptedException {
    boolean isDrained = true;
    for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
      Call call =
          Call.of(Call.Kind.CHANGES, Table.CASES, "")
              .with("/limit", 200)
              .with("/segment", segment)
              .with("/segment_count", SEGMENT_COUNT)
              .with("/any_site", true);
      String cursor = cursorsBySegment.get(segment);
      Reply page = session.send(cursor == null ? call : call.with("/cursor", cursor));
      if (page.isOk()) {
        cursorsBySegment.put(segment, page.getText("/cursor"));
      } else if (page.error().equals("cursor_expired")) {
        cursorsBySegment.remove(segment);
      }
      isDrained &= page.isOk() && page.body().path("changes").isEmpty();
    }
    return isDrained;
  }
}
