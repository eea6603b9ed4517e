package io.curie.partition.state;

import com.google.common.collect.Iterators;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.StreamEntry.Header;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds {@link UnloadedDeltas} by key where no {@link DeltaIndex} is complete. It writes nothing
 * and has a fixed size, so it reads a large admission several times.
 */
final class DeltaScanner {
  /** Per actor. Each search reads the deltas beyond these. */
  private static final int MAX_HASH_COUNT = 1 << 20;

  /** The window omits the dots of a key that has more. */
  private static final int MAX_KEY_DOT_COUNT = 512;

  private static final int KEY_OVERHEAD_BYTES = 128;
  private static final int DOT_BYTES = 32;

  private final Map<Integer, UnloadedDeltas> unloadedByActor;
  private final long maxWindowBytes;

  /** The hashes of the keys, by offset. */
  private final Map<Integer, short[]> hashesByActor = new HashMap<>();

  private @Nullable Window window;

  /** Deltas may be removed from {@code unloadedByActor}, but none added. */
  DeltaScanner(Map<Integer, UnloadedDeltas> unloadedByActor, long maxWindowBytes) {
    this.unloadedByActor = unloadedByActor;
    this.maxWindowBytes = maxWindowBytes;
  }

  /** Returns the first {@code limit} keys that follow {@code after}, some of them maybe merged. */
  List<RecordKey> listKeys(RecordKey after, int limit) {
    if (window == null
        || after.compareTo(window.after) < 0
        || (window.end != null && window.listKeys(after, limit).size() < limit)) {
      window = new Window(after, limit);
    }
    return window.listKeys(after, limit);
  }

  /** Returns the dots in causal order. It is fast for the keys of the last {@link #listKeys}. */
  Iterator<Dot> findDots(RecordKey key) {
    List<Dot> dots = window == null ? null : window.findDots(key);
    if (dots != null) {
      return Iterators.filter(dots.iterator(), this::isUnloaded);
    }
    List<Iterator<Header>> headers =
        unloadedByActor.values().stream().map(unloaded -> findHeaders(unloaded, key)).toList();
    return Iterators.transform(DeltaLog.mergeHeaders(headers), Header::dot);
  }

  private boolean isUnloaded(Dot dot) {
    UnloadedDeltas unloaded = unloadedByActor.get(dot.actor());
    return unloaded != null && unloaded.contains(dot);
  }

  private Iterator<Header> findHeaders(UnloadedDeltas unloaded, RecordKey key) {
    short[] hashes = hashesByActor.computeIfAbsent(unloaded.getActor(), _ -> hashKeys(unloaded));
    short hash = (short) key.hashCode();
    return IntStream.range(0, unloaded.getEndOffset())
        .filter(offset -> offset >= hashes.length || hashes[offset] == hash)
        .filter(unloaded::containsOffset)
        .mapToObj(unloaded::readHeader)
        .filter(header -> header.key().equals(key))
        .iterator();
  }

  private static short[] hashKeys(UnloadedDeltas unloaded) {
    var hashes = new short[Math.min(unloaded.getEndOffset(), MAX_HASH_COUNT)];
    for (int offset = 0; offset < hashes.length; offset++) {
      if (unloaded.containsOffset(offset)) {
        hashes[offset] = (short) unloaded.readHeader(offset).key().hashCode();
      }
    }
    return hashes;
  }

  /** All keys between {@link #after} and {@link #end}, both exclusive. */
  private final class Window {
    final NavigableMap<RecordKey, List<Dot>> dotsByKey = new TreeMap<>();
    final RecordKey after;
    @Nullable RecordKey end;
    long sizeBytes;

    Window(RecordKey after, int minKeyCount) {
      this.after = after;
      Iterator<Header> headers = UnloadedDeltas.readAll(unloadedByActor.values());
      while (headers.hasNext()) {
        addHeader(headers.next());
        while (sizeBytes > maxWindowBytes && dotsByKey.size() > minKeyCount) {
          Map.Entry<RecordKey, List<Dot>> last = dotsByKey.pollLastEntry();
          end = last.getKey();
          sizeBytes -= KEY_OVERHEAD_BYTES + end.getSizeBytes();
          sizeBytes -= (long) DOT_BYTES * last.getValue().size();
        }
      }
    }

    void addHeader(Header header) {
      if (covers(header.key())) {
        List<Dot> dots = dotsByKey.computeIfAbsent(header.key(), _ -> new ArrayList<>(1));
        sizeBytes += dots.isEmpty() ? KEY_OVERHEAD_BYTES + header.key().getSizeBytes() : 0;
        if (dots.size() <= MAX_KEY_DOT_COUNT) {
          dots.add(header.dot());
          sizeBytes += DOT_BYTES;
        }
      }
    }

    boolean covers(RecordKey key) {
      return key.compareTo(after) > 0 && (end == null || key.compareTo(end) < 0);
    }

    List<RecordKey> listKeys(RecordKey previous, int limit) {
      List<RecordKey> keys = new ArrayList<>();
      Iterator<RecordKey> laterKeys = dotsByKey.tailMap(previous, false).keySet().iterator();
      Iterators.addAll(keys, Iterators.limit(laterKeys, limit));
      return keys;
    }

    /** Returns null if they are unknown. */
    @Nullable List<Dot> findDots(RecordKey key) {
      List<Dot> dots = dotsByKey.getOrDefault(key, List.of());
      return covers(key) && dots.size() <= MAX_KEY_DOT_COUNT ? dots : null;
    }
  }
}
