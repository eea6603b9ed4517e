package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
    INCREMENT,
    ASSIGNMENT,
    REGISTER
  }

  /** An accepted write. */
  private static final class Operation {
    final Set<Operation> removed = new HashSet<>();
    final Set<Operation> discarded = new HashSet<>();
    Kind kind = Kind.REMOVAL;
    long amount;

    /** The bits of the increments that an assignment observed and did not remove. */
    long includedAmounts;

    VersionVector dependencies;
    boolean mayBeRefused;
    Delta delta;

    boolean isKnownTo(VersionVector sequences) {
      return delta.getDot().isCoveredBy(sequences);
    }
  }

  @Test
  void counterIsAnAssignedNumberPlusTheUnobservedIncrements() {
    Seeds.runEach(
        500,
        seed -> {
          var history = new History(seed);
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
    private int incrementCount;

    /** Every 16th seed starts with a segmented record. */
    History(long seed) {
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
      FieldEdit edit = drawEdit(operation, site, read);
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
      log.add(
          "site=%d sequences=%s read=%s edit=%s result=%s"
              .formatted(
                  sites.indexOf(site), site.sequences, read.sequences, edit, listValues(site)));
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
        assignValue(operation, read, number, hasCounter || values.isEmpty());
        return new FieldEdit.Put(path, toCounter(number), false);
      }
      if (choice <= 6 && !hasCounter) {
        assignValue(operation, read, number, false);
        return new FieldEdit.SetValue(path, number);
      }
      if (choice <= 5) {
        operation.mayBeRefused = true;
        Value edited = Value.of(values.getFirst().value().asLong() + drawAmount(operation));
        return choice == 4 && values.size() == 1
            ? new FieldEdit.SetValue(path, edited)
            : new FieldEdit.FormInput(path, TypedValue.plain(edited));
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
      if (values.equals(List.of(value))) {
        return;
      }
      operation.kind = isCounter ? Kind.ASSIGNMENT : Kind.REGISTER;
      operation.amount = number.asLong();
      operation.removed.addAll(listLiveWrites(read));
      if (values.contains(value)) {
        operation.includedAmounts = sumIncrements(listLiveWrites(read));
        operation.removed.removeIf(write -> write.kind == Kind.INCREMENT);
      }
    }

    private FieldEdit drawDiscard(Operation operation, Replica site, Replica read) {
      List<TypedValue> values = listValues(read);
      List<TypedValue> shuffled = new ArrayList<>(values);
      Collections.shuffle(shuffled, random);
      List<TypedValue> named = shuffled.subList(0, random.nextInt(1, values.size()));
      operation.kind = Kind.DISCARD;
      operation.mayBeRefused = true;
      List<Operation> live = listLiveWrites(read);
      live.stream()
          .filter(
              write -> write.kind != Kind.INCREMENT && named.contains(computeValue(write, live)))
          .forEach(operation.discarded::add);
      List<Dot> suppressed =
          site.record.getSuppressedEntries().entries().stream().map(Entry::getDot).toList();
      if (named.stream().anyMatch(value -> value.type() == TypedValue.Type.COUNTER)
          && live.stream()
              .filter(write -> write.kind == Kind.ASSIGNMENT)
              .allMatch(
                  write ->
                      operation.discarded.contains(write)
                          || suppressed.contains(write.delta.getDot()))) {
        live.stream()
            .filter(write -> write.kind == Kind.INCREMENT)
            .forEach(operation.discarded::add);
      }
      var candidates = read.read().conflicts().get(path);
      return new FieldEdit.Discard(
          path, named.stream().map(value -> candidates.get(values.indexOf(value)).id()).toList());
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
                  .map(write -> computeValue(write, live))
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
      assertThat(terms.displayed()).containsExactlyElementsOf(expected.stream().limit(1).toList());
      assertThat(terms.concurrent()).hasSameElementsAs(expected);
    }

    private void checkCopies(Replica site) {
      if (!site.record.isPresent()) {
        return;
      }
      RecordContent content = site.record.toContent();
      for (var steps : List.of(content.toEditSteps(), WriteReplay.listSteps(site.record))) {
        var copy = new Replica(0);
        steps.forEach(
            edits ->
                copy.write(
                    new Mutation.Edit(edits, false, Requirement.NONE, Protection.VALUES), null));
        assertThat(listValues(copy)).isEqualTo(listValues(site));
      }
    }

    private static TypedValue computeValue(Operation write, List<Operation> live) {
      return switch (write.kind) {
        case INCREMENT -> toCounter(Value.of(sumIncrements(live)));
        case ASSIGNMENT ->
            toCounter(Value.of(write.amount + (sumIncrements(live) & ~write.includedAmounts)));
        default -> TypedValue.plain(Value.of(write.amount));
      };
    }

    /** The copies of an idempotent increment have the same bit. */
    private static long sumIncrements(List<Operation> writes) {
      return writes.stream()
          .filter(write -> write.kind == Kind.INCREMENT)
          .mapToLong(write -> write.amount)
          .reduce(0, (left, right) -> left | right);
    }

    private List<Operation> listStoredWrites(Replica site) {
      List<Operation> known = listKnownOperations(site);
      List<Operation> writes = new ArrayList<>(known);
      known.forEach(each -> writes.removeAll(each.removed));
      writes.removeIf(write -> write.kind == Kind.REMOVAL || write.kind == Kind.DISCARD);
      return writes;
    }

    /** Only concurrent discards may restore a write. The record tells which ones they did. */
    private List<Operation> listLiveWrites(Replica site) {
      List<Operation> discards =
          listKnownOperations(site).stream().filter(each -> each.kind == Kind.DISCARD).toList();
      boolean hasConcurrentDiscards =
          IntStream.range(1, discards.size())
              .anyMatch(
                  index -> !discards.get(index - 1).isKnownTo(discards.get(index).dependencies));
      return listStoredWrites(site).stream()
          .filter(
              write ->
                  discards.stream().noneMatch(discard -> discard.discarded.contains(write))
                      || (hasConcurrentDiscards && isVisible(write.delta.getDot(), site)))
          .toList();
    }

    private boolean isVisible(Dot dot, Replica site) {
      boolean isVisible = false;
      for (Entry entry : site.record.openReader().list(EntryKey.encodePath(path))) {
        if (entry.getKind() != EntryKey.COUNTER) {
          isVisible |= entry.getDot().equals(dot);
        } else if (Counters.getRunOwner(entry) == dot.actor()
            && Counters.getRun(entry).sequence() <= dot.sequence()
            && dot.sequence() <= Counters.getLastSequence(entry)
            && Counters.isContinuable(entry) == isContinuable(dot)) {
          isVisible = entry.isTotal();
        }
      }
      return isVisible;
    }

    private boolean isContinuable(Dot dot) {
      return operations.stream()
          .filter(each -> each.delta.getDot().equals(dot))
          .flatMap(each -> each.delta.getEntries().stream())
          .anyMatch(entry -> entry.isTotal() && Counters.isContinuable(entry));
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
