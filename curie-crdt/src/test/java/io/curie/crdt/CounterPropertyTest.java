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
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Checks random writes of three sites to one field against a plain model: a counter is an assigned
 * number plus the increments that no removal or assignment observed.
 *
 * <p>Each increment is another power of 4, and each assigned number a multiple of a higher one. So
 * a value names its writes, and shows one that counts twice.
 */
final class CounterPropertyTest {
  private static final int MAX_INCREMENT_COUNT = 28;
  private static final long ASSIGNMENT_UNIT = 1L << (2 * MAX_INCREMENT_COUNT);

  private enum Kind {
    INCREMENT,
    ASSIGNMENT,
    REGISTER
  }

  private record Token(Kind kind, long number) {}

  /** An accepted write. It removes or discards only the tokens of the writes that its read saw. */
  private static final class Operation {
    final Set<Token> written = new HashSet<>();
    final Set<Token> removed = new HashSet<>();
    final Set<Token> discarded = new HashSet<>();
    VersionVector dependencies;
    VersionVector readSequences;
    boolean isResolution;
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
      for (int step = 0; step < 40 && incrementCount < MAX_INCREMENT_COUNT; step++) {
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
      operation.readSequences = read.sequences;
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
          assertThat(listTokens(listValues(site)))
              .extracting(Token::kind)
              .containsOnly(Kind.REGISTER);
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
          "site=%d sequences=%s read=%s edit=%s written=%s removed=%s discarded=%s result=%s"
              .formatted(
                  sites.indexOf(site),
                  site.sequences,
                  read.sequences,
                  edit.getClass().getSimpleName(),
                  operation.written,
                  operation.removed,
                  operation.discarded,
                  listTokens(listValues(site))));
    }

    /** Returns an edit, and stores its meaning in {@code operation}. */
    private FieldEdit drawEdit(Operation operation, Replica site, Replica read) {
      List<TypedValue> values = listValues(read);
      boolean hasCounter = !values.isEmpty() && values.getFirst().type() == TypedValue.Type.COUNTER;
      Value number = Value.of(random.nextInt(1, 4) * ASSIGNMENT_UNIT);
      if (values.size() > 1 && random.nextInt(3) > 0) {
        int choice = random.nextInt(5);
        if (choice < 2) {
          return drawDiscard(operation, read);
        }
        if (choice == 2) {
          Value listed = chooseElement(values.subList(1, values.size())).value();
          if (!listed.equals(values.getFirst().value())) {
            assignValue(operation, values, listed, hasCounter);
          }
          return new FieldEdit.FormInput(path, TypedValue.plain(listed));
        }
        Value value = choice == 3 ? number : chooseElement(values).value();
        assignValue(operation, values, value, hasCounter);
        return new FieldEdit.SetValue(path, value);
      }
      int choice = random.nextInt(10);
      if (choice == 0) {
        operation.removed.addAll(listTokens(values));
        return new FieldEdit.Unset(path);
      }
      if (choice <= 3) {
        assignValue(operation, values, number, hasCounter || values.isEmpty());
        return new FieldEdit.Put(path, toCounter(number), false);
      }
      if (choice <= 6 && !hasCounter) {
        assignValue(operation, values, number, false);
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
        operation.written.addAll(listTokens(List.of(TypedValue.plain(number))));
        return new FieldEdit.Put(path, TypedValue.plain(number), true);
      }
      return choice == 7
          ? drawIdempotentIncrement(operation, site)
          : new FieldEdit.Increment(path, drawAmount(operation));
    }

    private void assignValue(
        Operation operation, List<TypedValue> values, Value number, boolean isCounter) {
      TypedValue value = isCounter ? toCounter(number) : TypedValue.plain(number);
      if (values.equals(List.of(value))) {
        return;
      }
      if (isCounter && values.contains(value)) {
        operation.isResolution = true;
        operation.mayBeRefused = true;
        for (Token token : Sets.difference(listTokens(values), listTokens(List.of(value)))) {
          (token.kind == Kind.REGISTER ? operation.removed : operation.discarded).add(token);
        }
      } else {
        operation.removed.addAll(listTokens(values));
        operation.written.addAll(listTokens(List.of(value)));
      }
    }

