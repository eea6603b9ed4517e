package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one write did to a record. Logs are replayed through it, so the effect of a logged write
 * must never change.
 *
 * @param before the sorted entries of each changed {@link Slot} before the write
 * @param after those after it
 * @param clearedPrefixes the whole fields and sets that the write has replaced or removed
 * @param details null in an entry of format version 4
 */
record WriteEffect(
    List<Entry> before,
    List<Entry> after,
    List<byte[]> clearedPrefixes,
    @Nullable Details details) {

  /**
   * The optional last section of an effect. With it, the changed slots include that of {@link
   * Existence}, and each delete has the root among its cleared prefixes.
   *
   * @param wasMarked whether the record was {@code deleted_concurrently} before the write
   * @param discardedPaths the fields of which the write has discarded values
   * @param unchanged the sorted entries of the unchanged slots that give the changed ones their
   *     meaning: those of the record's existence, of a conflict, and of a replaced object
   * @param oldestWriteId for a revert, the id of the oldest write of the job that it has read
   * @param removedBlanks the discarded {@link TimedBlanks} that the write has removed
   * @param cancellations the {@link Cancellation} entries of a revert, which no slot lists
   * @param discardedValues those of the whole record, before or after the write
   */
  record Details(
      boolean wasMarked,
      List<byte[]> discardedPaths,
      List<Entry> unchanged,
      @Nullable String oldestWriteId,
      List<Entry> removedBlanks,
      List<Entry> cancellations,
      DiscardedValues discardedValues) {}

  /** Reports an effect with more entries than its reader may hold. */
  static final class TooManyEntriesException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Compares only the parts of the two records that {@code deltas} name. */
  static WriteEffect compute(CrdtRecord oldRecord, CrdtRecord newRecord, List<Delta> deltas) {
    // A discard, and the removal of one, can change the visible entries anywhere in its field.
    boolean hasDiscards = !oldRecord.getSuppressedEntries().isEmpty();
    for (Delta delta : deltas) {
      hasDiscards |= delta.hasKind(EntryKey.RESOLUTION);
    }
    List<byte[]> prefixes = new ArrayList<>();
    List<byte[]> clearedPrefixes = new ArrayList<>();
    for (Delta delta : deltas) {
      for (byte[] prefix : delta.listClearedPrefixes()) {
        int pathLength = findPathLength(prefix);
        addPrefix(prefixes, prefix, pathLength, hasDiscards);
        if (pathLength == prefix.length
            || (pathLength == prefix.length - 1 && prefix[pathLength] == EntryKey.ELEMENT)) {
          clearedPrefixes.add(prefix);
        }
      }
      for (Entry entry : delta.listEntries()) {
        addPrefix(prefixes, entry.copyPrefix(entry.keyLength()), entry.pathLength(), hasDiscards);
      }
    }
    if (!oldRecord.isPresent() || !newRecord.isPresent()) {
      prefixes = new ArrayList<>(List.of(EntryKey.ROOT_PATH));
    }
    var effect = new WriteEffect(new ArrayList<>(), new ArrayList<>(), clearedPrefixes, null);
    for (byte[] prefix : EntryKey.sortPrefixes(prefixes)) {
      for (Slot slot :
          Slot.groupEntries(
              oldRecord.openReader().list(prefix), newRecord.openReader().list(prefix))) {
        if (slot.pathLength() > 0 && slot.isChanged()) {
          effect.before.addAll(slot.before());
          effect.after.addAll(slot.after());
        }
      }
    }
    return effect;
  }

  /** Like {@link #compute}, for the writes since format version 5. */
  static WriteEffect computeWithDetails(
      CrdtRecord oldRecord,
      CrdtRecord newRecord,
      List<Delta> deltas,
      boolean isDelete,
      @Nullable String oldestWriteId) {
    WriteEffect effect = compute(oldRecord, newRecord, deltas);
    if (isDelete && !effect.isDelete()) {
      effect.clearedPrefixes.add(EntryKey.ROOT_PATH);
    }
    List<byte[]> discardedPaths = new ArrayList<>();
    for (Delta delta : deltas) {
      if (delta.hasKind(EntryKey.RESOLUTION)) {
        delta.listEntries().stream()
            .filter(entry -> entry.isResolution() && TimedBlanks.mayChooseValue(entry))
            .forEach(entry -> discardedPaths.add(entry.copyPrefix(entry.pathLength())));
      }
    }
    List<byte[]> wholePaths = effect.listWholePaths(oldRecord, newRecord);
    wholePaths.addAll(discardedPaths);
    wholePaths.add(EntryKey.EXISTENCE_KEY);
    List<Entry> unchanged = new ArrayList<>();
    for (byte[] path : EntryKey.sortPrefixes(wholePaths)) {
      for (Slot slot :
          Slot.groupEntries(oldRecord.openReader().list(path), newRecord.openReader().list(path))) {
        if (!slot.isChanged()) {
          unchanged.addAll(slot.before());
        } else if (slot.pathLength() == 0) {
          effect.before.addAll(0, slot.before());
          effect.after.addAll(0, slot.after());
        }
      }
    }
    var details =
        new Details(
            oldRecord.isDeletedConcurrently(),
            EntryKey.sortPrefixes(discardedPaths),
            unchanged,
            oldestWriteId,
            TimedBlanks.listRemoved(oldRecord, newRecord),
            oldestWriteId == null ? List.of() : listCancellations(deltas),
            DiscardedValues.collect(oldRecord, newRecord));
    return new WriteEffect(effect.before, effect.after, effect.clearedPrefixes, details);
  }

  private static List<Entry> listCancellations(List<Delta> deltas) {
    return deltas.stream()
        .flatMap(delta -> delta.listEntries().stream())
        .filter(Counters::isCancellation)
        .sorted()
        .toList();
  }

  /** Returns the changed fields whose values do not follow from their changed slots. */
  private List<byte[]> listWholePaths(CrdtRecord oldRecord, CrdtRecord newRecord) {
    boolean hasConflicts = oldRecord.hasConflicts() || newRecord.hasConflicts();
    Set<ByteBuffer> visited = new HashSet<>();
    List<byte[]> paths = new ArrayList<>();
    for (Slot slot : listSlots()) {
      if (slot.getKind() == EntryKey.MARKER) {
        paths.add(slot.getPath());
      }
      for (int length : hasConflicts ? slot.listPathLengths() : List.<Integer>of()) {
        byte[] path = Arrays.copyOf(slot.key(), length);
        if (visited.add(ByteBuffer.wrap(path))
            && (spansSlots(oldRecord.openReader(), path)
                || spansSlots(newRecord.openReader(), path))) {
          paths.add(path);
        }
      }
    }
    return paths;
  }

  /** Returns whether the field at {@code path} has several objects, or values of several types. */
  private static boolean spansSlots(EntryReader reader, byte[] path) {
    int markerCount = reader.list(EntryKey.appendKind(path, EntryKey.MARKER)).size();
    int valueCount = markerCount;
    for (int kind = markerCount == 0 ? EntryKey.CHILD : EntryKey.ELEMENT;
        kind <= EntryKey.REGISTER;
        kind++) {
      valueCount += reader.findFirst(EntryKey.appendKind(path, kind)) == null ? 0 : 1;
    }
    return valueCount > 1;
  }

  /** Returns the length of the path with which a key or a prefix of keys starts. */
  static int findPathLength(byte[] prefix) {
    int length = 0;
    while (length + 1 < prefix.length && prefix[length] == EntryKey.CHILD) {
      length = EntryKey.skipName(prefix, length);
    }
    return length;
  }

  private static void addPrefix(
      List<byte[]> prefixes, byte[] prefix, int pathLength, boolean isWholeField) {
    if (pathLength > 0 && isWholeField) {
      prefixes.add(Arrays.copyOf(prefix, EntryKey.skipName(prefix, 0)));
    } else if (pathLength < prefix.length && prefix[pathLength] == EntryKey.COUNTER) {
      prefixes.add(Arrays.copyOf(prefix, pathLength + 1));
    } else {
      prefixes.add(prefix);
    }
  }

  /** Returns the same number on all replicas. */
  long getSizeBytes() {
    return (long) Fragments.estimateSize(before)
        + Fragments.estimateSize(after)
        + (details == null
            ? 0
            : Fragments.estimateSize(details.unchanged)
                + Fragments.estimateSize(details.removedBlanks)
                + Fragments.estimateSize(details.cancellations));
  }

  /** {@code sequences} must cover the dot of each entry. */
  byte[] toBytes(VersionVector sequences, SlotTablePool tables) {
    var writer = new ByteWriter((int) getSizeBytes());
    Fragments.encodeList(before, sequences, writer, tables);
    Fragments.encodeList(after, sequences, writer, tables);
    writer.writeList(clearedPrefixes, (prefix, output) -> output.writeBytes(prefix));
    if (details != null) {
      writer.writeBoolean(details.wasMarked);
      writer.writeList(details.discardedPaths, (path, output) -> output.writeBytes(path));
      Fragments.encodeList(details.unchanged, sequences, writer, tables);
      writer.writeNullable(details.oldestWriteId, (id, output) -> output.writeString(id));
      Fragments.encodeList(details.removedBlanks, sequences, writer, tables);
      Fragments.encodeList(details.cancellations, sequences, writer, tables);
      details.discardedValues.encode(writer);
    }
    return writer.toByteArray();
  }

  /** Throws {@link TooManyEntriesException} instead of decoding over {@code maxEntryCount}. */
  static WriteEffect fromBytes(byte[] bytes, VersionVector sequences, int maxEntryCount) {
    var reader = new ByteReader(bytes);
    List<Entry> before = decodeEntries(reader, sequences, maxEntryCount);
    List<Entry> after = decodeEntries(reader, sequences, maxEntryCount - before.size());
    List<byte[]> clearedPrefixes = reader.readList(ByteReader::readBytes);
    Details details =
        reader.hasRemaining()
            ? new Details(
                reader.readBoolean(),
                reader.readList(ByteReader::readBytes),
                decodeEntries(reader, sequences, maxEntryCount - before.size() - after.size()),
                reader.readNullable(ByteReader::readString),
                decodeEntries(reader, sequences, maxEntryCount),
                decodeEntries(reader, sequences, maxEntryCount),
                DiscardedValues.decode(reader))
            : null;
    return new WriteEffect(before, after, clearedPrefixes, details);
  }

  private static List<Entry> decodeEntries(
      ByteReader reader, VersionVector sequences, int maxEntryCount) {
    List<Entry> entries = new ArrayList<>();
    for (int count = reader.readCount(); count > 0; count--) {
      entries.addAll(Fragments.decodeFragments(List.of(reader.readBytes()), sequences));
      if (entries.size() > maxEntryCount) {
        throw new TooManyEntriesException();
      }
    }
    return entries;
  }

  List<Slot> listSlots() {
    return Slot.groupEntries(before, after);
  }

  /** Returns whether the write has left only metadata, such as {@link ElementTombstones}. */
  boolean isEmpty() {
    return details != null
        && before.isEmpty()
        && after.isEmpty()
        && clearedPrefixes.isEmpty()
        && details.discardedPaths.isEmpty()
        && details.removedBlanks.isEmpty();
  }

  boolean isDelete() {
    return clearedPrefixes.stream().anyMatch(prefix -> prefix.length == 0);
  }

  /** Returns the record's existence entries, or null if the effect has no {@link #details}. */
  @Nullable Slot findExistence() {
    byte[] key = EntryKey.EXISTENCE_KEY;
    return details == null
        ? null
        : new Slot(key, 0, selectWhole(before, key), selectWhole(after, key));
  }

  /** Returns, by the path of each field of which the write has discarded values, what it kept. */
  Map<byte[], List<Entry>> listChoices() {
    Map<byte[], List<Entry>> choices = new TreeMap<>(Arrays::compareUnsigned);
    if (details != null) {
      details.discardedPaths.forEach(path -> choices.put(path, selectWhole(after, path)));
      return choices;
    }
    // Format version 4 does not tell a discard from another removal of some of a slot's values.
    for (Slot slot : listSlots()) {
      if (slot.getKind() != EntryKey.ELEMENT && slot.listAdded().isEmpty()) {
        choices.put(slot.getPath(), slot.after());
      }
    }
    return choices;
  }

  /** Returns the {@code changed} and the unchanged entries that start with {@code prefix}. */
  private List<Entry> selectWhole(List<Entry> changed, byte[] prefix) {
    return Entries.merge(
        Entries.selectPrefix(changed, prefix),
        details == null ? List.of() : Entries.selectPrefix(details.unchanged, prefix));
  }

  /** Returns one change for each field; see {@link FieldChanges}. */
  List<FieldChange> listChanges() {
    byte[] fields = {EntryKey.CHILD};
    return FieldChanges.list(
        selectWhole(before, fields), selectWhole(after, fields), details != null);
  }
}
