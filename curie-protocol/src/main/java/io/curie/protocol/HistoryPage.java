package io.curie.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A part of a record's history. Only a null {@code cursor} marks the last page.
 *
 * @param pendingSites the sites of which a catch-up has brought writes, but not their history,
 *     which is still fetched or is lost
 * @param asOfMillis for each other site, the time up to which its writes had arrived
 */
@Encoded.Tag(120)
public record HistoryPage(
    List<HistoryEntry> entries,
    byte @Nullable [] cursor,
    List<String> pendingSites,
    Map<String, Long> asOfMillis)
    implements Response {

  /** Returns whether the site has the history of every write that the record shows. */
  public boolean isComplete() {
    return pendingSites.isEmpty();
  }
}
