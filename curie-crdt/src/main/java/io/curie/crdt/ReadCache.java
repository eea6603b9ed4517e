package io.curie.crdt;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Renders records, and keeps the results of the most frequently read ones. A result is used only
 * for a record with the same encoding, so writes need not invalidate it. Not thread-safe.
 */
public final class ReadCache {
  /** The collector copies the entries in its pauses, so they must be few. */
  private static final int CAPACITY_BYTES = 2 << 20;

  private static final int MAX_RECORD_BYTES = CAPACITY_BYTES / 32;
  private static final int ENTRY_OVERHEAD_BYTES = 2 << 10;
  private static final int RECENT_KEY_COUNT = 1021;

  /** The results of {@link CrdtRecord#render} and {@link CrdtRecord#getContext}. */
  public record Result(byte[] body, ReadContext context) {}

  private record CachedResult(CrdtRecord record, Result result) {
    /** The parsed record and the context take about as much as the record's encoding. */
    int estimateHeapBytes() {
      return ENTRY_OVERHEAD_BYTES + 2 * record.getSizeBytes() + result.body.length;
    }
  }

  private final List<String> siteNames;
  private final Cache<RecordKey, CachedResult> results =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CAPACITY_BYTES)
          .<RecordKey, CachedResult>weigher((_, cached) -> cached.estimateHeapBytes())
          .build();

  /** A direct-mapped set of the hashes of uncached keys. A key is cached at its second read. */
  private final int[] recentKeyHashes = new int[RECENT_KEY_COUNT];

  public ReadCache(List<String> siteNames) {
    this.siteNames = List.copyOf(siteNames);
  }

  /**
   * Reads {@code fields}, or all if that is null, of a present {@code record} in a partition that
   * has applied {@code sequences}. The caller must not modify the body.
   */
  public Result read(
      RecordKey key, CrdtRecord record, VersionVector sequences, @Nullable Projection fields) {
    if (fields != null || record.getSizeBytes() > MAX_RECORD_BYTES) {
      return computeResult(record, sequences, fields);
    }
    CachedResult cached = results.getIfPresent(key);
    if (cached != null && cached.record.hasSameEncoding(record)) {
      return new Result(cached.result.body, cached.result.context.withSequences(sequences));
    }
    Result result = computeResult(record, sequences, null);
    int slot = Math.floorMod(key.hashCode(), RECENT_KEY_COUNT);
    if (cached != null || recentKeyHashes[slot] == key.hashCode()) {
      results.put(key, new CachedResult(record, result));
    }
    recentKeyHashes[slot] = key.hashCode();
    return result;
  }

  /** Like {@link #read}, for the body alone. It adds nothing to the cache. */
  public byte[] readBody(RecordKey key, CrdtRecord record, @Nullable Projection fields) {
    CachedResult cached = fields == null ? results.getIfPresent(key) : null;
    return cached != null && cached.record.hasSameEncoding(record)
        ? cached.result.body
        : record.render(fields, siteNames);
  }

  private Result computeResult(
      CrdtRecord record, VersionVector sequences, @Nullable Projection fields) {
    return new Result(record.render(fields, siteNames), record.getContext(sequences, fields));
  }
}
