package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one write did to a record. Logs are replayed through it, so the effect of a logged write
 * must never change.
 *
 * @param before the sorted entries of each changed {@link Slot} before the write
 * @param after those after it
 * @param clearedPrefixes the whole fields and sets that the write has replaced or removed
 */
record WriteEffect(List<Entry> before, List<Entry> after, List<byte[]> clearedPrefixes) {
  private static final Value EMPTY_OBJECT = new Value.ObjectValue(Map.of());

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
    var effect = new WriteEffect(new ArrayList<>(), new ArrayList<>(), clearedPrefixes);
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
    return (long) Fragments.estimateSize(before) + Fragments.estimateSize(after);
  }

  /** {@code sequences} must cover the dot of each entry. */
  byte[] toBytes(VersionVector sequences, SlotTablePool tables) {
    var writer = new ByteWriter((int) getSizeBytes());
    Fragments.encodeList(before, sequences, writer, tables);
    Fragments.encodeList(after, sequences, writer, tables);
    return writer
        .writeList(clearedPrefixes, (prefix, output) -> output.writeBytes(prefix))
        .toByteArray();
  }

  static WriteEffect fromBytes(byte[] bytes, VersionVector sequences) {
    var reader = new ByteReader(bytes);
    return new WriteEffect(
        Fragments.decodeList(reader, sequences),
        Fragments.decodeList(reader, sequences),
        reader.readList(ByteReader::readBytes));
  }

  List<Slot> listSlots() {
    return Slot.groupEntries(before, after);
  }

  /** Returns one change for each field, but none for an object that has changed members. */
  List<FieldChange> listChanges() {
    List<Slot> slots = listSlots();
    Map<FieldPath, FieldChange> changes = new TreeMap<>();
    for (int index = 0; index < slots.size(); index++) {
      Slot slot = slots.get(index);
      byte[] members = Arrays.copyOf(slot.key(), slot.pathLength() + 1);
      members[slot.pathLength()] = EntryKey.CHILD;
      if (slot.getKind() == EntryKey.MARKER
          && index + 1 < slots.size()
          && EntryKey.startsWith(slots.get(index + 1).key(), members)) {
        continue;
      }
      FieldChange change =
          changes.computeIfAbsent(
              slot.getField(),
              field ->
                  new FieldChange(
                      field,
                      new ArrayList<>(),
                      new ArrayList<>(),
                      new ArrayList<>(),
                      new ArrayList<>()));
      if (slot.getKind() != EntryKey.ELEMENT) {
        change.before().addAll(listValues(slot.before()));
        change.after().addAll(listValues(slot.after()));
      } else if (!slot.listAdded().isEmpty()) {
        change.added().add(decodeValue(slot.after().getLast()));
      } else if (slot.after().isEmpty()) {
        change.removed().add(decodeValue(slot.before().getLast()));
      }
    }
    return List.copyOf(changes.values());
  }

  /** Returns the distinct values of one slot, the displayed one first. */
  private static List<Value> listValues(List<Entry> entries) {
    if (!entries.isEmpty() && entries.getFirst().getKind() == EntryKey.COUNTER) {
      return Counters.groupValues(entries).stream()
          .map(group -> Counters.getValue(group.getFirst().entries()))
          .<Value>map(sum -> new Value.NumberValue(sum.toString()))
          .toList();
    }
    return entries.stream()
        .sorted(Comparator.comparing(Entry::stamp).reversed())
        .map(WriteEffect::decodeValue)
        .distinct()
        .toList();
  }

  private static Value decodeValue(Entry entry) {
    if (entry.valueLength() > 0) {
      return Value.decode(entry.readValue());
    }
    ByteReader term = entry.readKeySuffix();
    return entry.getKind() == EntryKey.MARKER
        ? EMPTY_OBJECT
        : TermCodec.decode(term.readRaw(term.remaining()));
  }
}
