package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks random writes of three sites to one field against a plain model: each value of a counter
 * is an assigned number plus the increments that neither its assignment nor a removal observed.
 */
final class CounterPropertyTest {
  private static final int STEP_COUNT = 40;

  /** Each increment is another power of 2 below this, so no two errors cancel out. */
  private static final long ASSIGNMENT_UNIT = 1L << STEP_COUNT;

  private enum Kind {
    REMOVAL,
    DISCARD,
    EQUAL_COPY,
    INCREMENT,
    ASSIGNMENT,
    REGISTER
  }

  /** An accepted write. */
  private static final class Operation {
    final Set<Operation> removed = new HashSet<>();
    final Set<Operation> discarded = new HashSet<>();
    final Set<Operation> kept = new HashSet<>();

    /**
     * The values that a discard's user chose: writes, or INCREMENT for a counter without
     * assignment.
     */
    final Set<Object> chosenValues = new HashSet<>();

    Kind kind = Kind.REMOVAL;
    long amount;

    /** The bits of the increments that the number of an assignment or an equal copy includes. */
    long includedAmounts;

    VersionVector dependencies;
    boolean mayBeRefused;

    /** Whether this assignment is the base of a difference. */
    boolean isBase;

    Dot dot;
    Dot run;
    Delta delta;

    boolean isSameRun(Operation other) {
      return run.equals(other.run);
    }

    boolean isKnownTo(VersionVector sequences) {
      return dot.isCoveredBy(sequences);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void counterIsAnAssignedNumberPlusTheUnobservedIncrements(boolean copiesDisplayedNumbers) {
    Seeds.runEach(
        500,
        seed -> {
          var history = new History(seed, copiesDisplayedNumbers);
          try {
            history.runSteps();
          } catch (AssertionError e) {
            throw new AssertionError(String.join("\n", history.log), e);
          }
        });
  }

  private static final class History {
    private final List<Replica> sites = List.of(new Replica(0), new Replica(1), new Replica(2));
    private final List<Replica> reads = new ArrayList<>();
    private final List<Operation> operations = new ArrayList<>();
    private final List<Long> idempotentAmounts = new ArrayList<>();
    private final List<String> log = new ArrayList<>();
    private final Random random;
    private final FieldPath path;
    private final boolean copiesDisplayedNumbers;
    private int incrementCount;

    /** Every 16th seed starts with a fragmented record. */
    History(long seed, boolean copiesDisplayedNumbers) {
      this.copiesDisplayedNumbers = copiesDisplayedNumbers;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      path = FieldPath.parse(random.nextBoolean() ? "count" : "visits.count");
      Object[] elements = IntStream.range(0, seed % 16 == 0 ? 200 : 1).boxed().toArray();
      sites.getFirst().update(builder().add("tags", elements));
      sites.forEach(site -> site.join(sites.getFirst()));
    }

    void runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        Replica site = chooseElement(sites);
        switch (random.nextInt(4)) {
          case 0 -> site.join(chooseElement(sites));
          case 1 -> deliverDeltas(site, 0.8);
          default -> {}
        }
        checkSite(site);
        runWrite(site);
        checkSite(site);
      }
      Replica joined = sites.getFirst().copy();
      sites.forEach(joined::join);
      for (Replica site : sites) {
        checkCopies(site);
        deliverDeltas(site, 1);
        checkSite(site);
        assertThat(site.record.getDigestWithFlags()).isEqualTo(joined.record.getDigestWithFlags());
        assertThat(listValues(site)).isEqualTo(listValues(joined));
      }
    }

    private void deliverDeltas(Replica site, double probability) {
      for (Operation operation : operations) {
        if (!operation.isKnownTo(site.sequences)
            && site.sequences.covers(operation.dependencies)
            && random.nextDouble() < probability) {
          site.receive(operation.delta);
        }
      }
    }

