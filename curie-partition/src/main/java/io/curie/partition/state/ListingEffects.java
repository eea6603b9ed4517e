package io.curie.partition.state;

import io.curie.partition.catchup.StagedRows;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry;
import io.curie.records.TermHistory;

/** What an admission does before its merges. Format version 1 fills the feed during those. */
record ListingEffects(
    DeltaLog deltas, StagedRows rows, ChangeFeed feed, TermHistory termHistory, boolean isVersion1)
    implements KeyListing.Listener {
  @Override
  public void onListed(StreamEntry.Header header, boolean isFirstOfKey) {
    deltas.releaseKey(header);
    rows.recordDelta(header.key(), header.dot());
    if (isFirstOfKey && !isVersion1) {
      feed.append(header.key());
    }
  }

  @Override
  public void onListingEnded() {
    if (!isVersion1) {
      termHistory.startAdmission();
    }
  }
}
