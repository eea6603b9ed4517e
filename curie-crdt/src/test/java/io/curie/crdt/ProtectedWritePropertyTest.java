package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Protected writes, forms and discards, on the records that random histories produce. */
final class ProtectedWritePropertyTest {
  @Test
  void unchangedFormWritesNothingWhateverHappenedSinceItsRead() {
    forEachRecord(
        (history, replica) -> {
          Replica read = replica.copy();
          runSteps(history, 20);
          Update.Builder form = Update.builder();
          for (var field : read.readFields().asMap().entrySet()) {
            FieldPath path = FieldPath.of(field.getKey());
            form.formInput(path, TypedValue.plain(field.getValue()));
          }
          assertThat(replica.save(form, read.getContext()).isEmpty()).isTrue();
        });
  }

  @Test
  void setOfTheValuesThatWereReadSurvivesAllConcurrentWrites() {
    forEachRecord(
        (history, replica) -> {
          var writer = new Replica((Actor.getSite(replica.actor) + 1) % 5);
          writer.join(replica);
          Map<String, Value> fields = writer.readFields().asMap();
          Update.Builder update = Update.builder();
          fields.forEach((name, value) -> update.set(FieldPath.of(name), value));
          writer.save(update, writer.getContext());
          for (int count = 0; count < 10; count++) {
            tryWrite(() -> replica.write(history.mutations.createMutation(), null));
          }
          replica.write(Mutation.DELETE, null);
          replica.join(writer);
          assertThat(replica.readFields().asMap()).isEqualTo(fields);
        });
  }

  @Test
  void changedFormEqualsTheEditsThatItsUserMade() {
    forEachRecord(
        (history, replica) -> {
          Replica read = replica.copy();
          runSteps(history, history.random.nextInt(20));
          var content = RecordContent.fromBody(read.record.render(null, Replica.SITE_NAMES));
          Update.Builder edits = Update.builder();
          Value form = editLeaves(List.of(), read.readFields(), content, edits, history.random);
          Replica expected = replica.copy();
          Replica actual = replica.copy();
          try {
            actual.save(Update.builder().form(form.asMap()), read.getContext());
          } catch (CurieException e) {
            assertThat(e).hasMessageContaining("counter that was removed");
            assertThat(edits.build().edits())
                .anyMatch(
                    edit ->
                        edit instanceof FieldEdit.Increment
                            && hasLostIncrements(edit.path(), read, replica));
            return;
          }
          // An explicit edit fails if its field or an ancestor has another type by now.
          if (tryWrite(() -> expected.save(edits, read.getContext()))) {
            List<Entry> entries =
                Entries.merge(
                    expected.record.listStoredEntries(), listHiddenMaps(edits, read, replica));
            assertThat(computeDigest(actual.record.listStoredEntries()))
                .isEqualTo(computeDigest(replaceBases(entries, edits, read, replica, expected)));
          }
        });
  }

  private static long computeDigest(List<Entry> entries) {
    return Entries.computeDigest(Entries.removeOrphanFloors(entries));
  }

  /**
   * Unlike an increment, a form also replaces the bases that it has read by one of the number that
   * it has read. The site was {@code former} before the {@code edits}, and {@code edited} after
   * them.
   */
  private static List<Entry> replaceBases(
      List<Entry> entries, Update.Builder edits, Replica read, Replica former, Replica edited) {
    var dot = new Dot(former.actor, former.sequences.get(former.actor) + 1);
    List<Entry> result = new ArrayList<>(entries);
    for (FieldEdit edit : edits.build().edits()) {
      if (edit instanceof FieldEdit.Increment) {
        byte[] path = EntryKey.encodePath(edit.path());
        byte[] prefix = EntryKey.appendKind(path, EntryKey.COUNTER);
        List<Entry> observed = read.record.openReader().list(prefix);
        Entry increment =
            Entries.filter(
                    edited.record.openReader().list(prefix), each -> each.getDot().equals(dot))
                .getFirst();
        result.removeIf(
            each -> Counters.isBase(each) && observed.stream().anyMatch(each::hasSameId));
        result.add(
            Counters.createBase(
                path,
                BigInteger.valueOf(read.read().fields().get(edit.path()).asLong()),
                Counters.createFloors(observed),
                // A run that adds up to 0 may have been removed since the read.
                BaseTerms.collect(
                    Entries.subtractKeys(
                        observed,
                        Entries.subtractKeys(observed, former.record.openReader().list(prefix)))),
                increment.stamp()));
      }
    }
    result.sort(null);
    return result;
  }

