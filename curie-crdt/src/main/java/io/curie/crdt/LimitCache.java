package io.curie.crdt;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.curie.crdt.Restriction.Limit;
import io.curie.protocol.ByteWriter;

/**
 * Lets all requests of a token share one decoded and sorted copy of its limits, which can have
 * thousands of values. An entry lasts while a request or credential refers to it. Thread-safe.
 */
final class LimitCache {
  /** It must not refer to its limit, which would then never be collected. */
  record Compiled(FieldMatcher matcher, int encodedBytes) {}

  private static final Interner<Limit> LIMITS = Interners.newWeakInterner();

  /** Weak keys compare by identity, so a hit does not read the values. */
  private static final LoadingCache<Limit, Compiled> COMPILED =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(LimitCache::compileLimit));

  private LimitCache() {}

  static Limit internLimit(Limit limit) {
    return LIMITS.intern(limit);
  }

  static Compiled getCompiled(Limit limit) {
    Compiled compiled = COMPILED.getIfPresent(limit);
    if (compiled == null) {
      compiled = COMPILED.getUnchecked(LIMITS.intern(limit));
      COMPILED.put(limit, compiled);
    }
    return compiled;
  }

  private static Compiled compileLimit(Limit limit) {
    var field = new IndexedField(EntryKey.encodePath(limit.field()), null);
    return new Compiled(
        FieldMatcher.ofValues(field, limit.values()),
        RestrictionLimitCodec.encode(limit, new ByteWriter()).size());
  }
}
