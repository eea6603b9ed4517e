package io.curie.crdt;

import static io.curie.crdt.LiveValuesModel.listTokens;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.curie.crdt.LiveValuesModel.Effect;
import io.curie.crdt.LiveValuesModel.Operation;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Checks random histories of three sites against the {@link LiveValuesModel}: every live value can
 * be seen, a write removes only what its read returned, and a discard only what it names.
 */
final class LiveValuesPropertyTest {
  /** Each step uses at most one bit of a counter. */
  private static final int STEP_COUNT = 60;

  @Test
  void writesRemoveOnlyWhatTheyReadAndAllElseStaysVisible() {
    Seeds.runEach(300, seed -> checkHistory(new History(seed, /* deletesOften= */ false)));
  }

  @Test
  void setWithoutFingerprintsReplacesAMemberThatWasHiddenSinceItsRead() {
    var site = new Replica(0);
    var other = new Replica(1);
    site.update(Update.builder().set("lab", Map.of("result", "read")));
    ReadContext context = site.getContext().withoutValues();
    other.clockMillis += 1000;
    other.update(Update.builder().set("lab", Map.of("code", "concurrent")));
    site.join(other);

    site.save(Update.builder().set("lab.result", "new"), context);

    assertThat(listTokens(site)).containsExactlyInAnyOrder("concurrent", "new");
  }

  @Test
  void recordIsMarkedExactlyUntilAKeepHasReadItsDeletes() {
    Seeds.runEach(300, seed -> checkHistory(new History(seed, /* deletesOften= */ true)));
  }

  private static void checkHistory(History history) {
    try {
      history.runSteps();
    } catch (AssertionError e) {
      throw new AssertionError(
          history.log.stream().map(Supplier::get).collect(Collectors.joining("\n")), e);
    }
  }

  /** A write, with the tokens that it adds, must remove and may remove. */
  private static final class Intent {
    final List<FieldEdit> edits = new ArrayList<>();
    final Set<String> written = new HashSet<>();
    final Set<String> confirmed = new HashSet<>();
    final Set<String> mustRemove = new HashSet<>();
    final Set<String> mayRemove = new HashSet<>();
    @Nullable FieldPath discardPath;
    boolean isDelete;
    boolean isKeep;
    Protection protection = Protection.VALUES;
  }

  private static final class History {
    private final Random random;
    private final LiveValuesModel model = new LiveValuesModel();
    private final List<Replica> replicas = List.of(new Replica(0), new Replica(1), new Replica(2));
    private final List<Replica> snapshots = new ArrayList<>();
    private final List<Supplier<String>> log = new ArrayList<>();
    private final boolean deletesOften;
    private int tokenCount;
    private int incrementCount;

    History(long seed, boolean deletesOften) {
      this.deletesOften = deletesOften;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    void runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        Replica replica = chooseElement(replicas);
        switch (random.nextInt(5)) {
          case 0 -> replica.join(chooseElement(replicas));
          case 1 -> deliverDeltas(replica, 0.8);
          default -> {}
        }
        model.checkReplica(replica);
        runWrite(replica);
        model.checkReplica(replica);
      }
      Replica joined = replicas.getFirst().copy();
      replicas.forEach(joined::join);
      for (Replica replica : replicas) {
        deliverDeltas(replica, 1);
        model.checkReplica(replica);
        assertThat(replica.record.getDigestWithFlags())
            .isEqualTo(joined.record.getDigestWithFlags());
        assertThat(listTokens(replica)).isEqualTo(listTokens(joined));
      }
    }

    private void deliverDeltas(Replica replica, double probability) {
      for (Operation operation : model.operations) {
        if (!operation.isKnownTo(replica.sequences)
            && replica.sequences.covers(operation.dependencies())
            && random.nextDouble() < probability) {
          replica.receive(operation.delta());
        }
      }
    }

    private void runWrite(Replica replica) {
      if (replica.record.isPresent()) {
        snapshots.add(replica.copy());
      }
      List<Replica> usable =
          snapshots.stream().filter(each -> replica.sequences.covers(each.sequences)).toList();
      if (usable.isEmpty() || (deletesOften && random.nextInt(20) == 0)) {
        applyIntent(replica, new Intent(), replica.copy(), null);
        return;
      }
      Replica read =
          random.nextBoolean()
              ? usable.getLast()
              : chooseElement(usable.subList(Math.max(0, usable.size() - 8), usable.size()));
      checkSetOfReadValues(replica.copy(), read);
      List<FieldPath> fields = random.nextInt(4) == 0 ? List.of(drawPath(), drawPath()) : List.of();
      Intent intent = drawIntent(read.readProjection(fields));
      int contextKind = random.nextInt(10);
      ReadContext context =
          switch (contextKind) {
            case 0 -> read.getEntityTag(fields);
            case 1 -> read.getContext(fields).withoutValues(); // As after a large read.
            case 2 -> ReadScopeTest.removeScope(read.getContext(fields));
            default -> read.getContext(fields);
          };
      try {
        applyIntent(replica, intent, read, context);
      } catch (CurieException e) {
        boolean isFreshAndComplete =
            contextKind != 2 && fields.isEmpty() && read.record.equals(replica.record);
        assertThat(e.getCode())
            .as(e.getMessage())
            .isIn(
                ErrorCode.TYPE_MISMATCH, isFreshAndComplete ? null : ErrorCode.PRECONDITION_FAILED);
      }
    }