    private FieldEdit drawDiscard(Operation operation, Replica read) {
      List<TypedValue> values = listValues(read);
      List<TypedValue> shuffled = new ArrayList<>(values);
      Collections.shuffle(shuffled, random);
      int namedCount = random.nextInt(1, values.size());
      List<TypedValue> named = shuffled.subList(0, namedCount);
      operation.isResolution = true;
      operation.mayBeRefused = true;
      operation.discarded.addAll(listTokens(named));
      operation.discarded.removeAll(listTokens(shuffled.subList(namedCount, values.size())));
      var candidates = read.read().conflicts().get(path);
      return new FieldEdit.Discard(
          path, named.stream().map(value -> candidates.get(values.indexOf(value)).id()).toList());
    }

    /** Repeats an idempotent increment that {@code site} lacks, if there is one. */
    private FieldEdit drawIdempotentIncrement(Operation operation, Replica site) {
      for (long amount : idempotentAmounts) {
        Set<Token> tokens = listTokens(List.of(toCounter(Value.of(amount))));
        if (listKnownOperations(site).stream().noneMatch(each -> each.written.equals(tokens))) {
          operation.written.addAll(tokens);
          return new FieldEdit.IdempotentIncrement(path, amount, 1);
        }
      }
      idempotentAmounts.add(drawAmount(operation));
      return new FieldEdit.IdempotentIncrement(path, idempotentAmounts.getLast(), 1);
    }

    private long drawAmount(Operation operation) {
      operation.written.add(new Token(Kind.INCREMENT, incrementCount));
      return 1L << (2 * incrementCount++);
    }

    private void checkSite(Replica site) {
      List<Operation> known = listKnownOperations(site);
      List<TypedValue> values = listValues(site);
      Set<Token> visible = listTokens(values);
      Set<Token> kept = listSurvivors(known, each -> Sets.union(each.removed, each.discarded));
      Set<Token> live = listSurvivors(known, each -> each.removed);
      assertThat(Sets.difference(kept, visible)).as("lost tokens at %s", site.sequences).isEmpty();
      assertThat(Sets.difference(visible, hasConcurrentResolutions(known) ? live : kept))
          .as("tokens that returned at %s", site.sequences)
          .isEmpty();
      if (known.stream().allMatch(each -> each.removed.isEmpty())) {
        assertThat(visible.isEmpty()).as("discards left no value").isEqualTo(live.isEmpty());
      }
      Set<Token> increments = Sets.filter(visible, token -> token.kind == Kind.INCREMENT);
      assertThat(values)
          .doesNotHaveDuplicates()
          .filteredOn(value -> value.type() == TypedValue.Type.COUNTER)
          .allMatch(value -> listTokens(List.of(value)).containsAll(increments));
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

    private static Set<Token> listSurvivors(
        List<Operation> known, Function<Operation, Set<Token>> getRemoved) {
      Set<Token> survivors = new HashSet<>();
      for (Operation write : known) {
        for (Token token : write.written) {
          if (known.stream()
              .noneMatch(
                  other ->
                      write.isKnownTo(other.readSequences)
                          && getRemoved.apply(other).contains(token))) {
            survivors.add(token);
          }
        }
      }
      return survivors;
    }

    private static boolean hasConcurrentResolutions(List<Operation> known) {
      List<Operation> resolutions = known.stream().filter(each -> each.isResolution).toList();
      return IntStream.range(1, resolutions.size())
          .anyMatch(
              index -> !resolutions.get(index - 1).isKnownTo(resolutions.get(index).dependencies));
    }

    private List<Operation> listKnownOperations(Replica site) {
      return operations.stream().filter(each -> each.isKnownTo(site.sequences)).toList();
    }

    private List<TypedValue> listValues(Replica site) {
      return site.record.isPresent()
          ? site.record.toContent().fields().getOrDefault(path, List.of())
          : List.of();
    }

    private static Set<Token> listTokens(List<TypedValue> values) {
      Set<Token> tokens = new HashSet<>();
      for (TypedValue value : values) {
        long number = value.value().asLong();
        if (number / ASSIGNMENT_UNIT != 0) {
          Kind kind = value.type() == TypedValue.Type.COUNTER ? Kind.ASSIGNMENT : Kind.REGISTER;
          tokens.add(new Token(kind, number / ASSIGNMENT_UNIT));
        }
        for (long bits = number % ASSIGNMENT_UNIT; bits != 0; bits &= bits - 1) {
          int bit = Long.numberOfTrailingZeros(bits);
          if (bit % 2 != 0) {
            throw new AssertionError("increment=" + bit / 2 + " does not count once");
          }
          tokens.add(new Token(Kind.INCREMENT, bit / 2));
        }
      }
      return tokens;
    }

    private static TypedValue toCounter(Value number) {
      return new TypedValue(TypedValue.Type.COUNTER, number);
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