    private void runWrite(Replica site) {
      if (site.record.isPresent()) {
        reads.add(site.copy());
      }
      List<Replica> usable =
          reads.reversed().stream()
              .filter(each -> site.sequences.covers(each.sequences))
              .limit(5)
              .toList();
      Replica read = random.nextBoolean() ? usable.getFirst() : chooseElement(usable);
      var operation = new Operation();
      operation.dependencies = site.sequences;
      operation.dot = new Dot(site.actor, site.sequences.get(site.actor) + 1);
      operation.run = operation.dot;
      FieldEdit edit = drawEdit(operation, site, read);
      if (operation.kind == Kind.INCREMENT && !(edit instanceof FieldEdit.IdempotentIncrement)) {
        continueRun(operation, site);
      }
      if (edit instanceof FieldEdit.Unset
          || operation.kind == Kind.ASSIGNMENT
          || (operation.kind == Kind.REGISTER && !FieldEdit.Put.areAllConcurrent(List.of(edit)))) {
        removeDiscardedWrites(operation, edit, site, read);
      }
      Mutation mutation =
          edit instanceof FieldEdit.Unset && random.nextBoolean()
              ? Mutation.DELETE
              : new Mutation.Edit(List.of(edit), false, Requirement.NONE, Protection.VALUES);
      site.clockMillis = random.nextInt(20);
      try {
        operation.delta = site.write(mutation, read.getContext());
      } catch (CurieException e) {
        if (e.getCode() == ErrorCode.TYPE_MISMATCH) {
          assertThat(edit)
              .isInstanceOfAny(FieldEdit.Increment.class, FieldEdit.IdempotentIncrement.class);
          assertThat(listValues(site))
              .extracting(TypedValue::type)
              .containsOnly(TypedValue.Type.PLAIN);
        } else {
          assertThat(e.getCode()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
          assertThat(operation.mayBeRefused && !read.record.equals(site.record))
              .as(e.getMessage())
              .isTrue();
        }
        return;
      }
      operations.add(operation);
      if (operation.kind == Kind.INCREMENT && edit instanceof FieldEdit.FormInput) {
        addBase(operation, site, read);
      }
      log.add(
          "site=%d sequences=%s read=%s edit=%s result=%s"
              .formatted(
                  sites.indexOf(site), site.sequences, read.sequences, edit, listValues(site)));
    }

    /** A form's difference also assigns the number that it read. */
    private void addBase(Operation difference, Replica site, Replica read) {
      var base = new Operation();
      base.kind = Kind.ASSIGNMENT;
      base.isBase = true;
      base.dot = difference.dot;
      base.run = new Dot(difference.dot.actor(), STEP_COUNT + 1 + difference.dot.sequence());
      base.dependencies = difference.dependencies;
      base.delta = difference.delta;
      base.amount = listValues(read).getFirst().value().asLong();
      List<Operation> displayed = listLiveWrites(read);
      base.includedAmounts = sumIncrements(displayed) | sumIdempotentAmounts(displayed, read);
      listLiveWrites(site).stream()
          .filter(write -> write.isBase && write.isKnownTo(read.sequences))
          .forEach(base.removed::add);
      operations.add(base);
    }

    /** Returns an edit, and stores its meaning in {@code operation}. */
    private FieldEdit drawEdit(Operation operation, Replica site, Replica read) {
      List<TypedValue> values = listValues(read);
      boolean hasCounter = !values.isEmpty() && values.getFirst().type() == TypedValue.Type.COUNTER;
      Value number = Value.of(random.nextInt(1, 4) * ASSIGNMENT_UNIT);
      if (values.size() > 1 && random.nextInt(3) > 0) {
        int choice = random.nextInt(5);
        if (choice < 2) {
          return drawDiscard(operation, site, read);
        }
        if (choice == 2) {
          Value listed = chooseElement(values.subList(1, values.size())).value();
          if (!listed.equals(values.getFirst().value())) {
            assignValue(operation, read, listed, hasCounter);
          }
          return new FieldEdit.FormInput(path, TypedValue.plain(listed));
        }
        Value value = choice == 3 ? number : chooseElement(values).value();
        assignValue(operation, read, value, hasCounter);
        return new FieldEdit.SetValue(path, value);
      }
      int choice = random.nextInt(10);
      if (choice == 0) {
        operation.removed.addAll(listLiveWrites(read));
        return new FieldEdit.Unset(path);
      }
      if (choice <= 3) {
        if (copiesDisplayedNumbers) {
          number =
              listValues(chooseElement(sites)).stream()
                  .map(TypedValue::value)
                  .findFirst()
                  .orElse(number);
        }
        if (values.equals(List.of(toCounter(number)))) {
          operation.kind = Kind.EQUAL_COPY;
          operation.amount = number.asLong();
          operation.kept.addAll(selectKind(listLiveWrites(read), Kind.INCREMENT));
        } else if (!values.equals(List.of(TypedValue.plain(number)))) {
          assignValue(operation, read, number, hasCounter || values.isEmpty());
        }
        return new FieldEdit.Put(path, toCounter(number), false);
      }
      if (choice <= 6 && !hasCounter) {
        assignValue(operation, read, number, false);
        return new FieldEdit.SetValue(path, number);
      }
      if (choice == 4) {
        Value value = random.nextBoolean() ? number : values.getFirst().value();
        assignValue(operation, read, value, true);
        return new FieldEdit.SetValue(path, value);
      }
      if (choice == 5) {
        operation.mayBeRefused = true;
        Value edited = Value.of(values.getFirst().value().asLong() + drawAmount(operation));
        return new FieldEdit.FormInput(path, TypedValue.plain(edited));
      }
      if (choice == 6) {
        operation.kind = Kind.REGISTER;
        operation.amount = number.asLong();
        return new FieldEdit.Put(path, TypedValue.plain(number), true);
      }
      return choice == 7
          ? drawIdempotentIncrement(operation, site)
          : new FieldEdit.Increment(path, drawAmount(operation));
    }

    private void assignValue(Operation operation, Replica read, Value number, boolean isCounter) {
      List<TypedValue> values = listValues(read);
      TypedValue value = isCounter ? toCounter(number) : TypedValue.plain(number);
      operation.kind = isCounter ? Kind.ASSIGNMENT : Kind.REGISTER;
      operation.amount = number.asLong();
      operation.removed.addAll(listLiveWrites(read));
      if (values.contains(value)) {
        operation.includedAmounts = sumIncrements(listLiveWrites(read));
        operation.removed.removeIf(write -> write.kind == Kind.INCREMENT);
      }
      operation.includedAmounts |= sumIdempotentAmounts(listLiveWrites(read), read);
    }

    private long sumIdempotentAmounts(List<Operation> live, Replica read) {
      long observedAmounts = sumIncrements(live);
      for (Operation assignment : selectKind(live, Kind.ASSIGNMENT)) {
        observedAmounts |= getIncludedAmounts(assignment, live, read);
      }
      return observedAmounts & idempotentAmounts.stream().reduce(0L, Long::sum);
    }

    /** A write that replaces the field makes the discards that it observed final. */
    private void removeDiscardedWrites(
        Operation operation, FieldEdit edit, Replica site, Replica read) {
      List<Operation> live = listLiveWrites(site);
      for (Operation discard : listLatestDiscards(site)) {
        if (discard.isKnownTo(read.sequences)) {
          operation.removed.add(discard);
          for (Operation write : listStoredWrites(site)) {
            if (!live.contains(write) && discard.discarded.stream().anyMatch(write::isSameRun)) {
              operation.removed.add(write);
            }
          }
        }
      }
      boolean keepsIncrements =
          operation.kind == Kind.ASSIGNMENT
              && listValues(read).contains(toCounter(Value.of(operation.amount)));
      for (Operation write : listObservedWrites(site, read)) {
        boolean isSpared =
            write.kind != Kind.REGISTER
                && operation.kind == Kind.REGISTER
                && (edit instanceof FieldEdit.FormInput
                    || live.stream().anyMatch(write::isSameRun));
        if (!isSpared && !(keepsIncrements && write.kind == Kind.INCREMENT)) {
          operation.removed.add(write);
        }
      }
    }

    /** A continued run counts only if it was displayed, because a context has no other sums. */
    private List<Operation> listObservedWrites(Replica site, Replica read) {
      List<Operation> displayed = listLiveWrites(read);
      List<Operation> unread = listStoredWrites(site);
      unread.removeIf(write -> write.isKnownTo(read.sequences));
      return listStoredWrites(read).stream()
          .filter(
              write ->
                  displayed.stream().anyMatch(write::isSameRun)
                      || unread.stream().noneMatch(write::isSameRun))
          .toList();
    }

    private FieldEdit drawDiscard(Operation operation, Replica site, Replica read) {
      List<TypedValue> values = listValues(read);
      List<TypedValue> shuffled = new ArrayList<>(values);
      Collections.shuffle(shuffled, random);
      List<TypedValue> named = shuffled.subList(0, random.nextInt(1, values.size()));
      operation.mayBeRefused = true;
      List<Operation> displayed = listLiveWrites(read);
      List<Operation> live = listLiveWrites(site);
      displayed.stream()
          .filter(
              write ->
                  write.kind != Kind.INCREMENT
                      && named.contains(computeValue(write, displayed, read)))
          .forEach(operation.discarded::add);
      List<Operation> suppressed = listStoredWrites(site);
      suppressed.removeAll(live);
      boolean namesIncrements =
          named.stream().anyMatch(value -> value.type() == TypedValue.Type.COUNTER)
              && selectKind(displayed, Kind.ASSIGNMENT).stream()
                  .allMatch(
                      write -> operation.discarded.contains(write) || suppressed.contains(write))
              && !selectKind(live, Kind.INCREMENT).isEmpty();
      if (namesIncrements) {
        operation.discarded.addAll(selectKind(listObservedWrites(site, read), Kind.INCREMENT));
      }
      operation.discarded.retainAll(live);
      if (namesIncrements || !operation.discarded.isEmpty()) {
        operation.kind = Kind.DISCARD;
        keepOtherWrites(operation, live, read, namesIncrements);
        for (Operation write : suppressed) {
          boolean isInKeptRun = operation.kept.stream().anyMatch(write::isSameRun);
          (isInKeptRun ? operation.removed : operation.discarded).add(write);
        }
      }
      var candidates = read.read().conflicts().get(path);
      return new FieldEdit.Discard(
          path, named.stream().map(value -> candidates.get(values.indexOf(value)).id()).toList());
    }

    private void keepOtherWrites(
        Operation discard, List<Operation> live, Replica read, boolean namesIncrements) {
      live.stream()
          .filter(write -> discard.discarded.stream().noneMatch(write::isSameRun))
          .forEach(discard.kept::add);
      boolean isAssigned = !selectKind(live, Kind.ASSIGNMENT).isEmpty();
      // Shared increments are no value by themselves, so one of their assignments must stay.
      boolean choosesAssignment =
          !selectKind(discard.kept, Kind.ASSIGNMENT).isEmpty()
              && !selectKind(live, Kind.INCREMENT).isEmpty()
              && selectKind(listStoredWrites(discard.dependencies), Kind.ASSIGNMENT).stream()
                  .anyMatch(write -> !discard.kept.contains(write));
      for (Operation write : discard.kept) {
        if (!write.isKnownTo(read.sequences)) {
          continue;
        }
        if (write.kind == Kind.ASSIGNMENT || (write.kind == Kind.REGISTER && !choosesAssignment)) {
          discard.chosenValues.add(write);
        } else if (write.kind == Kind.INCREMENT && !isAssigned && !namesIncrements) {
          discard.chosenValues.add(Kind.INCREMENT);
        }
      }
    }

    /** Repeats an idempotent increment that {@code site} lacks, if there is one. */
    private FieldEdit drawIdempotentIncrement(Operation operation, Replica site) {
      for (long amount : idempotentAmounts) {
        if (listKnownOperations(site).stream().noneMatch(each -> each.amount == amount)) {
          operation.kind = Kind.INCREMENT;
          operation.amount = amount;
          return new FieldEdit.IdempotentIncrement(path, amount, 1);
        }
      }
      idempotentAmounts.add(drawAmount(operation));
      return new FieldEdit.IdempotentIncrement(path, operation.amount, 1);
    }

    private long drawAmount(Operation operation) {
      operation.kind = Kind.INCREMENT;
      operation.amount = 1L << incrementCount++;
      return operation.amount;
    }

    private void checkSite(Replica site) {
      List<Operation> live = listLiveWrites(site);
      boolean isAssigned = live.stream().anyMatch(write -> write.kind == Kind.ASSIGNMENT);
      List<TypedValue> values = listValues(site);
      assertThat(values)
          .as("values at %s", site.sequences)
          .containsExactlyInAnyOrderElementsOf(
              live.stream()
                  .filter(write -> write.kind != Kind.INCREMENT || !isAssigned)
                  .map(write -> computeValue(write, live, site))
                  .collect(Collectors.toSet()));
      if (listKnownOperations(site).stream().allMatch(each -> each.removed.isEmpty())) {
        assertThat(live.isEmpty())
            .as("discards left no value")
            .isEqualTo(listStoredWrites(site).isEmpty());
      }
      if (site.record.isPresent()) {
        assertThat(site.record.hasConflicts())
            .isEqualTo(values.size() > 1 || site.read().deletedConcurrently());
        checkTerms(site, values);
      }
    }

    private void checkTerms(Replica site, List<TypedValue> values) {
      FieldTerms.Versions terms =
          FieldTerms.listVersions(
              site.record.openReader(), EntryKey.encodePath(path), site.record.hasConflicts(), 100);
      List<byte[]> expected =
          values.stream().map(value -> TermCodec.encode(value.value())).toList();
      assertThat(List.of(terms.displayed()))
          .containsExactlyElementsOf(expected.stream().limit(1).toList());
      assertThat(List.of(terms.concurrent())).hasSameElementsAs(expected);
    }

    private void checkCopies(Replica site) {
      if (!site.record.isPresent()) {
        return;
      }
      RecordContent content = site.record.toContent();
      var copy = new Replica(0);
      content
          .toEditSteps()
          .forEach(
              edits ->
                  copy.write(
                      new Mutation.Edit(edits, false, Requirement.NONE, Protection.VALUES), null));
      assertThat(listValues(copy)).isEqualTo(listValues(site));
      assertThat(listValues(EventTimeTest.copyBySteps(site))).isEqualTo(listValues(site));
    }

    private TypedValue computeValue(Operation write, List<Operation> live, Replica site) {
      if (write.isBase
          && selectKind(live, Kind.ASSIGNMENT).stream().anyMatch(each -> !each.isBase)) {
        return listValues(site).getFirst();
      }
      return switch (write.kind) {
        case INCREMENT -> toCounter(Value.of(sumIncrements(live)));
        case ASSIGNMENT ->
            toCounter(
                Value.of(
                    write.amount + (sumIncrements(live) & ~getIncludedAmounts(write, live, site))));
        default -> TypedValue.plain(Value.of(write.amount));
      };
    }

    /** An assignment also includes the increments that a copy of its number found. */
    private long getIncludedAmounts(Operation assignment, List<Operation> live, Replica site) {
      return assignment.includedAmounts
          | sumIncrements(
              selectKind(listKnownOperations(site), Kind.EQUAL_COPY).stream()
                  .filter(copy -> copy.amount == assignment.amount && !assignment.isBase)
                  .flatMap(copy -> copy.kept.stream())
                  .filter(live::contains)
                  .toList());
    }

    /** The copies of an idempotent increment have the same bit. */
    private static long sumIncrements(List<Operation> writes) {
      return writes.stream()
          .filter(write -> write.kind == Kind.INCREMENT)
          .mapToLong(write -> write.amount)
          .reduce(0, (left, right) -> left | right);
    }

    private List<Operation> listStoredWrites(Replica site) {
      return listStoredWrites(site.sequences);
    }

    private List<Operation> listStoredWrites(VersionVector sequences) {
      List<Operation> known =
          operations.stream().filter(each -> each.isKnownTo(sequences)).toList();
      List<Operation> writes = new ArrayList<>(known);
      known.forEach(each -> writes.removeAll(each.removed));
      writes.removeIf(
          write -> List.of(Kind.REMOVAL, Kind.DISCARD, Kind.EQUAL_COPY).contains(write.kind));
      return writes;
    }

    /** Returns the discards that no other one has observed, and no write has made final. */
    private List<Operation> listLatestDiscards(Replica site) {
      List<Operation> known = listKnownOperations(site);
      List<Operation> discards = new ArrayList<>(selectKind(known, Kind.DISCARD));
      for (Operation later : known) {
        discards.removeIf(
            discard ->
                later.removed.contains(discard)
                    || (later.kind == Kind.DISCARD && discard.isKnownTo(later.dependencies)));
      }
      return discards;
    }

    /**
     * Concurrent discards that chose a common value all take effect. Otherwise each write returns
     * that one of them kept, with the rest of its run.
     */
    private List<Operation> listLiveWrites(Replica site) {
      List<Operation> stored = listStoredWrites(site);
      List<Operation> discards = listLatestDiscards(site);
      List<Operation> live = new ArrayList<>();
      for (Operation write : stored) {
        List<Operation> run = stored.stream().filter(write::isSameRun).toList();
        boolean isKept = discards.stream().anyMatch(each -> !Collections.disjoint(each.kept, run));
        boolean hasCommonChoice =
            discards.stream()
                .filter(each -> !Collections.disjoint(Sets.union(each.kept, each.discarded), run))
                .map(each -> each.chosenValues)
                .reduce(Sets::intersection)
                .filter(values -> !values.isEmpty())
                .isPresent();
        if (discards.stream().noneMatch(each -> each.discarded.contains(write))
            || (isKept && !hasCommonChoice)) {
          live.add(write);
        }
      }
      return live;
    }

    /** An ordinary increment continues its site's first displayed run. */
    private void continueRun(Operation increment, Replica site) {
      selectKind(listLiveWrites(site), Kind.INCREMENT).stream()
          .filter(
              each -> each.dot.actor() == site.actor && !idempotentAmounts.contains(each.amount))
          .map(each -> each.run)
          .min(Dot::compareTo)
          .ifPresent(run -> increment.run = run);
    }

    private static List<Operation> selectKind(Collection<Operation> writes, Kind kind) {
      return writes.stream().filter(write -> write.kind == kind).toList();
    }

    private List<Operation> listKnownOperations(Replica site) {
      return operations.stream().filter(each -> each.isKnownTo(site.sequences)).toList();
    }

    private List<TypedValue> listValues(Replica site) {
      return site.record.isPresent()
          ? site.record.toContent().fields().getOrDefault(path, List.of())
          : List.of();
    }

    private static TypedValue toCounter(Value number) {
      return new TypedValue(TypedValue.Type.COUNTER, number);
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
