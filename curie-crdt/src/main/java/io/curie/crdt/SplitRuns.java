package io.curie.crdt;

import io.curie.crdt.BaseTerms.Span;
import io.curie.crdt.JobHistory.Change;
import io.curie.crdt.JobHistory.Role;
import io.curie.crdt.JobHistory.Step;
import io.curie.crdt.Subtraction.Part;
import io.curie.protocol.HistoryEntry.Operation;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one counter's history tells of the runs that a {@link Fork} has split or renamed. The
 * entries of a rejoined write keep their written names and amounts. A split-off run counts its
 * amounts from the fork, and its total does not tell where that is.
 */
final class SplitRuns {
  /** By a run's present name, the last point that it is known to hold. */
  private final Map<Dot, RunPoint> lastPoints = new HashMap<>();

  /** Like {@link #lastPoints}, with the sequences that only a revert shows. */
  private final Map<Dot, Long> lastSequences = new HashMap<>();

  /** By salvage actor, the sequence of its first known write. */
  private final Map<Integer, Long> firstSequences = new HashMap<>();

  /** Reads the slot of {@code changes}, whose entries in the record are {@code current}. */
  SplitRuns(JobHistory history, List<Change> changes, List<Entry> current) {
    addEntries(current);
    for (Change change : changes) {
      Step step = change.step();
      if (step.presentActor == step.write.actor()) {
        addEntries(change.slot().before());
        addEntries(change.slot().after());
      } else {
        firstSequences.merge(step.presentActor, step.write.getWrittenDot().sequence(), Math::min);
      }
    }
    if (lastPoints.keySet().stream().anyMatch(run -> Actor.isSalvageActor(run.actor()))) {
      history.listSteps(Role.FOREIGN).stream()
          .filter(
              step ->
                  step.presentActor == step.write.actor()
                      && step.write.operation() == Operation.REVERT)
          .forEach(step -> addCancellations(step, changes.getFirst().slot().key()));
    }
  }

  private void addCancellations(Step revert, byte[] slotKey) {
    var details = revert.write.decodeEffect().details();
    for (Entry entry : details == null ? List.<Entry>of() : details.cancellations()) {
      if (entry.startsWith(slotKey)) {
        for (Cancellation.Run run : Cancellation.of(entry).runs()) {
          lastSequences.merge(run.dot(), run.parts().getLast().sequence(), Math::max);
        }
      }
    }
  }

  private void addEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      if (Counters.isContinuable(entry)) {
        addPoint(Counters.getRun(entry), RunPoint.of(entry));
      } else if (Counters.isSubtraction(entry)) {
        Subtraction subtraction = Subtraction.of(entry);
        for (Part part : subtraction.parts()) {
          lastSequences.merge(subtraction.getRun(part), part.sequence(), Math::max);
        }
      } else if (Counters.hasTerms(entry)) {
        // A span that reaches into a renamed one has its written name.
        List<Span> spans = BaseTerms.of(entry).spans();
        spans.stream()
            .filter(span -> spans.stream().noneMatch(other -> overlapsRenamed(span, other)))
            .forEach(span -> addPoint(span.run(), span.upper()));
      }
    }
  }

  private void addPoint(Dot run, RunPoint point) {
    lastPoints.merge(run, point, RunPoint::max);
    lastSequences.merge(run, point.sequence(), Math::max);
  }

  private static boolean overlapsRenamed(Span span, Span other) {
    return isRenamed(span.run(), other.run())
        && other.upper().sequence() <= span.upper().sequence();
  }

  /** Returns the last known point that precedes the increments with the name {@code run}. */
  RunPoint getStart(Dot run) {
    long sequence =
        lastSequences.entrySet().stream()
            .filter(other -> isOrigin(other.getKey(), other.getValue(), run))
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(0);
    return new RunPoint(sequence, BigInteger.ZERO);
  }

  /**
   * Returns whether {@code run} was split off {@code origin}, which holds {@code sequence}. After a
   * rollback, an unrelated run of the other branch can have the same written name.
   */
  private boolean isOrigin(Dot origin, long sequence, Dot run) {
    return isRenamed(origin, run)
        && sequence < firstSequences.getOrDefault(run.actor(), Long.MAX_VALUE)
        && sequence < lastSequences.getOrDefault(run, Long.MAX_VALUE);
  }

  /** Returns whether a rejoin may have given increments of {@code run} the name {@code other}. */
  private static boolean isRenamed(Dot run, Dot other) {
    return run.sequence() == other.sequence()
        && Actor.isSalvageSuccessor(run.actor(), other.actor());
  }

  /** Returns what the amounts under the name {@code run} lack of those under its written name. */
  private BigInteger getAmountAtStart(Dot run) {
    return lastPoints.entrySet().stream()
        .filter(other -> isOrigin(other.getKey(), other.getValue().sequence(), run))
        .map(other -> other.getValue().amount())
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  /**
   * Returns the union of the {@code spans} in any part of {@code run}, with its name and amounts.
   */
  List<Span> convertSpans(List<Span> spans, Dot run) {
    List<Span> converted = new ArrayList<>();
    for (Span span : spans) {
      if (BaseTerms.isSameDot(span.run(), run)) {
        BigInteger offset = getAmountAtStart(run).subtract(getAmountAtStart(span.run()));
        RunPoint lower = span.lower().max(getStart(span.run())).subtract(offset);
        converted.add(new Span(run, getStart(run).max(lower), span.upper().subtract(offset)));
      }
    }
    converted.removeIf(span -> span.upper().sequence() <= span.lower().sequence());
    return BaseTerms.mergeSpans(converted);
  }

  /** Returns what {@code others} leave of {@code span}, whichever names they have. */
  List<Span> subtractSpans(Span span, List<Span> others) {
    return convertSpans(List.of(span), span.run()).stream()
        .flatMap(own -> own.subtract(convertSpans(others, span.run())).stream())
        .toList();
  }

  /** Returns {@code spans} and their copies under the names that rejoins have given their runs. */
  List<Span> addRenamedSpans(List<Span> spans) {
    List<Span> named = new ArrayList<>(spans);
    for (Span span : spans) {
      for (int actor : firstSequences.keySet()) {
        var run = new Dot(actor, span.run().sequence());
        if (isRenamed(span.run(), run)) {
          named.addAll(convertSpans(List.of(span), run));
        }
      }
    }
    return named;
  }

  /** Like {@link #addRenamedSpans}, for an {@code assignment} of the history. */
  Entry addRenamedTerms(Entry assignment) {
    if (firstSequences.isEmpty() || !Counters.hasTerms(assignment)) {
      return assignment;
    }
    BaseTerms terms = BaseTerms.of(assignment);
    return Counters.replaceTerms(
        assignment,
        Counters.getAmount(assignment),
        Counters.listIncludedFloors(assignment),
        terms.withSpans(BaseTerms.mergeSpans(addRenamedSpans(terms.spans()))),
        assignment.stamp());
  }

  /** Returns {@code spans} without the renamed copies of others. */
  static List<Span> removeRenamedSpans(List<Span> spans) {
    return spans.stream()
        .filter(
            span ->
                spans.stream()
                    .noneMatch(
                        other ->
                            isRenamed(other.run(), span.run())
                                && other.lower().sequence() <= span.lower().sequence()
                                && span.upper().sequence() <= other.upper().sequence()))
        .toList();
  }
}
