package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each actor, the last coordinator terms that made its admitted epochs. Two sites with
 * different term ids for one epoch hold different branches of a site that was rolled back. Unlike
 * the summaries, it outlasts any split, and a catch-up brings it.
 */
@Encoded
public record CoordinatorTermHistory(SortedMap<@Fixed Integer, List<Term>> termsByActor) {
  static final CoordinatorTermHistory EMPTY = new CoordinatorTermHistory(new TreeMap<>());

  static final int UNKNOWN = 0;

  /** Lets a site that was restored from a recent backup be compared too. */
  private static final int MIN_RETAINED_TERM_COUNT = 64;

  /** The epochs from {@code firstEpoch} to the next term's. */
  public record Term(long firstEpoch, @Fixed int id) {}

  /** Returns the term id of each epoch of {@code vector} for which it is known. */
  VersionVector getTermIds(VersionVector vector) {
    VersionVector termIds = VersionVector.EMPTY;
    for (int actor : termsByActor.keySet()) {
      termIds = termIds.with(actor, getTermId(actor, vector.get(actor)));
    }
    return termIds;
  }

  /** Returns whether {@code epoch} is known to have another term than {@code termId}. */
  boolean hasOtherTerm(int actor, long epoch, long termId) {
    int knownId = getTermId(actor, epoch);
    return knownId != termId && knownId != UNKNOWN && termId != UNKNOWN;
  }

  /** Returns this history without the terms that ended before the epochs of {@code vector}. */
  CoordinatorTermHistory dropBefore(VersionVector vector) {
    return dropTerms(vector, 1);
  }

  /** Returns this history without old terms, up to the epochs that all sites have admitted. */
  CoordinatorTermHistory trimAcknowledged(VersionVector admittedEverywhere) {
    return dropTerms(admittedEverywhere, MIN_RETAINED_TERM_COUNT);
  }

  /** Returns whether so many terms follow {@code epoch} that any site may have dropped its term. */
  boolean mayHaveTrimmed(int actor, long epoch) {
    return getTerms(actor).stream().filter(term -> term.firstEpoch() > epoch).count()
        >= MIN_RETAINED_TERM_COUNT;
  }

  private CoordinatorTermHistory dropTerms(VersionVector vector, int minRetainedCount) {
    SortedMap<Integer, List<Term>> kept = new TreeMap<>(termsByActor);
    kept.replaceAll(
        (actor, terms) -> {
          int start = Math.max(0, terms.size() - minRetainedCount);
          while (start > 0 && terms.get(start).firstEpoch() > vector.get(actor)) {
            start--;
          }
          return start == 0 ? terms : List.copyOf(terms.subList(start, terms.size()));
        });
    return new CoordinatorTermHistory(kept);
  }

  /** Returns the actors whose epoch in {@code vector} is {@code admitted} with another term id. */
  List<Integer> listMismatches(
      VersionVector admitted, VersionVector vector, VersionVector termIds) {
    return termsByActor.keySet().stream()
        .filter(
            actor ->
                vector.get(actor) <= admitted.get(actor)
                    && hasOtherTerm(actor, vector.get(actor), termIds.get(actor)))
        .toList();
  }

  /** Returns this history with the terms of the newly admitted {@code span}. */
  CoordinatorTermHistory append(HistorySpan span) {
    CoordinatorTermHistory result = this;
    long epoch = span.firstEpoch();
    for (byte[] summary : span.summaries()) {
      result =
          result.append(span.actor(), new Term(epoch++, EpochSummary.fromBytes(summary).termId()));
    }
    return result;
  }

  /**
   * Returns this history with what {@code source} knows of the epochs that {@code catchUp} admits.
   */
  CoordinatorTermHistory append(CatchUp catchUp, CoordinatorTermHistory source, int localActor) {
    CoordinatorTermHistory result = this;
    VersionVector after = catchUp.vectorAfter();
    for (int index = 0; index < after.size(); index++) {
      int actor = after.getActor(index);
      long firstEpoch = catchUp.vectorBefore().get(actor) + 1;
      if (actor != localActor && firstEpoch <= after.get(actor)) {
        result = result.append(actor, new Term(firstEpoch, source.getTermId(actor, firstEpoch)));
        for (Term term : source.getTerms(actor)) {
          if (term.firstEpoch() > firstEpoch && term.firstEpoch() <= after.get(actor)) {
            result = result.append(actor, term);
          }
        }
      }
    }
    return result;
  }

  private CoordinatorTermHistory append(int actor, Term term) {
    if (getTermId(actor, term.firstEpoch()) == term.id()) {
      return this;
    }
    List<Term> terms = new ArrayList<>(getTerms(actor));
    terms.add(term);

    SortedMap<Integer, List<Term>> updated = new TreeMap<>(termsByActor);
    updated.put(actor, List.copyOf(terms));
    return new CoordinatorTermHistory(updated);
  }

  int getTermId(int actor, long epoch) {
    for (Term term : getTerms(actor).reversed()) {
      if (term.firstEpoch() <= epoch) {
        return term.id();
      }
    }
    return UNKNOWN;
  }

  List<Term> getTerms(int actor) {
    return termsByActor.getOrDefault(actor, List.of());
  }
}
