package io.curie.partition.history;

import io.curie.protocol.Encoded;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deltas whose history neither a partition nor any of its sources is known to hold. Unlike a
 * gap, such a range omits what a restore has brought, and outlasts the retirement of its actor.
 */
final class MissingHistory {
  /** The incarnations {@code drainedActors} have sent all that they will ever have of the range. */
  @Encoded
  record Entry(HistoryGap range, List<Integer> drainedActors) {}

  private final Map<Integer, Entry> entriesByActor = new TreeMap<>();

  MissingHistory(List<Entry> saved) {
    saved.forEach(entry -> entriesByActor.put(entry.range().actor(), entry));
  }

  List<Entry> save() {
    return List.copyOf(entriesByActor.values());
  }

  List<HistoryGap> listRanges() {
    return entriesByActor.isEmpty()
        ? List.of()
        : entriesByActor.values().stream().map(Entry::range).toList();
  }

  @Nullable HistoryGap findRange(int actor) {
    Entry entry = entriesByActor.get(actor);
    return entry == null ? null : entry.range();
  }

  boolean isDrained(int actor, int sourceActor) {
    Entry entry = entriesByActor.get(actor);
    return entry == null || entry.drainedActors().contains(sourceActor);
  }

  void addRange(@Nullable HistoryGap added) {
    HistoryGap range = added == null ? null : HistoryGap.span(added, findRange(added.actor()));
    if (range != null) {
      entriesByActor.put(range.actor(), new Entry(range, List.of()));
    }
  }

  /** Notes that the partition has got the history of {@code pulled}, except {@code remaining}. */
  void narrowRange(HistoryGap pulled, @Nullable HistoryGap remaining) {
    int actor = pulled.actor();
    Entry entry = entriesByActor.remove(actor);
    if (entry == null) {
      return;
    }
    HistoryGap range = entry.range();
    HistoryGap outside =
        HistoryGap.span(
            range.intersect(new HistoryGap(actor, 0, pulled.afterSequence())),
            range.intersect(new HistoryGap(actor, pulled.lastSequence(), Long.MAX_VALUE)));
    HistoryGap narrowed = HistoryGap.span(outside, range.intersect(remaining));
    if (narrowed != null) {
      entriesByActor.put(actor, new Entry(narrowed, entry.drainedActors()));
    }
  }

  void markDrained(HistoryGap pulled, int sourceActor) {
    Entry entry = entriesByActor.get(pulled.actor());
    if (entry != null && entry.range().equals(entry.range().intersect(pulled))) {
      List<Integer> actors =
          Stream.concat(entry.drainedActors().stream(), Stream.of(sourceActor)).distinct().toList();
      entriesByActor.put(pulled.actor(), new Entry(entry.range(), actors));
    }
  }
}
