package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells which revert has added an entry. The dots of a revert are consecutive, and its {@link
 * Existence#REVERT} entry holds how many of them precede and follow its own.
 */
final class RevertDots {
  private record Span(Entry revert, long lastSequence) {}

  private final NavigableMap<Dot, Span> spansByFirstDot =
      new TreeMap<>(Comparator.comparingInt(Dot::actor).thenComparingLong(Dot::sequence));

  RevertDots(EntryReader reader) {
    for (Entry revert : listEntries(reader)) {
      ByteReader value = revert.readValue();
      value.skip(1);
      Dot dot = revert.getDot();
      var first = new Dot(dot.actor(), dot.sequence() - value.readVarInt());
      spansByFirstDot.put(first, new Span(revert, dot.sequence() + value.readVarInt()));
    }
  }

  static List<Entry> listEntries(EntryReader reader) {
    return Entries.filter(reader.list(EntryKey.EXISTENCE_KEY), Existence::isRevert);
  }

  /** Returns the value of the entry in delta {@code index} of a revert's {@code deltaCount}. */
  static byte[] encodeValue(int index, int deltaCount) {
    return new ByteWriter()
        .writeRaw(Existence.REVERT.toValue())
        .writeVarInt(index)
        .writeVarInt(deltaCount - index - 1)
        .toByteArray();
  }

  /** Returns the {@link Existence#REVERT} entry of the revert that added {@code entry}, or null. */
  @Nullable Entry findRevert(Entry entry) {
    Dot dot = entry.getDot();
    Map.Entry<Dot, Span> span = spansByFirstDot.floorEntry(dot);
    return span != null
            && span.getKey().actor() == dot.actor()
            && dot.sequence() <= span.getValue().lastSequence
        ? span.getValue().revert
        : null;
  }
}
