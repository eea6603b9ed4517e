package io.curie.crdt;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the values that concurrent objects display together with their shared entries. A map's
 * digest is a sum over its members, so each object costs time in proportion to its own entries: it
 * only replaces the summands of the members that it has.
 *
 * <p>With {@code prefersOwn}, the value is that of {@link ConcurrentObjects#getListedValue}.
 */
final class MapDigest {
  /** A member of the shared map. */
  private final class SharedMember {
    final Field field;
    final Field displayed;
    final long digest;
    @Nullable MapDigest displayedMap;

    /** What remains of the member's map under an object that is later than all of its own. */
    @Nullable MapDigest unownedMap;

    SharedMember(Field field) {
      this.field = field;
      displayed = field.getDisplayedValue();
      digest = hashValue(displayed);
    }

    /**
     * Returns the digest of what this member displays together with the single value {@code own}.
     */
    long hashWith(Field own) {
      if (!own.isMap()) {
        boolean wins = prefersOwn || (displayed.getKind() == EntryKey.REGISTER && isLater(own));
        return wins ? hashValue(own) : digest;
      }
      if (!displayed.isMap()) {
        return hashValue(own);
      }
      if (own.getKind() != EntryKey.MARKER || displayed.getKind() != EntryKey.MARKER) {
        if (displayedMap == null) {
          displayedMap = new MapDigest(displayed, digest, prefersOwn);
        }
        return displayedMap.hashWith(own);
      }
      if (!prefersOwn && !isLater(own)) {
        return digest;
      }
      if (unownedMap == null) {
        Field unowned = ConcurrentObjects.of(field).shared();
        unownedMap = new MapDigest(unowned, sumMembers(unowned), prefersOwn);
      }
      return unownedMap.hashWith(own);
    }

    private boolean isLater(Field own) {
      return own.getStamp().compareTo(displayed.getStamp()) > 0;
    }
  }

  private final long sharedDigest;
  private final boolean prefersOwn;
  private final Map<Long, Field> fieldsByPath = new HashMap<>();
  private final Map<Long, SharedMember> membersByPath = new HashMap<>();

  private MapDigest(Field shared, long sharedDigest, boolean prefersOwn) {
    this.prefersOwn = prefersOwn;
    this.sharedDigest = sharedDigest;
    shared.listChildren().forEach(member -> fieldsByPath.put(hashPath(member), member));
  }

  /** Returns a digest that is comparable only among the objects that share {@code shared}. */
  static MapDigest relativeTo(Field shared, boolean prefersOwn) {
    return new MapDigest(shared, 0, prefersOwn);
  }

  /** Returns the digest of the shared map together with {@code own}, the entries of one write. */
  long hashWith(Field own) {
    long digest = sharedDigest;
    for (Field member : own.listChildren()) {
      long path = hashPath(member);
      Field field = fieldsByPath.get(path);
      if (field == null) {
        digest += hashMember(path, hashValue(member));
      } else {
        SharedMember shared = membersByPath.computeIfAbsent(path, _ -> new SharedMember(field));
        digest += hashMember(path, shared.hashWith(member)) - hashMember(path, shared.digest);
      }
    }
    return digest;
  }

  private static long hashValue(Field value) {
    Entry first = value.entries().getFirst();
    return switch (value.getKind()) {
      case EntryKey.REGISTER -> hashBytes(first, first.keyLength(), first.valueLength());
      case EntryKey.ELEMENT, EntryKey.COUNTER -> value.getKind(); // The same in all objects.
      default -> sumMembers(value);
    };
  }

  private static long sumMembers(Field map) {
    long sum = 0;
    for (Field member : map.listChildren()) {
      sum += hashMember(hashPath(member), hashValue(member.getDisplayedValue()));
    }
    return sum;
  }

  private static long hashMember(long pathHash, long valueDigest) {
    return Summary.mixBits(pathHash + Summary.mixBits(valueDigest));
  }

  private static long hashPath(Field field) {
    return hashBytes(field.entries().getFirst(), 0, field.pathLength());
  }

  private static long hashBytes(Entry entry, int offset, int length) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(entry.bytes(), entry.offset() + offset, length)
        .asLong();
  }
}