  /**
   * Returns what a form leaves, unlike a set: a conflicting object's map in place of a register.
   */
  private static List<Entry> listHiddenMaps(Update.Builder edits, Replica read, Replica current) {
    List<Entry> entries = new ArrayList<>();
    for (FieldEdit edit : edits.build().edits()) {
      byte[] path = EntryKey.encodePath(edit.path());
      if (edit instanceof FieldEdit.SetValue) {
        Set<Dot> hiddenDots = findHiddenObjects(edit.path(), read);
        entries.addAll(
            Entries.filter(
                current.record.openReader().list(path),
                entry ->
                    hiddenDots.contains(entry.getDot())
                        && (entry.getKind() == EntryKey.MARKER
                            || entry.getKind() == EntryKey.REGISTER)
                        && entry.getKindAt(path.length) <= EntryKey.CHILD));
      }
    }
    entries.sort(null);
    return entries;
  }

  /** Of the whole objects at each ancestor of {@code path}, a read displays only the latest. */
  private static Set<Dot> findHiddenObjects(FieldPath path, Replica read) {
    Set<Dot> hiddenDots = new HashSet<>();
    for (int length = 1; length < path.segments().size(); length++) {
      byte[] ancestor = EntryKey.encodePath(new FieldPath(path.segments().subList(0, length)));
      hiddenDots.addAll(
          read.record.openReader().list(EntryKey.appendKind(ancestor, EntryKey.MARKER)).stream()
              .map(Entry::stamp)
              .filter(stamp -> !hiddenDots.contains(stamp.dot()))
              .sorted(
                  Comparator.comparingLong(Stamp::timestampMillis)
                      .thenComparingInt(stamp -> stamp.dot().actor())
                      .thenComparingLong(stamp -> stamp.dot().sequence())
                      .reversed())
              .skip(1)
              .map(Stamp::dot)
              .toList());
    }
    return hiddenDots;
  }

  private static boolean hasLostIncrements(FieldPath path, Replica read, Replica current) {
    byte[] prefix = EntryKey.appendKind(EntryKey.encodePath(path), EntryKey.COUNTER);
    List<Entry> entries = current.record.openReader().list(prefix);
    return !Entries.subtractKeys(read.record.openReader().list(prefix), entries).isEmpty()
        || entries.stream()
            .anyMatch(entry -> entry.isFloor() && !entry.getDot().isCoveredBy(read.sequences));
  }

  /** Returns {@code value} with random leaves changed, and adds these changes to {@code edits}. */
  private static Value editLeaves(
      List<String> names, Value value, RecordContent content, Update.Builder edits, Random random) {
    if (value instanceof Value.ObjectValue object) {
      Map<String, Value> members = new HashMap<>(object.members());
      members.replaceAll(
          (name, member) ->
              editLeaves(
                  Stream.concat(names.stream(), Stream.of(name)).toList(),
                  member,
                  content,
                  edits,
                  random));
      return new Value.ObjectValue(members);
    }
    if (random.nextBoolean()) {
      return value;
    }
    var path = new FieldPath(names);
    Value input = Value.of("input");
    return switch (content.fields().getOrDefault(path, List.of()).getFirst().type()) {
      case PLAIN -> {
        edits.set(path, input);
        yield input;
      }
      case COUNTER -> {
        edits.increment(path, 7);
        yield Value.of(value.asLong() + 7);
      }
      case SET -> {
        List<Value> elements = new ArrayList<>(value.asList());
        edits.remove(path, List.of(elements.set(0, input))).add(path, List.of(input));
        yield Value.from(elements);
      }
    };
  }

  @Test
  void writeWithoutContextRemovesOnlyTheElementsThatItNames() {
    forEachRecord(
        (history, replica) -> {
          for (int count = 0; count < 20; count++) {
            List<Entry> before = replica.record.openReader().listAll();
            Mutation mutation = protect(history.mutations.createMutation());
            tryWrite(() -> replica.write(mutation, null));
            for (Entry entry : before) {
              List<Entry> after =
                  replica.record.openReader().list(entry.copyPrefix(entry.keyLength()));
              if (entry.getKind() == EntryKey.REGISTER) {
                assertThat(after).anyMatch(entry::hasSameValue);
              } else if (!entry.isFloor() && !editsElementsOf(mutation, entry)) {
                assertThat(after).isNotEmpty();
              }
            }
          }
        });
  }

  @Test
  void discardLeavesTheKeptValueAndAllElseAndIsIdempotent() {
    forEachRecord(
        (_, replica) -> {
          RecordBody before = replica.read();
          before
              .conflicts()
              .forEach(
                  (path, candidates) -> {
                    for (Candidate kept : candidates) {
                      Replica resolved = replica.copy();
                      Update.Builder discard = discardOthers(path, candidates, kept);
                      resolved.save(discard, replica.getContext());
                      RecordBody after = resolved.read();
                      assertThat(after.fields().get(path)).isEqualTo(kept.value());
                      assertThat(after.conflicts()).doesNotContainKey(path);
                      assertThat(resolved.save(discard, replica.getContext()).isEmpty()).isTrue();
                      if (kept.equals(candidates.getFirst())) {
                        assertThat(after.fields()).isEqualTo(before.fields());
                        var others = new HashMap<>(before.conflicts());
                        others.keySet().removeIf(path::startsWith);
                        assertThat(after.conflicts()).containsAllEntriesOf(others);
                      }
                    }
                  });
        });
  }