    /** The model needs unique tokens, so this write goes to a {@code copy} outside the history. */
    private static void checkSetOfReadValues(Replica copy, Replica read) {
      Set<String> unread =
          Sets.difference(listTokens(copy), listTokens(read.readFields())).immutableCopy();
      Update.Builder update = Update.builder();
      read.readFields().asMap().forEach(update::set);
      copy.save(update, read.getContext());
      assertThat(listTokens(copy))
          .as("tokens after a set of the values that were read")
          .containsAll(listTokens(read.readFields()))
          .isSubsetOf(Sets.union(unread, listTokens(read.readFields())));
    }

    private void applyIntent(
        Replica replica, Intent intent, Replica read, @Nullable ReadContext context) {
      CrdtRecord previousRecord = replica.record;
      Set<String> before = listTokens(replica);
      VersionVector dependencies = replica.sequences;
      Requirement requirement =
          context != null && context.isEntityTag() ? Requirement.UNCHANGED : Requirement.NONE;
      replica.clockMillis = random.nextInt(20);
      Effect effect = predictEffect(replica, intent, context);
      Delta delta =
          replica.write(
              intent.isDelete
                  ? new Mutation.Delete(requirement, intent.protection)
                  : new Mutation.Edit(intent.edits, intent.isKeep, requirement, intent.protection),
              context);
      if (effect == Effect.DELETE && delta.isEmpty()) {
        assertThat(model.hasUndeletedCreation(dependencies)).as("an unread creation").isTrue();
        effect = Effect.NONE;
      }
      Replica result = replica.copy();
      log.add(
          () ->
              "site=%d sequences=%s read=%s edits=%s isDelete=%s isKeep=%s result=%s"
                  .formatted(
                      Actor.getSite(result.actor),
                      result.sequences,
                      read.sequences,
                      intent.edits,
                      intent.isDelete,
                      intent.isKeep,
                      result.record.isPresent() ? result.read() : null));
      Set<String> after = listTokens(replica);
      Set<String> vanished = Set.copyOf(Sets.difference(before, after));

      // A value that was discarded before the read counts as read, even if it has returned since.
      Set<String> discardedBeforeRead =
          Sets.difference(
              model.collectTokens(read.sequences, Operation::discarded), listTokens(read));
      assertThat(Sets.difference(vanished, Sets.union(intent.mayRemove, discardedBeforeRead)))
          .as("tokens that %s removed unread", intent.edits)
          .isEmpty();
      assertThat(Sets.intersection(after, intent.mustRemove))
          .as("tokens that %s left", intent.edits)
          .isSubsetOf(model.listConfirmedTokens(dependencies, read.sequences));
      assertThat(Sets.difference(after, before))
          .as("tokens that %s added", intent.edits)
          .isEqualTo(intent.written);

      boolean isDiscard = intent.discardPath != null;
      model.operations.add(
          new Operation(
              Replica.SITE_NAMES.get(Actor.getSite(replica.actor)),
              dependencies,
              read.sequences,
              delta,
              intent.written,
              intent.confirmed,
              isDiscard ? Set.of() : Sets.union(vanished, intent.mustRemove),
              isDiscard && replica.record.isPresent()
                  ? listTokens(
                      replica.readProjection(List.of(intent.discardPath)),
                      intent.discardPath.segments())
                  : Set.of(),
              intent.isDelete || intent.edits.isEmpty() ? null : intent.edits.getFirst().path(),
              isDiscard,
              previousRecord,
              replica.record,
              isDiscard ? vanished : Set.of(),
              effect));
    }

    private Effect predictEffect(Replica replica, Intent intent, @Nullable ReadContext context) {
      if (!replica.record.isPresent()) {
        return context == null ? Effect.CREATE : Effect.NONE;
      }
      if (intent.isDelete) {
        return Effect.DELETE;
      }
      return intent.isKeep && replica.read().deletedConcurrently() ? Effect.KEEP : Effect.NONE;
    }

