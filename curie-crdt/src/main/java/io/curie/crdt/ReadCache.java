package io.curie.crdt;

import io.curie.protocol.ByteWriter;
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
  private static final int SLOT_COUNT = 1021;

  /** The results of {@link CrdtRecord#render} and {@link CrdtRecord#getContext}. */
  public record Result(byte[] body, ReadContext context) {}

  private record CachedResult(CrdtRecord record, Result result) {
    /** The parsed record and the context take about as much as the record's encoding. */
    int estimateHeapBytes() {
      return ENTRY_OVERHEAD_BYTES + 2 * record.getSizeBytes() + result.body.length;
    }
  }

  private final List<String> siteNames;

  /** Direct-mapped by key. Equal records have equal results, so a slot needs no key. */
  private final @Nullable CachedResult[] results = new CachedResult[SLOT_COUNT];

  /** The hash of each result's key, which spares other keys a look at the result. */
  private final int[] cachedKeyHashes = new int[SLOT_COUNT];

  /** The hash of each slot's last missed key. A key is cached at its second miss in a row. */
  private final int[] missedKeyHashes = new int[SLOT_COUNT];

  private final ByteWriter bodyBuffer = new ByteWriter();
  private int cachedBytes;
  private int evictedSlot;

  public ReadCache(List<String> siteNames) {
    this.siteNames = List.copyOf(siteNames);
  }

  public List<String> getSiteNames() {
    return siteNames;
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
    Result cached = findResult(key, record);
    if (cached != null) {
      return new Result(cached.body, cached.context.withSequences(sequences));
    }
    int slot = Math.floorMod(key.hashCode(), SLOT_COUNT);
    if (missedKeyHashes[slot] != key.hashCode()) {
      missedKeyHashes[slot] = key.hashCode();
      return computeResult(record, sequences, null);
    }
    CrdtRecord owned = record.toOwned();
    var computed = new CachedResult(owned, computeResult(owned, sequences, null));
    removeResult(slot);
    for (cachedBytes += computed.estimateHeapBytes(); cachedBytes > CAPACITY_BYTES; ) {
      evictedSlot = (evictedSlot + 1) % SLOT_COUNT;
      removeResult(evictedSlot);
    }
    results[slot] = computed;
    cachedKeyHashes[slot] = key.hashCode();
    return computed.result;
  }

  /** Like {@link #read}, for the body alone. It adds nothing to the cache. */
  public byte[] readBody(RecordKey key, CrdtRecord record, @Nullable Projection fields) {
    Result cached = fields == null ? findResult(key, record) : null;
    return cached != null ? cached.body : renderBody(record, fields);
  }

  private @Nullable Result findResult(RecordKey key, CrdtRecord record) {
    int slot = Math.floorMod(key.hashCode(), SLOT_COUNT);
    CachedResult cached = cachedKeyHashes[slot] == key.hashCode() ? results[slot] : null;
    return cached != null && cached.record.hasSameEncoding(record) ? cached.result : null;
  }

  private void removeResult(int slot) {
    CachedResult cached = results[slot];
    cachedBytes -= cached == null ? 0 : cached.estimateHeapBytes();
    results[slot] = null;
  }

  private byte[] renderBody(CrdtRecord record, @Nullable Projection fields) {
    // Only nested conflicts can make a body much larger than its record, by at most 1 MiB.
    return record.getSizeBytes() > MAX_RECORD_BYTES
        ? record.render(fields, siteNames)
        : new Renderer(record, bodyBuffer).render(fields, siteNames);
  }

  private Result computeResult(
      CrdtRecord record, VersionVector sequences, @Nullable Projection fields) {
    return new Result(renderBody(record, fields), record.getContext(sequences, fields));
  }
}
