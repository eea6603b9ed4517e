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
  /**
   * One actor's range.
   *
   * @param drainedActors the incarnations that have sent all that they will ever have of the range
   * @param lossDay the day on which its gap ended, which none of its writes follows; or {@link
   *     HistoryIndex#NO_DAY} before that
   * @param jobs those of the writes whose history is missing
   */
  @Encoded
  record Entry(HistoryGap range, List<Integer> drainedActors, int lossDay, JobSet jobs) {}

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

  JobSet getJobs() {
    return entriesByActor.values().stream().map(Entry::jobs).reduce(JobSet.EMPTY, JobSet::union);
  }

  JobSet getJobs(int actor) {
    Entry entry = entriesByActor.get(actor);
    return entry == null ? JobSet.EMPTY : entry.jobs();
  }

  /** Implements {@link HistoryView#listMissingActorsSince}. */
  List<Integer> listActorsSince(int firstDay, @Nullable String job) {
    return entriesByActor.values().stream()
        .filter(
            entry -> entry.lossDay() >= firstDay && (job == null || entry.jobs().mayContain(job)))
        .map(entry -> entry.range().actor())
        .toList();
  }

  /** Notes that the gap of {@code actor} has ended on {@code day}. */
  void recordLoss(int actor, int day) {
    entriesByActor.computeIfPresent(
        actor, (_, entry) -> new Entry(entry.range(), entry.drainedActors(), day, entry.jobs()));
  }

  @Nullable HistoryGap findRange(int actor) {
    Entry entry = entriesByActor.get(actor);
    return entry == null ? null : entry.range();
  }

  boolean isDrained(int actor, int sourceActor) {
    Entry entry = entriesByActor.get(actor);
    return entry == null || entry.drainedActors().contains(sourceActor);
  }

  void addRange(@Nullable HistoryGap added, JobSet jobs) {
    HistoryGap range = added == null ? null : HistoryGap.span(added, findRange(added.actor()));
    if (range != null) {
      entriesByActor.put(
          range.actor(),
          new Entry(range, List.of(), HistoryIndex.NO_DAY, jobs.union(getJobs(range.actor()))));
    }
  }

  /** Notes that the partition has got the history of {@code pulled}, except {@code remaining}. */
  void narrowRange(HistoryGap pulled, @Nullable HistoryGap remaining, JobSet remainingJobs) {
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
      JobSet jobs = outside == null ? entry.jobs().intersect(remainingJobs) : entry.jobs();
      entriesByActor.put(actor, new Entry(narrowed, entry.drainedActors(), entry.lossDay(), jobs));
    }
  }

  void markDrained(HistoryGap pulled, int sourceActor) {
    Entry entry = entriesByActor.get(pulled.actor());
    if (entry != null && entry.range().equals(entry.range().intersect(pulled))) {
      List<Integer> actors =
          Stream.concat(entry.drainedActors().stream(), Stream.of(sourceActor)).distinct().toList();
      entriesByActor.put(
          pulled.actor(), new Entry(entry.range(), actors, entry.lossDay(), entry.jobs()));
    }
  }
}