    private Intent drawIntent(RecordBody read) {
      var intent = new Intent();
      if (!read.conflicts().isEmpty() && random.nextInt(5) < 2) {
        addDiscard(intent, read);
        return intent;
      }
      FieldPath path = drawPath();
      intent.isKeep = random.nextInt(deletesOften ? 3 : 12) == 0;
      switch (deletesOften && random.nextInt(4) == 0 ? 0 : random.nextInt(16)) {
        case 0 -> {
          intent.isDelete = random.nextBoolean();
          intent.edits.add(new FieldEdit.Unset(path));
          intent.mustRemove.addAll(listTokens(read, intent.isDelete ? List.of() : path.segments()));
        }
        case 1, 2 -> intent.edits.add(new FieldEdit.Increment(path, drawIncrement(intent)));
        case 3 ->
            intent.edits.add(
                new FieldEdit.EditElements(path, List.of(drawToken(intent)), List.of()));
        case 4, 5, 6, 7 -> addForm(intent, read, path);
        default -> {
          intent.edits.add(new FieldEdit.SetValue(path, drawValue(intent, path.segments().size())));
          intent.protection = random.nextInt(4) == 0 ? Protection.NONE : Protection.VALUES;
          (read.fields().get(path) == null ? intent.mayRemove : intent.mustRemove)
              .addAll(listTokens(read, path.segments()));
        }
      }
      intent.mayRemove.addAll(intent.mustRemove);
      return intent;
    }

    private void addDiscard(Intent intent, RecordBody read) {
      FieldPath path = chooseElement(List.copyOf(read.conflicts().keySet()));
      List<Candidate> candidates = new ArrayList<>(read.conflicts().getOrDefault(path, List.of()));
      Candidate displayed = candidates.getFirst();
      Collections.shuffle(candidates, random);
      List<Candidate> named = candidates.subList(0, random.nextInt(1, candidates.size()));
      intent.discardPath = path;
      intent.edits.add(new FieldEdit.Discard(path, named.stream().map(Candidate::id).toList()));
      for (Candidate candidate : candidates) {
        Set<String> tokens = listTokens(candidate.value());
        read.conflicts()
            .forEach(
                (nestedPath, nested) -> {
                  if (candidate.equals(displayed)
                      && nestedPath.startsWith(path)
                      && !nestedPath.equals(path)) {
                    nested.forEach(each -> tokens.addAll(listTokens(each.value())));
                  }
                });
        if (named.contains(candidate)) {
          intent.mayRemove.addAll(tokens);
          intent.mustRemove.addAll(
              candidate.value() instanceof Value.ObjectValue ? Set.of() : tokens);
        } else {
          intent.mayRemove.removeAll(tokens);
        }
      }
    }

    /** Sends every field back, with a change at {@code path}. */
    private void addForm(Intent intent, RecordBody read, FieldPath path) {
      Value displayed = read.fields().get(path);
      Value input;
      if (displayed == null) {
        input = random.nextBoolean() ? Value.of("") : drawToken(intent);
      } else if (random.nextInt(3) == 0 || displayed instanceof Value.ObjectValue) {
        input = Value.NULL;
        intent.mustRemove.addAll(listTokens(displayed));
        intent.mayRemove.addAll(listTokens(read, path.segments()));
      } else if (displayed instanceof Value.NumberValue) {
        input = Value.of(displayed.asLong() + drawIncrement(intent));
        intent.confirmed.addAll(listTokens(displayed));
      } else if (displayed instanceof Value.ArrayValue) {
        List<Value> elements = new ArrayList<>(displayed.asList());
        intent.mustRemove.addAll(listTokens(elements.set(0, drawToken(intent))));
        input = Value.from(elements);
      } else {
        input = drawToken(intent);
        intent.mustRemove.addAll(listTokens(displayed));
        intent.mayRemove.addAll(listTokens(read, path.segments()));
      }
      intent.edits.add(new FieldEdit.FormInput(path, TypedValue.plain(input)));
      read.fields()
          .members()
          .forEach(
              (name, value) -> {
                if (!path.startsWith(FieldPath.of(name))) {
                  intent.edits.add(
                      new FieldEdit.FormInput(FieldPath.of(name), TypedValue.plain(value)));
                }
              });
    }

    private FieldPath drawPath() {
      return new FieldPath(
          Stream.generate(() -> random.nextInt(4) == 0 ? "b" : "a")
              .limit(1 + random.nextInt(5) / 2)
              .toList());
    }

    private Value drawValue(Intent intent, int depth) {
      if (random.nextInt(3) < depth) {
        return drawToken(intent);
      }
      Map<String, Value> members = new HashMap<>();
      for (String name : chooseElement(List.of(List.of("a"), List.of("b"), List.of("a", "b")))) {
        members.put(name, drawValue(intent, depth + 1));
      }
      return new Value.ObjectValue(members);
    }

    private Value drawToken(Intent intent) {
      String token = "token" + tokenCount++;
      intent.written.add(token);
      return Value.of(token);
    }

    private long drawIncrement(Intent intent) {
      long amount = 1L << incrementCount++;
      intent.written.addAll(listTokens(Value.of(amount)));
      return amount;
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
