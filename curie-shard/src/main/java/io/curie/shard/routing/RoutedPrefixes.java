package io.curie.shard.routing;

import io.curie.protocol.Encoded;
import io.curie.records.IndexPrefix;
import io.curie.records.IndexStore;
import io.curie.runtime.Clock;
import io.curie.storage.StoreTable;
import io.curie.storage.StoredFormat;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The prefixes that lookups have recently asked this shard's {@link TermDirectory} about. They are
 * stored, so that the directory is built before the first lookup after a restart.
 */
public final class RoutedPrefixes {
  /** The row {@link #STORE_KEY} in {@link StoreTable#METADATA}. */
  @Encoded
  record Saved(List<LastUse> uses) {}

  record LastUse(IndexPrefix prefix, long day) {}

  private static final byte[] STORE_KEY = {'r'};
  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>(
          "routed prefixes", 5, RoutedPrefixesSavedCodec::encode, RoutedPrefixesSavedCodec::decode);

  /** The terms of a prefix that nobody looks up would only fill the directory's filter. */
  private static final int MAX_UNUSED_DAY_COUNT = 7;

  private final Clock clock;
  private final IndexStore indexes;
  private final Consumer<Runnable> checkpointRequester;
  private final Map<IndexPrefix, Long> daysByPrefix = new LinkedHashMap<>();

  /** {@code checkpointRequester} runs its argument once the writes to the store are durable. */
  public RoutedPrefixes(Clock clock, IndexStore indexes, Consumer<Runnable> checkpointRequester) {
    this.clock = clock;
    this.indexes = indexes;
    this.checkpointRequester = checkpointRequester;
    byte[] row = indexes.getStore().get(StoreTable.METADATA, STORE_KEY);
    if (row != null) {
      FORMAT.fromBytes(row).uses().forEach(use -> daysByPrefix.put(use.prefix(), use.day()));
    }
  }

  /** Returns the recently used prefixes of the indexes that this shard has built. */
  List<IndexPrefix> listPrefixes() {
    long firstDay = getDay() - MAX_UNUSED_DAY_COUNT;
    return daysByPrefix.entrySet().stream()
        .filter(entry -> entry.getValue() >= firstDay && indexes.isReady(entry.getKey().index()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Writes to the store at most once for each prefix and day. */
  void recordUse(IndexPrefix prefix) {
    long day = getDay();
    Long lastDay = daysByPrefix.get(prefix);
    if ((lastDay != null && lastDay == day) || !indexes.isReady(prefix.index())) {
      return;
    }
    daysByPrefix.put(prefix, day);
    daysByPrefix.keySet().retainAll(listPrefixes());
    List<LastUse> uses =
        daysByPrefix.entrySet().stream()
            .map(entry -> new LastUse(entry.getKey(), entry.getValue()))
            .toList();
    indexes.getStore().put(StoreTable.METADATA, STORE_KEY, FORMAT.toBytes(new Saved(uses)));
    checkpointRequester.accept(() -> {});
  }

  private long getDay() {
    return clock.getWallMillis() / Duration.ofDays(1).toMillis();
  }
}