  @Test
  void concurrentResolutionsLeaveExactlyTheKeptValues() {
    forEachRecord(
        (history, replica) ->
            replica
                .read()
                .conflicts()
                .forEach(
                    (path, candidates) -> {
                      Replica first = replica.copy();
                      var second = new Replica((Actor.getSite(first.actor) + 1) % 5);
                      second.join(first);
                      Set<Candidate> choices = new HashSet<>();
                      for (Replica site : List.of(first, second)) {
                        Candidate kept = candidates.get(history.random.nextInt(candidates.size()));
                        choices.add(kept);
                        site.save(discardOthers(path, candidates, kept), replica.getContext());
                      }
                      first.join(second);
                      RecordBody merged = first.read();
                      List<Value> expected = choices.stream().map(Candidate::value).toList();
                      assertThat(merged.fields().get(path)).isIn(expected);
                      assertThat(merged.conflicts().getOrDefault(path, List.of()))
                          .map(Candidate::value)
                          .containsExactlyInAnyOrderElementsOf(
                              expected.size() == 1 ? List.of() : expected);
                    }));
  }

  @Test
  void resolvingSetKeepsItsWholeValueAgainstAnyOtherResolution() {
    forEachRecord(
        (history, replica) ->
            replica
                .read()
                .conflicts()
                .forEach(
                    (path, candidates) -> {
                      Random random = history.random;
                      Replica site = replica.copy();
                      Replica other =
                          random.nextBoolean()
                              ? site
                              : new Replica((Actor.getSite(site.actor) + 1) % 5);
                      other.join(site);
                      Candidate otherChoice = candidates.get(random.nextInt(candidates.size()));
                      other.save(
                          switch (random.nextInt(3)) {
                            case 0 -> discardOthers(path, candidates, otherChoice);
                            case 1 -> Update.builder().set(path, otherChoice.value());
                            default -> Update.builder().unset(path);
                          },
                          replica.getContext());
                      Value value = candidates.get(random.nextInt(candidates.size())).value();
                      if (tryWrite(
                          () ->
                              site.save(Update.builder().set(path, value), replica.getContext()))) {
                        site.join(other);
                        assertThat(listLeaves(site.read())).containsAll(listLeaves(path, value));
                      }
                    }));
  }

  private static Set<Map.Entry<FieldPath, Object>> listLeaves(RecordBody body) {
    Set<Map.Entry<FieldPath, Object>> leaves = new HashSet<>();
    body.fields()
        .members()
        .forEach((name, value) -> leaves.addAll(listLeaves(FieldPath.of(name), value)));
    body.conflicts()
        .forEach(
            (path, candidates) ->
                candidates.forEach(each -> leaves.addAll(listLeaves(path, each.value()))));
    return leaves;
  }

  /**
   * Ignores what a set or counter does not keep: the order of elements, and the text of a number.
   */
  private static Set<Map.Entry<FieldPath, Object>> listLeaves(FieldPath path, Value value) {
    Map<FieldPath, List<TypedValue>> fields = new HashMap<>();
    RecordContent.addLeaves(path, TypedValue.plain(value), fields);
    Set<Map.Entry<FieldPath, Object>> leaves = new HashSet<>();
    fields.forEach(
        (leafPath, values) -> {
          Value leaf = values.getFirst().value();
          for (Value element : leaf instanceof Value.ArrayValue ? leaf.asList() : List.of(leaf)) {
            if (element.isScalar()) {
              leaves.add(
                  Map.entry(
                      leafPath,
                      element instanceof Value.NumberValue number
                          ? number.toBigDecimal().stripTrailingZeros()
                          : element));
            }
          }
        });
    return leaves;
  }

