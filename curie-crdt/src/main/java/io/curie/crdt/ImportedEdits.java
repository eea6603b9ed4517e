package io.curie.crdt;

import com.google.common.collect.Comparators;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The values that an edited export adds to a record. The record keeps their hashes, so that a
 * repeated import does not add one back after its removal.
 *
 * <p>The hashes of one import are one of the {@link ElementTombstones}, under a name that no export
 * gives a field. So no read, digest or context has them, and the revert of the import ends them.
 */
final class ImportedEdits {
  /** A record retains the hashes of this many imports, the latest ones. */
  static final int MAX_IMPORT_COUNT = 16;

  private static final byte[] PATH = EntryKey.encodePath(FieldPath.of("_base"));
  private static final byte[] PREFIX = Counters.createElementTombstonePrefix(PATH);

  private final long exportId;
  private final Map<Value, FieldPath> pathsByHash = new LinkedHashMap<>();

  /** Finds the values of {@code row} that its import, which gives {@code after}, adds. */
  ImportedEdits(long exportId, RecordContent row, RecordContent before, RecordContent after) {
    this.exportId = exportId;
    row.fields()
        .forEach(
            (path, values) -> {
              List<TypedValue> oldValues = before.fields().getOrDefault(path, List.of());
              List<TypedValue> newValues = after.fields().getOrDefault(path, List.of());
              if (!newValues.equals(oldValues)) {
                Set<Value> hashes = hashValues(path, values);
                hashes.retainAll(hashValues(path, newValues));
                hashes.removeAll(hashValues(path, oldValues));
                hashes.forEach(hash -> pathsByHash.put(hash, path));
              }
            });
  }

  static boolean isImportTombstone(Entry entry) {
    return entry.startsWith(PREFIX);
  }

  /** Refuses the import if an earlier one has added one of its values to {@code before}. */
  void checkAreNew(CrdtRecord before) {
    Predicate<Value> wasImported = ElementTombstones.matchRemoved(before, PATH, -1);
    pathsByHash.forEach(
        (hash, path) -> {
          if (wasImported.test(hash)) {
            throw ImportRefusal.createForUndoneEdit(path);
          }
        });
  }

  /** Returns the delta of {@code builder} that stores the hashes; it is empty without any. */
  Delta buildDelta(DeltaBuilder builder, Stamp stamp) {
    if (!pathsByHash.isEmpty()) {
      List<Entry> elements = builder.createElements(PATH, List.copyOf(pathsByHash.keySet()));
      builder.addFloor(ElementTombstones.createTombstone(PATH, elements, stamp));
    }
    return builder.build();
  }

  /**
   * Like {@link ElementTombstones#selectRetained}, with a separate limit for imports, so that they
   * and the removals of elements do not displace each other.
   */
  static Set<Entry> selectRetainedTombstones(List<Entry> entries) {
    if (entries.stream().noneMatch(entry -> entry.startsWith(PREFIX))) {
      return ElementTombstones.selectRetained(entries);
    }
    Set<Entry> retained = new TreeSet<>();
    retained.addAll(
        ElementTombstones.selectRetained(
            Entries.filter(entries, entry -> !entry.startsWith(PREFIX))));
    retained.addAll(
        ElementTombstones.selectRetained(
                Entries.filter(entries, entry -> !entry.isFloor() || entry.startsWith(PREFIX)))
            .stream()
            .collect(Comparators.greatest(MAX_IMPORT_COUNT, Comparator.comparing(Entry::stamp))));
    return retained;
  }

  /** Returns a hash of each value, or for a set, of each element. */
  private Set<Value> hashValues(FieldPath path, List<TypedValue> values) {
    Set<Value> hashes = new LinkedHashSet<>();
    for (TypedValue typed : values) {
      boolean isSet = typed.type() == TypedValue.Type.SET;
      for (Value value : isSet ? typed.value().asList() : List.of(typed.value())) {
        ByteWriter input = FieldPathCodec.encode(path, new ByteWriter().writeLong(exportId));
        if (value instanceof Value.NumberValue) {
          // A program that saves the file again may spell the number differently.
          input.writeBoolean(true).writeRaw(TermCodec.encode(value));
        } else {
          value.encode(input.writeBoolean(false));
        }
        hashes.add(
            Value.of(Long.toHexString(ContentDigest.hashBytes(input.array(), 0, input.size()))));
      }
    }
    return hashes;
  }
}
