package io.curie.crdt;

import static io.curie.crdt.ContentDigest.hashBytes;

import com.google.common.collect.ImmutableSet;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a record that a read returned. A context's frontier covers every entry that the
 * record had, so only this tells the returned entries from the others. Immutable.
 *
 * <pre>
 * scope = byte(extent) boolean(has competing values) boolean(is deleted concurrently)
 * list(long(fingerprint))
 * </pre>
 *
 * @param hasCompetingValues whether the record had a conflict or a discarded value
 * @param isDeletedConcurrently whether the record was marked so
 * @param fingerprints for {@link Extent#SELECTED}: of each selected path that had entries, of its
 *     ancestors, and of each hidden object that had another value at that path
 */
record ReadScope(
    Extent extent,
    boolean hasCompetingValues,
    boolean isDeletedConcurrently,
    Set<Long> fingerprints) {
  enum Extent {
    ALL,
    SELECTED,
    /** The read preceded format version 3, or selected too many fields. */
    UNKNOWN
  }

  static final ReadScope ALL = new ReadScope(Extent.ALL, true, false, Set.of());
  static final ReadScope UNKNOWN = new ReadScope(Extent.UNKNOWN, true, false, Set.of());

  /** Returns the scope of a read of {@code fields}, or of all if that is null. */
  static ReadScope ofRead(CrdtRecord record, @Nullable Projection fields) {

    boolean hasCompetingValues = record.hasCompetingValues();
    boolean isDeletedConcurrently = record.isDeletedConcurrently();
    if (fields == null) {
      return new ReadScope(Extent.ALL, hasCompetingValues, isDeletedConcurrently, Set.of());
    }
    EntryReader reader = record.openReader();
    var hiddenObjects = new HiddenObjects(reader);
    Set<Long> fingerprints = new LinkedHashSet<>();
    for (byte[] path : fields.listPresentPaths(reader)) {
      addPath(path, fingerprints);
      if (!hiddenObjects.findDots(path).isEmpty() || hiddenObjects.isInHiddenMap(path)) {
        addHiddenObjects(
            path, reader.list(path), hiddenObjects.listVisibleEntries(path), fingerprints);
      }
    }
    for (Entry entry : record.getSuppressedEntries().entries()) {
      byte[] path = fields.findSelectingPath(entry.copyPrefix(entry.pathLength()));
      if (path != null) {
        addPath(path, fingerprints);
      }
    }
    return fingerprints.size() > ObservedValues.MAX_COUNT
        ? UNKNOWN
        : new ReadScope(Extent.SELECTED, hasCompetingValues, isDeletedConcurrently, fingerprints);
  }

  /** Returns a scope that is valid only for {@link #toProjection}. No hashes select all fields. */
  static ReadScope ofPathHashes(List<Long> pathHashes) {
    return pathHashes.isEmpty()
        ? ALL
        : new ReadScope(Extent.SELECTED, true, false, new LinkedHashSet<>(pathHashes));
  }

  static long hashPath(byte[] path) {
    return hashBytes(path, 0, path.length);
  }

  void encode(ByteWriter writer) {
    writer.writeEnum(extent);
    writer.writeBoolean(hasCompetingValues).writeBoolean(isDeletedConcurrently);
    writer.writeList(fingerprints, (hash, output) -> output.writeLong(hash));
  }

  static ReadScope decode(ByteReader reader) {
    return new ReadScope(
        reader.readEnum(Extent.values()),
        reader.readBoolean(),
        reader.readBoolean(),
        ImmutableSet.copyOf(reader.readList(ByteReader::readLong)));
  }

  boolean isUnknown() {
    return extent == Extent.UNKNOWN;
  }

  private boolean isPartial() {
    return extent == Extent.SELECTED;
  }

  /** Returns whether the read is known to have selected neither {@code path} nor an ancestor. */
  boolean excludes(byte[] path) {
    return isPartial() && findSelectedLength(path, 0, path.length) == 0;
  }

  /** Returns whether {@code entry} is in a selected field, but in an object that the read hid. */
  boolean hides(Entry entry) {
    int length = isPartial() && Field.canHide(entry) ? findSelectedLength(entry) : 0;
    return length > 0 && fingerprints.contains(hashHiddenObject(entry, length));
  }

  /**
   * Returns whether a partial read returned {@code entry}, or a member of the map that it marks.
   */
  boolean includes(Entry entry) {
    if (findSelectedLength(entry) > 0) {
      return !hides(entry);
    }
    return entry.getKind() == EntryKey.MARKER
        && (entry.pathLength() == 0
            || fingerprints.contains(
                hashAncestor(entry.bytes(), entry.offset(), entry.pathLength())));
  }

  /** Returns the fields of {@code record} that a partial read selected. */
  Projection toProjection(CrdtRecord record) {
    Set<FieldPath> paths = new HashSet<>();
    for (Entry entry : record.listStoredEntries()) {
      int length = findSelectedLength(entry);
      if (length > 0) {
        paths.add(EntryKey.decodePath(entry.bytes(), entry.offset(), length));
      }
    }
    return new Projection(List.copyOf(paths));
  }

  private int findSelectedLength(Entry entry) {
    return findSelectedLength(entry.bytes(), entry.offset(), entry.pathLength());
  }

  /** Returns the length of the selected prefix of the given path, or 0 if it has none. */
  private int findSelectedLength(byte[] bytes, int offset, int pathLength) {
    int length = 0;
    while (length < pathLength) {
      length = EntryKey.skipName(bytes, offset + length) - offset;
      if (fingerprints.contains(hashBytes(bytes, offset, length))) {
        return length;
      }
    }
    return 0;
  }

  private static void addPath(byte[] path, Set<Long> fingerprints) {
    fingerprints.add(hashPath(path));
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      fingerprints.add(hashAncestor(path, 0, length));
    }
  }

  /** A hidden object whose {@code entries} all equal returned ones counts as returned. */
  private static void addHiddenObjects(
      byte[] path, List<Entry> entries, List<Entry> returned, Set<Long> fingerprints) {
    Predicate<Entry> isReturned = Entries.matchContent(returned);
    for (Entry entry : Entries.filter(entries, isReturned.negate())) {
      fingerprints.add(hashHiddenObject(entry, path.length));
    }
  }

  private static long hashAncestor(byte[] bytes, int offset, int pathLength) {
    return Summary.mixBits(hashBytes(bytes, offset, pathLength));
  }

  private static long hashHiddenObject(Entry entry, int pathLength) {
    Dot dot = entry.getDot();
    return hashBytes(entry.bytes(), entry.offset(), pathLength)
        + Summary.hashId(dot.actor(), dot.sequence(), 0);
  }
}
