package io.curie.partition.read;

import io.curie.crdt.RecordKey;
import io.curie.multiraft.LogSuffix;
import io.curie.partition.state.SuffixKeys;
import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the {@link LogSuffix}es that queries have passed over, until those are applied. It
 * outlasts a replacement of the state, as those queries may.
 */
public final class SuffixChanges {
  private static final int MAX_PENDING_KEY_COUNT = 4096;

  private Set<RecordKey> pendingKeys = Set.of();
  private long pendingIndex;

  // The reads of one reply share its decoding.
  private WeakReference<@Nullable LogSuffix> lastSuffix = new WeakReference<>(null);
  private @Nullable SuffixKeys lastKeys;

  @SuppressWarnings("ReferenceEquality") // Identifies the reply.
  SuffixKeys decodeKeys(LogSuffix suffix) {
    if (lastKeys == null || lastSuffix.get() != suffix) {
      lastSuffix = new WeakReference<>(suffix);
      lastKeys = SuffixKeys.of(suffix);
    }
    return lastKeys;
  }

  /** Makes the keys of {@code suffix} pending, or returns false if they are too many. */
  boolean tryAddPending(LogSuffix suffix, long appliedIndex) {
    Set<RecordKey> keys = new HashSet<>(appliedIndex < pendingIndex ? pendingKeys : Set.of());
    keys.addAll(decodeKeys(suffix).keys());
    if (keys.size() > MAX_PENDING_KEY_COUNT) {
      return false;
    }
    pendingKeys = keys;
    pendingIndex = Math.max(pendingIndex, suffix.lastIndex());
    return true;
  }

  boolean isPending(RecordKey key, long appliedIndex) {
    return appliedIndex < pendingIndex && pendingKeys.contains(key);
  }
}