  @Test
  void deltasAndJoinsOfProtectedWritesConverge() {
    forEachRecord(
        (history, _) -> {
          for (int step = 0; step < 40; step++) {
            Replica replica = history.chooseReplica();
            Replica read = replica.copy();
            history.deliverDeltas(replica, history.random.nextInt(8));
            Mutation mutation = createProtectedMutation(history, read);
            CrdtRecord before = CrdtRecord.fromBytes(replica.record.toBytes());
            tryWrite(() -> history.writeDelta(replica, mutation, read.getContext()));
            assertRestoresNothing(before, replica.record);
            assertThat(replica.record.listStoredEntries().stream().allMatch(Entry::isFloor))
                .isEqualTo(!replica.record.isPresent());
            if (replica.record.isPresent()) {
              RecordBody body = replica.read();
              assertThat(replica.record.hasConflicts())
                  .isEqualTo(body.deletedConcurrently() || !body.conflicts().isEmpty());
            }
          }
          Replica joined = history.chooseReplica().copy();
          history.replicas.forEach(joined::join);
          for (Replica replica : history.replicas) {
            history.deliverDeltas(replica, Integer.MAX_VALUE);
            assertThat(replica.record.getDigest()).isEqualTo(joined.record.getDigest());
            assertThat(replica.record.hasConflicts()).isEqualTo(joined.record.hasConflicts());
            assertThat(replica.record.getSummary())
                .isEqualTo(Summary.of(replica.record.openReader().listAll()));
            assertThat(Entries.computeDigest(replica.record.openReader().list(EntryKey.ROOT_PATH)))
                .isEqualTo(
                    Entries.computeDigest(joined.record.openReader().list(EntryKey.ROOT_PATH)));
          }
          joined.write(Mutation.DELETE, null);
          assertThat(joined.record.listStoredEntries()).allMatch(Entry::isFloor);
        });
  }

  private static void assertRestoresNothing(CrdtRecord before, CrdtRecord after) {
    for (Entry entry : before.getSuppressedEntries().entries()) {
      byte[] key = entry.copyPrefix(entry.keyLength());
      boolean isVisibleElement =
          entry.getKind() == EntryKey.ELEMENT && before.openReader().findFirst(key) != null;
      if (!entry.isFloor() && !isVisibleElement) {
        assertThat(after.openReader().list(key)).noneMatch(entry::hasSameId);
      }
    }
  }

  private static Mutation createProtectedMutation(RandomHistory history, Replica read) {
    Random random = history.random;
    List<FieldEdit> edits = new ArrayList<>();
    if (read.record.hasConflicts() && random.nextInt(3) == 0) {
      read.read()
          .conflicts()
          .forEach(
              (path, candidates) -> {
                if (edits.isEmpty() || !path.startsWith(edits.getLast().path())) {
                  String id = candidates.get(random.nextInt(candidates.size())).id();
                  edits.add(new FieldEdit.Discard(path, List.of(id)));
                }
              });
      return new Mutation.Edit(edits, edits.isEmpty(), Requirement.NONE, Protection.VALUES);
    }
    Mutation mutation = protect(history.mutations.createMutation());
    if (!(mutation instanceof Mutation.Edit update) || random.nextBoolean()) {
      return mutation;
    }
    for (FieldEdit edit : update.edits()) {
      edits.add(
          edit instanceof FieldEdit.SetValue(FieldPath path, Value value)
              ? new FieldEdit.FormInput(path, TypedValue.plain(value))
              : edit);
    }
    return new Mutation.Edit(edits, update.keep(), Requirement.NONE, Protection.VALUES);
  }

  private static Mutation protect(Mutation mutation) {
    return mutation instanceof Mutation.Edit edit
        ? new Mutation.Edit(edit.edits(), edit.keep(), edit.require(), Protection.VALUES)
        : new Mutation.Delete(Requirement.NONE, Protection.VALUES);
  }

  private static boolean editsElementsOf(Mutation mutation, Entry entry) {
    return mutation instanceof Mutation.Edit update
        && update.edits().stream()
            .filter(FieldEdit.EditElements.class::isInstance)
            .map(edit -> EntryKey.appendKind(EntryKey.encodePath(edit.path()), EntryKey.ELEMENT))
            .anyMatch(entry::startsWith);
  }

  private static Update.Builder discardOthers(
      FieldPath path, List<Candidate> candidates, Candidate kept) {
    return Update.builder()
        .discard(
            path,
            candidates.stream().filter(each -> !each.equals(kept)).map(Candidate::id).toList());
  }

  /** Returns false if a protection refused the write. */
  private static boolean tryWrite(Runnable write) {
    try {
      write.run();
      return true;
    } catch (CurieException e) {
      assertThat(e.getCode())
          .isIn(ErrorCode.TYPE_MISMATCH, ErrorCode.CONTEXT_REQUIRED, ErrorCode.PRECONDITION_FAILED);
      return false;
    }
  }

  private static void forEachRecord(BiConsumer<RandomHistory, Replica> property) {
    Seeds.runEach(
        300,
        seed -> {
          var history = new RandomHistory(seed);
          runSteps(history, 50);
          Replica replica = history.chooseReplica();
          if (replica.record.isPresent()) {
            property.accept(history, replica);
          }
        });
  }

  private static void runSteps(RandomHistory history, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      history.runStep(history.chooseReplica());
    }
  }
}
