package io.curie.shard.catalog.cache;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.shard.rpc.CatalogEpoch;
import io.curie.shard.rpc.EpochWatermark;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the writes of other sites that a shard may show with one copy of the catalog. An origin
 * acknowledges a restriction only after {@link CatalogCache#MAX_AGE}, so later writes are outside
 * the window of each copy that lacks it.
 */
final class RemoteWriteWindow {
  /** Between the refresh period and {@link CatalogCache#MAX_AGE}. */
  private static final long WINDOW_MILLIS = 1500;

  /**
   * A site can admit a few epochs after the loss of its system partition, but only a heal admits
   * this span.
   */
  private static final long MAX_UNREAD_MILLIS = 10_000;

  /** The most epochs that a site starts in that time, for an origin whose time stands still. */
  private static final long MAX_UNREAD_EPOCH_COUNT = 100;

  /** Raises both limits to three intervals of the periodic checkpoint. */
  private static final int CHECKPOINT_LAG_FACTOR = 9;

  /** Exceeds the epochs that a site starts in {@link CatalogCache#MAX_AGE}. */
  private static final int RECENT_EPOCH_COUNT = 32;

  /** Announcements that a running shard may miss. An idle site starts one epoch per second. */
  private static final int MAX_MISSED_EPOCH_COUNT = 4;

  private final NavigableMap<Long, Epoch> recentEpochs = new TreeMap<>();
  private final EpochService epochs;
  private final EpochWatermark watermark;

  /** The copy has the definitions of this epoch. */
  private @Nullable CatalogEpoch readEpoch;

  /** The start of the window. It passes {@link #readEpoch} while the system table is unreadable. */
  private @Nullable Epoch checkedEpoch;

  /** Like {@link #checkedEpoch}, for an epoch whose announcement may be missing. */
  private long checkedNumber;

  /** The number of the epoch that {@link #isExceeded} describes. */
  private long comparedNumber;

  private boolean isExceeded;

  /** The number of the last epoch that was announced soon after a read of the system table. */
  private long observedNumber;

  RemoteWriteWindow(EpochService epochs, EpochWatermark watermark) {
    this.epochs = epochs;
    this.watermark = watermark;
  }

  boolean isExceeded() {
    Epoch latest = epochs.getLatestEpoch();
    if (latest != null && latest.number() != comparedNumber) {
      comparedNumber = latest.number();
      isExceeded = exceedsWindow(checkedEpoch, latest);
    }
    // An epoch that is known only by its number may have admitted any span.
    return isExceeded || watermark.getNumber() > Math.max(checkedNumber, comparedNumber);
  }

  /** Returns the task to run if the read of the catalog that starts now succeeds. */
  Runnable prepareAdvance() {
    Epoch startEpoch = epochs.getLatestEpoch();
    Runnable extend = prepareExtension();
    return () -> {
      if (startEpoch != null) {
        recordRead(new CatalogEpoch(startEpoch, /* mayLag= */ false, /* precedesHeal= */ false));
      }
      extend.run();
    };
  }

  /** Returns the task to run if the read of other shards' copies that starts now succeeds. */
  Runnable prepareExtension() {
    Epoch startEpoch = epochs.getLatestEpoch();
    long startNumber = watermark.getNumber();
    return () -> {
      if (startNumber >= checkedNumber && !followsUnreadHeal(startEpoch)) {
        checkedNumber = startNumber;
        checkedEpoch = startEpoch;
        comparedNumber = 0;
      }
    };
  }

  @Nullable CatalogEpoch getReadEpoch() {
    return readEpoch;
  }

  /** Returns whether the copy has the definitions of the other sites' {@code required} epochs. */
  boolean covers(VersionVector required) {
    return readEpoch != null && coversRemoteEpochs(readEpoch.epoch(), required);
  }

  static boolean coversRemoteEpochs(@Nullable Epoch epoch, VersionVector required) {
    return epoch != null && epoch.vector().with(epoch.actor(), Long.MAX_VALUE).covers(required);
  }

  void recordRead(@Nullable CatalogEpoch epoch) {
    if (readEpoch == null) {
      readEpoch = epoch;
    } else if (epoch != null) {
      readEpoch =
          epoch.supersedes(readEpoch)
              ? selectEpoch(readEpoch, epoch)
              : selectEpoch(epoch, readEpoch);
    }
  }

  /** A restarted member may have read the epochs that a paused one takes for a heal. */
  private CatalogEpoch selectEpoch(CatalogEpoch older, CatalogEpoch newer) {
    Epoch latest = epochs.getLatestEpoch();
    boolean mayHaveReadMore =
        latest != null
            && !newer.precedesHeal()
            && spansHeal(newer.epoch(), latest, newer.mayLag())
            && !spansHeal(older.epoch(), latest, older.mayLag());
    return mayHaveReadMore ? older : newer;
  }

  /** Returns false if neither this shard nor a member has stored an epoch yet. */
  boolean followsUnreadHeal(@Nullable Epoch epoch) {
    return epoch != null
        && readEpoch != null
        && spansHeal(readEpoch.epoch(), epoch, readEpoch.mayLag());
  }

  static boolean spansHeal(Epoch start, Epoch epoch, boolean mayStartLag) {
    int factor = mayStartLag ? CHECKPOINT_LAG_FACTOR : 1;
    VersionVector vector = epoch.vector();
    for (int index = 0; index < vector.size(); index++) {
      int actor = vector.getActor(index);
      long epochCount = vector.getCounter(index) - start.vector().get(actor);
      long spanMillis = getAsOfMillis(epoch, actor) - getAsOfMillis(start, actor);
      if (actor != epoch.actor()
          && epochCount > 0
          && (epochCount > factor * MAX_UNREAD_EPOCH_COUNT
              || spanMillis > factor * MAX_UNREAD_MILLIS)) {
        return true;
      }
    }
    return false;
  }

  /**
   * If this shard {@code hasRecentRead} of the system table, a long span since {@link #readEpoch}
   * comes from a heal and not from a pause, so a restarted member's epoch must not replace it.
   */
  void recordEpoch(Epoch epoch, boolean hasRecentRead) {
    if (hasRecentRead) {
      observedNumber = epoch.number();
    }
    if (readEpoch != null
        && !readEpoch.mayLag()
        && epoch.number() <= observedNumber + MAX_MISSED_EPOCH_COUNT
        && followsUnreadHeal(epoch)) {
      readEpoch =
          new CatalogEpoch(readEpoch.epoch(), /* mayLag= */ false, /* precedesHeal= */ true);
    }

    recentEpochs.put(epoch.number(), epoch);
    if (recentEpochs.size() > RECENT_EPOCH_COUNT) {
      recentEpochs.pollFirstEntry();
    }
  }

  long getCheckedEpochNumber() {
    return checkedEpoch == null ? 0 : checkedEpoch.number();
  }

  /**
   * If this shard has missed the epoch {@code startNumber}, the window starts at an earlier one.
   */
  boolean isWithinWindow(long startNumber, Epoch epoch) {
    if (startNumber >= epoch.number()) {
      return true;
    }
    Map.Entry<Long, Epoch> start = recentEpochs.floorEntry(startNumber);
    return !exceedsWindow(start == null ? null : start.getValue(), epoch);
  }

  private static boolean exceedsWindow(@Nullable Epoch checkedEpoch, Epoch epoch) {
    VersionVector vector = epoch.vector();
    VersionVector checked = checkedEpoch == null ? VersionVector.EMPTY : checkedEpoch.vector();
    boolean isExceeded = false;
    for (int index = 0; index < vector.size(); index++) {
      int actor = vector.getActor(index);
      if (actor != epoch.actor() && vector.getCounter(index) > checked.get(actor)) {
        long spanMillis = getAsOfMillis(epoch, actor) - getAsOfMillis(checkedEpoch, actor);
        // If the time stands still, the span of the new writes is unknown.
        isExceeded |= spanMillis <= 0 || spanMillis > WINDOW_MILLIS;
      }
    }
    return isExceeded;
  }

  private static long getAsOfMillis(@Nullable Epoch epoch, int actor) {
    int site = Actor.getSite(actor);
    return epoch == null || site >= epoch.asOfMillis().size() ? 0 : epoch.asOfMillis().get(site);
  }
}
