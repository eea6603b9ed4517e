package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A plain model of one record in which every register, set element and increment is a unique token.
 * Increments are powers of two, so a counter's sum names them. The model has no dots or contexts.
 */
final class LiveValuesModel {
  /** What a write means for the mark {@code deleted_concurrently}. */
  enum Effect {
    NONE,
    CREATE,
    /** A delete in a site that knows of a creation which no delete has read. */
    FIRST_DELETE,
    LATER_DELETE,
    /** An edit of an empty marked record, whose fields may have been deleted or unset. */
    REFILL,
    /** A keep of a marked record. */
    KEEP
  }

  /** An accepted write, with the tokens that it wrote, removed and discarded. */
  record Operation(
      String site,
      VersionVector dependencies,
      VersionVector readSequences,
      Delta delta,
      Set<String> written,
      Set<String> removed,
      Set<String> kept,
      @Nullable FieldPath discardPath,
      Set<String> discarded,
      Effect effect) {
    boolean isKnownTo(VersionVector sequences) {
      return delta.getDot().isCoveredBy(sequences);
    }
  }

  final List<Operation> operations = new ArrayList<>();

  /** Checks that a read of {@code replica} shows exactly the live tokens, under their sites. */
  void checkReplica(Replica replica) {
    Set<String> visible = listTokens(replica);
    Set<String> removed = collectTokens(replica.sequences, Operation::removed);
    Set<String> live =
        Sets.difference(collectTokens(replica.sequences, Operation::written), removed);
    assertThat(Sets.difference(visible, live)).as("tokens that returned").isEmpty();
    assertThat(
            Sets.difference(
                Sets.difference(live, visible),
                collectTokens(replica.sequences, Operation::discarded)))
        .as("hidden tokens")
        .isEmpty();
    List<Operation> known =
        operations.stream().filter(each -> each.isKnownTo(replica.sequences)).toList();
    for (Operation discard : known) {
      // Only a concurrent discard of the same field or of an ancestor can restore a value.
      List<Operation> others =
          known.stream()
              .filter(
                  other ->
                      discard.discardPath != null
                          && other.discardPath != null
                          && discard.discardPath.startsWith(other.discardPath))
              .toList();
      if (others.stream()
          .allMatch(
              other ->
                  other.equals(discard)
                      || other.isKnownTo(discard.dependencies)
                      || discard.isKnownTo(other.dependencies))) {
        assertThat(Sets.intersection(visible, discard.discarded))
            .as("discarded tokens that returned")
            .isEmpty();
      }
    }
    checkDiscardsLeaveAValue(known, visible, live);
    if (replica.record.isPresent()) {
      RecordBody body = replica.read();
      assertThat(replica.record.hasConflicts())
          .isEqualTo(body.deletedConcurrently() || !body.conflicts().isEmpty());
      body.conflicts().values().forEach(candidates -> candidates.forEach(this::checkSite));
      checkMark(body, replica.sequences);
    }
  }

  private void checkMark(RecordBody body, VersionVector sequences) {
    if (hasUndeletedCreation(sequences)) {
      assertThat(body.deletedConcurrently()).as("mark without a delete").isFalse();
      return;
    }
    List<Operation> keeps = listOperations(sequences, Effect.KEEP);
    Predicate<Operation> isOverruled =
        delete -> keeps.stream().anyMatch(keep -> delete.isKnownTo(keep.readSequences));
    // A first delete leaves no trace, so a keep may overrule those that it has not read too.
    if (keeps.isEmpty()
        || !listOperations(sequences, Effect.LATER_DELETE).stream().allMatch(isOverruled)) {
      assertThat(body.deletedConcurrently()).as("mark after a delete").isTrue();
    } else if (listOperations(sequences, Effect.FIRST_DELETE).stream().allMatch(isOverruled)
        && listOperations(sequences, Effect.REFILL).stream().allMatch(isOverruled)
        && !body.fields().members().isEmpty()) {
      assertThat(body.deletedConcurrently()).as("mark after a keep").isFalse();
    }
  }

  boolean hasUndeletedCreation(VersionVector sequences) {
    List<Operation> deletes = listOperations(sequences, Effect.FIRST_DELETE);
    return listOperations(sequences, Effect.CREATE).stream()
        .anyMatch(
            creation ->
                deletes.stream().noneMatch(delete -> creation.isKnownTo(delete.readSequences)));
  }

  private List<Operation> listOperations(VersionVector sequences, Effect effect) {
    return operations.stream()
        .filter(each -> each.effect == effect && each.isKnownTo(sequences))
        .toList();
  }

  private void checkSite(Candidate candidate) {
    if (candidate.value() instanceof Value.StringValue(String token) && !token.isEmpty()) {
      assertThat(operations)
          .anyMatch(each -> each.written.contains(token) && each.site.equals(candidate.site()));
    }
  }

  /** Two concurrent discards never remove all values of a field in which each kept some. */
  private static void checkDiscardsLeaveAValue(
      List<Operation> known, Set<String> visible, Set<String> live) {
    List<Operation> discards = known.stream().filter(each -> !each.discarded.isEmpty()).toList();
    for (Operation first : discards) {
      Set<String> tokens = Sets.union(first.kept, first.discarded);
      List<Operation> others =
          discards.stream()
              .filter(
                  other -> !other.equals(first) && !Collections.disjoint(other.discarded, tokens))
              .toList();
      if (others.size() == 1
          && !first.kept.isEmpty()
          && live.containsAll(tokens)
          && !Collections.disjoint(others.getFirst().kept, tokens)) {
        assertThat(Sets.intersection(visible, tokens)).as("visible of %s", tokens).isNotEmpty();
      }
    }
  }

  Set<String> collectTokens(VersionVector sequences, Function<Operation, Set<String>> getTokens) {
    return operations.stream()
        .filter(each -> each.isKnownTo(sequences))
        .map(getTokens)
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  static Set<String> listTokens(Replica replica) {
    return replica.record.isPresent() ? listTokens(replica.read(), List.of()) : Set.of();
  }

  /**
   * Returns the tokens that {@code body} displays or lists in a conflict, at or below {@code path}.
   */
  static Set<String> listTokens(RecordBody body, List<String> path) {
    Set<String> tokens = listTokens(findMember(body.fields(), path));
    body.conflicts()
        .forEach(
            (conflictPath, candidates) -> {
              int length = Math.min(path.size(), conflictPath.segments().size());
              if (path.subList(0, length).equals(conflictPath.segments().subList(0, length))) {
                candidates.forEach(
                    candidate ->
                        tokens.addAll(
                            listTokens(
                                findMember(candidate.value(), path.subList(length, path.size())))));
              }
            });
    return tokens;
  }

  static Set<String> listTokens(@Nullable Value value) {
    Set<String> tokens = new HashSet<>();
    switch (value) {
      case Value.StringValue(String text) when !text.isEmpty() -> tokens.add(text);
      case Value.NumberValue sum ->
          BitSet.valueOf(new long[] {sum.asLong()}).stream()
              .forEach(bit -> tokens.add("increment" + bit));
      case Value.ArrayValue array ->
          array.elements().forEach(element -> tokens.addAll(listTokens(element)));
      case Value.ObjectValue object ->
          object.members().values().forEach(member -> tokens.addAll(listTokens(member)));
      case null, default -> {}
    }
    return tokens;
  }

  private static @Nullable Value findMember(Value value, List<String> path) {
    if (path.isEmpty()) {
      return value;
    }
    return value instanceof Value.ObjectValue object ? object.get(new FieldPath(path)) : null;
  }
}
