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
import java.util.Map;
import java.util.Objects;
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
    /** A delete, unless it removes nothing from an unmarked record. */
    DELETE,
    /** A keep of a marked record. */
    KEEP
  }

  /**
   * An accepted write, with the tokens that it wrote, removed and discarded.
   *
   * @param confirmed the increments in the number that a form has changed, which it writes again
   * @param path the edited field, or null for a delete or a creation
   */
  record Operation(
      String site,
      VersionVector dependencies,
      VersionVector readSequences,
      Delta delta,
      Set<String> written,
      Set<String> confirmed,
      Set<String> removed,
      Set<String> kept,
      @Nullable FieldPath path,
      boolean isDiscard,
      CrdtRecord before,
      CrdtRecord after,
      Set<String> discarded,
      Effect effect) {
    boolean isKnownTo(VersionVector sequences) {
      return delta.getDot().isCoveredBy(sequences);
    }

    boolean isConcurrentWith(Operation other) {
      return !equals(other) && !isKnownTo(other.dependencies) && !other.isKnownTo(dependencies);
    }
  }

  final List<Operation> operations = new ArrayList<>();

  /** Checks that a read of {@code replica} shows exactly the live tokens, under their sites. */
  void checkReplica(Replica replica) {
    Set<String> visible = listTokens(replica);
    Set<String> removed = collectTokens(replica.sequences, Operation::removed);
    Set<String> live =
        Sets.difference(collectTokens(replica.sequences, Operation::written), removed);
    Set<String> unconfirmed =
        Sets.difference(visible, listConfirmedTokens(replica.sequences, VersionVector.EMPTY));
    assertThat(Sets.difference(unconfirmed, live)).as("tokens that returned").isEmpty();
    assertThat(
            Sets.difference(
                Sets.difference(live, visible),
                collectTokens(replica.sequences, Operation::discarded)))
        .as("hidden tokens")
        .isEmpty();
    checkConfirmedTokens(replica, visible);
    List<Operation> known =
        operations.stream().filter(each -> each.isKnownTo(replica.sequences)).toList();
    for (Operation discard : known) {
      for (String token : Sets.intersection(unconfirmed, discard.discarded)) {
        assertThat(known.stream().anyMatch(other -> mayRestore(other, discard, token)))
            .as("a concurrent discard kept %s, which returned", token)
            .isTrue();
      }
    }
    checkDiscardsLeaveAValue(replica, known, live);
    if (replica.record.isPresent()) {
      RecordBody body = replica.read();
      assertThat(replica.record.hasConflicts())
          .isEqualTo(body.deletedConcurrently() || !body.conflicts().isEmpty());
      body.conflicts().values().forEach(candidates -> candidates.forEach(this::checkSite));
      checkMark(body, replica.sequences);
    }
  }

  /** The number that a form has changed stays with its increment, unless a discard names it. */
  private void checkConfirmedTokens(Replica replica, Set<String> visible) {
    Set<String> required =
        collectTokens(
            replica.sequences,
            form ->
                visible.containsAll(form.written) && !isReplaced(form, replica.sequences)
                    ? form.confirmed
                    : Set.of());
    assertThat(
            Sets.difference(
                Sets.difference(required, visible),
                collectTokens(replica.sequences, Operation::discarded)))
        .as("confirmed tokens that are hidden")
        .isEmpty();
  }

  /**
   * Returns whether a form among {@code sequences} has read {@code form}, and changed its counter.
   */
  private boolean isReplaced(Operation form, VersionVector sequences) {
    return !form.confirmed.isEmpty()
        && operations.stream()
            .anyMatch(
                later ->
                    later.isKnownTo(sequences)
                        && !later.confirmed.isEmpty()
                        && later.path.equals(form.path)
                        && form.isKnownTo(later.readSequences)
                        && listTokens(readBody(later.before), List.of()).containsAll(form.written));
  }

  /**
   * Returns whether {@code other} kept {@code token} concurrently with {@code discard}: in the same
   * field, or in an object that it preferred to one with another value of that field. A counter is
   * kept as a whole.
   */
  private static boolean mayRestore(Operation other, Operation discard, String token) {
    if (!other.isDiscard
        || !other.isConcurrentWith(discard)
        || !discard.path.startsWith(other.path)) {
      return false;
    }
    Set<String> kept = listTokens(readBody(other.after), discard.path.segments());
    return (kept.contains(token)
            || (isIncrement(token) && kept.stream().anyMatch(LiveValuesModel::isIncrement)))
        && (discard.path.equals(other.path)
            || !listValues(other.before, discard.path)
                .equals(listValues(other.after, discard.path)));
  }

  private static RecordBody readBody(CrdtRecord record) {
    return record.isPresent()
        ? RecordBody.fromBytes(record.render(null, Replica.SITE_NAMES))
        : new RecordBody(new Value.ObjectValue(Map.of()), Map.of(), false);
  }

  private static boolean isIncrement(String token) {
    return token.startsWith("increment");
  }

  private void checkMark(RecordBody body, VersionVector sequences) {
    if (hasUndeletedCreation(sequences)) {
      assertThat(body.deletedConcurrently()).as("mark without a delete").isFalse();
      return;
    }
    List<Operation> keeps = listOperations(sequences, Effect.KEEP);
    Predicate<Operation> isOverruled =
        delete -> keeps.stream().anyMatch(keep -> delete.isKnownTo(keep.readSequences));
    assertThat(body.deletedConcurrently())
        .as("mark after a delete")
        .isEqualTo(!listOperations(sequences, Effect.DELETE).stream().allMatch(isOverruled));
  }

  boolean hasUndeletedCreation(VersionVector sequences) {
    List<Operation> deletes = listOperations(sequences, Effect.DELETE);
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
      Replica replica, List<Operation> known, Set<String> live) {
    List<Operation> discards = known.stream().filter(each -> !each.discarded.isEmpty()).toList();
    for (Operation first : discards) {
      Set<String> tokens = Sets.union(first.kept, first.discarded);
      List<Operation> others =
          discards.stream()
              .filter(
                  other -> !other.equals(first) && !Collections.disjoint(other.discarded, tokens))
              .toList();
      if (others.size() == 1
          && live.containsAll(tokens)
          && !Collections.disjoint(others.getFirst().kept, tokens)
          && Collections.disjoint(listTokens(replica), tokens)) {
        // Both may have kept a null or an empty object, which only another write can remove.
        assertThat(listValues(first.after, first.path))
            .as("kept beside %s", tokens)
            .anyMatch(value -> listTokens(value).isEmpty());
        if (known.stream().noneMatch(write -> mayRemoveKeptValue(write, first))) {
          assertThat(listValues(replica.record, first.path))
              .as("values left of %s", tokens)
              .isNotEmpty();
        }
      }
    }
  }

  private static boolean mayRemoveKeptValue(Operation write, Operation discard) {
    return !write.isDiscard
        && !write.isKnownTo(discard.dependencies)
        && (write.path == null
            || write.path.startsWith(discard.path)
            || discard.path.startsWith(write.path));
  }

  /** Returns the values at {@code path} that a read displays or lists in any conflict. */
  private static List<Value> listValues(CrdtRecord record, FieldPath path) {
    RecordBody body = readBody(record);
    List<String> names = path.segments();
    List<Value> values = new ArrayList<>();
    values.add(findMember(body.fields(), names));
    body.conflicts()
        .forEach(
            (conflictPath, candidates) -> {
              if (path.startsWith(conflictPath)) {
                List<String> suffix = names.subList(conflictPath.segments().size(), names.size());
                candidates.forEach(candidate -> values.add(findMember(candidate.value(), suffix)));
              }
            });
    values.removeIf(Objects::isNull);
    return values;
  }

  /** Returns what the remaining forms among {@code sequences}, except the read ones, confirm. */
  Set<String> listConfirmedTokens(VersionVector sequences, VersionVector readSequences) {
    Set<String> removed = collectTokens(sequences, Operation::removed);
    return collectTokens(
        sequences,
        form ->
            form.isKnownTo(readSequences)
                    || !Collections.disjoint(form.written, removed)
                    || isReplaced(form, sequences)
                ? Set.of()
                : form.confirmed);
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
