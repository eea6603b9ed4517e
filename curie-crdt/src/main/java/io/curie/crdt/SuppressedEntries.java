package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A record's resolutions and the entries that they {@link ResolutionMerge suppress}. They are
 * stored apart from the visible entries, so reads and indexes never meet them.
 */
record SuppressedEntries(List<Entry> entries) {
  static final SuppressedEntries NONE = new SuppressedEntries(List.of());

  static SuppressedEntries decode(ByteReader reader, VersionVector actors) {
    return new SuppressedEntries(Fragments.decodeList(new ByteReader(reader.readBytes()), actors));
  }

  static void skip(ByteReader reader) {
    reader.skip(reader.readVarInt());
  }

  void encode(ByteWriter writer, VersionVector actors) {
    var list = new ByteWriter();
    Fragments.encodeList(entries, actors, list);
    writer.writeBytes(list.toByteArray());
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns the entries of the field at {@code path} and of its descendants. */
  List<Entry> list(byte[] path) {
    return Entries.selectPrefix(entries, path);
  }

  /** Returns all stored entries, which exclude the floors that were derived from a resolution. */
  List<Entry> addTo(List<Entry> visible) {
    if (isEmpty()) {
      return visible;
    }
    Set<Map.Entry<Dot, Integer>> ids = new HashSet<>();
    entries.forEach(entry -> ids.add(Map.entry(entry.getDot(), entry.ordinal())));
    return Entries.merge(
        Entries.filter(
            visible,
            entry -> !entry.isFloor() || !ids.contains(Map.entry(entry.getDot(), entry.ordinal()))),
        entries);
  }

  /** Returns false only if {@code delta} can be applied to the visible entries alone. */
  boolean mayChangeWith(Delta delta) {
    if (isEmpty() || (delta.getFieldMask() & Entries.getFieldMask(entries, List.of())) == 0) {
      return false;
    }
    return delta.applyTo(entries, List.of()).size() < entries.size()
        || delta.hasKind(EntryKey.COUNTER)
        || !retainsAllResolutions()
        || mayChangeBlank(delta);
  }

  /**
   * Returns whether {@code delta} may change the result of {@link
   * TimedBlanks#retractsConcurrentValue}.
   */
  private boolean mayChangeBlank(Delta delta) {
    long timeMillis = delta.getTimestampMillis() & Stamp.TIME_MASK;
    return entries.stream()
        .anyMatch(
            entry ->
                entry.isResolution()
                    ? hasVisibleBlank(entry)
                    : TimedBlanks.isTimedBlank(entry)
                        && timeMillis < entry.stamp().getTimeMillis());
  }

  private boolean hasVisibleBlank(Entry entry) {
    var resolution = Resolution.of(entry);
    return TimedBlanks.isEdit(resolution)
        && resolution.selectDiscarded(list(entry.copyPrefix(entry.pathLength()))).size()
            < resolution.discarded().size();
  }

  /** Returns whether each resolution stays, whatever happens to the visible entries. */
  private boolean retainsAllResolutions() {
    return entries.stream().filter(Entry::isResolution).allMatch(this::observesSuppressedValue);
  }

  private boolean observesSuppressedValue(Entry resolution) {
    VersionVector observed = Resolution.of(resolution).observed();
    return list(resolution.copyPrefix(resolution.pathLength())).stream()
        .filter(entry -> !entry.isResolution() && entry.getKind() != EntryKey.COUNTER)
        .anyMatch(entry -> entry.getDot().isCoveredBy(observed));
  }
}
