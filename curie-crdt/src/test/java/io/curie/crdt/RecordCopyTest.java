package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Copies records through {@link RecordContent}. */
final class RecordCopyTest {
  @Test
  void copyEqualsSourceAndIsIdempotent() {
    Seeds.runEach(
        500,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < 60; step++) {
            Replica source = history.chooseReplica();
            history.runStep(source);
            if (source.record.isPresent()) {
              RecordContent expected = readContent(source);
              var copy = new Replica(0);
              writeContent(expected, copy);
              assertThat(readContent(copy)).isEqualTo(expected);
              writeContent(expected, copy);
              assertThat(readContent(copy).fields()).isEqualTo(expected.fields());
            }
          }
        });
  }

  @Test
  void overwrittenCounterKeepsConcurrentIncrements() {
    var source = new Replica(0);
    source.update(builder().increment("count", 100));
    var east = new Replica(1);
    var west = new Replica(2);
    east.update(builder().increment("count", 7));
    west.join(east);

    writeContent(readContent(source), east);
    east.update(builder().increment("count", 1));
    west.update(builder().increment("count", 20));
    Replica.converge(east, west);

    assertThat(west.read().fields().get(FieldPath.of("count"))).isEqualTo(Value.of(121));
  }

  @Test
  void copyKeepsLargeSharedMemberOfEveryObject() {
    var source = new Replica(0);
    for (int site = 0; site < 3; site++) {
      Replica writer = site == 0 ? source : new Replica(site);
      writer.update(builder().set("lab", Map.of("result", site)));
      source.join(writer);
    }
    source.update(builder().set("lab.sequence", "x".repeat(2_200_000)));
    var copy = new Replica(0);
    writeContent(readContent(source), copy);

    assertThat(copy.record.toContent().fields().get(FieldPath.of("lab")))
        .map(object -> object.value().asMap().containsKey("sequence"))
        .containsExactly(true, true, true);
  }

  @Test
  void copyOfAbbreviatedConflictTellsOwnMembersFromSharedOnes() {
    var source = new Replica(0);
    source.update(builder().set("status", "open"));
    ReadContext context = source.getContext();
    for (int index = 0; index < 3; index++) {
      source.update(builder().set("lab", Map.of("own" + index, index)), context);
      source.update(builder().set("lab.nested", Map.of("inner" + index, index)), context);
      source.update(builder().set("lab.result", index), context);
    }
    source.update(builder().set("lab.nested.sequence", "x".repeat(2_200_000)).add("lab.tags", 1));
    var copy = new Replica(1);

    writeContent(readContent(source), copy);

    assertThat(copy.record.toContent().equals(source.record.toContent())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0,3,3,3", "0,3,4,3", "5,7,7,7", "5,7,8,7", "100,5,5,5", "5,0,0,0"})
  void concurrentCopiesOfOneCounterValueCountOnce(
      int initial, int eastValue, int westValue, int expected) {
    var east = new Replica(0);
    var west = new Replica(1);
    east.update(initial == 0 ? builder() : builder().increment("count", initial));
    west.join(east);

    Delta eastCopy = copyCounter(east, eastValue);
    copyCounter(west, westValue);
    Delta increment = east.update(builder().increment("count", 1000));
    west.update(builder().increment("count", 20_000));
    east.join(west);
    west.receive(eastCopy);
    west.receive(increment);

    assertThat(List.of(east.readFields(), west.readFields()))
        .containsOnly(Value.from(Map.of("count", expected + 21_000)));
    assertThat(readContent(west).fields().get(FieldPath.of("count")))
        .map(count -> count.value().asLong() - 21_000)
        .containsOnly((long) eastValue, (long) westValue);
    copyCounter(east, eastValue);
    west.join(east);
    assertThat(west.readFields()).isEqualTo(Value.from(Map.of("count", eastValue)));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES"})
  void loggedCopiesOfAnEarlierReleaseStillAddUp(Mutation.Protection protection) {
    var east = new Replica(0);
    var west = new Replica(1);
    copyCounter(east, 3, protection, Mutation.Rules.VERSION_2);
    copyCounter(west, 3, protection, Mutation.Rules.VERSION_2);
    east.join(west);
    assertThat(east.readFields()).isEqualTo(Value.from(Map.of("count", 6)));
  }

  @Test
  void incrementsAddToEqualFormInputsAndCopies() {
    Replica[] sites = IntStream.range(0, 5).mapToObj(Replica::new).toArray(Replica[]::new);
    var one = new TypedValue(TypedValue.Type.COUNTER, Value.of(1));
    for (int index = 0; index < 2; index++) {
      sites[index].save(builder().increment("count", 1), null);
      sites[2 + index].save(builder().formInput(FieldPath.of("count"), one), null);
    }
    copyCounter(sites[4], 1);
    Replica.converge(sites);
    assertThat(sites[0].readFields()).isEqualTo(Value.from(Map.of("count", 3)));
    assertThat(sites[0].read().conflicts()).isEmpty();
  }

  @Test
  void randomCopiesOfCountersConvergeAndLeaveLaterWritesExact() {
    Seeds.runEach(
        200,
        seed -> {
          var random = new Random(seed);
          Replica[] sites = IntStream.range(0, 3).mapToObj(Replica::new).toArray(Replica[]::new);
          for (int step = 0; step < 60; step++) {
            Replica site = sites[random.nextInt(sites.length)];
            int value = random.nextInt(4);
            long expected = readCount(site) + value;
            switch (random.nextInt(4)) {
              case 0 -> site.update(builder().increment("count", value));
              case 1 -> {
                site.update(builder().unset("count"));
                expected = 0;
              }
              default -> {
                copyCounter(site, value);
                expected = value;
              }
            }
            assertThat(readCount(site)).isEqualTo(expected);
            sites[random.nextInt(sites.length)].join(site);
          }
          Replica.converge(sites);
          assertThat(sites).extracting(RecordCopyTest::readCount).containsOnly(readCount(sites[0]));
        });
  }

  @ParameterizedTest
  @CsvSource({"100,-30,0,72", "5,3,3,13", "5,0,10,17", "5,0,0,7"})
  void editsOfDifferentExportsKeepEveryIncrement(
      int initial, int eastAmount, int westAmount, int expected) {
    var east = new Replica(0);
    var west = new Replica(1);
    east.update(builder().increment("count", initial));
    west.join(east);
    east.update(builder().increment("count", eastAmount));
    west.update(builder().increment("count", westAmount));
    incrementOnce(east, 1);
    incrementOnce(west, 2);
    east.join(west);
    assertThat(readCount(east)).isEqualTo(expected);
  }

  @Test
  void editOfAnExportRestoresNoRemovedIncrement() {
    var east = new Replica(0);
    var west = new Replica(1);
    copyCounter(east, 100);
    west.join(east);
    east.update(builder().unset("count"));
    incrementOnce(west, 1);
    east.join(west);
    assertThat(readCount(east)).isOne();
  }

  @Test
  void longEqualSeriesOfCopiesCountOnce() {
    Replica[] sites = {new Replica(0), new Replica(1)};
    for (Replica site : sites) {
      site.update(builder().increment("count", 1000 + site.actor));
      IntStream.rangeClosed(1, 100).forEach(value -> copyCounter(site, value));
    }

    Replica.converge(sites);

    assertThat(readCount(sites[0])).isEqualTo(100);
    assertThat(sites[0].record.hasConflicts()).isFalse();
    assertThat(sites[0].record.getSummary().totalCount()).isEqualTo(sites.length);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES"})
  void copyCountsOnceIfOneSiteHasReachedItsNumberByIncrements(Mutation.Protection protection) {
    Replica[] sites = {new Replica(0), new Replica(1)};
    sites[0].update(builder().increment("count", 10));
    for (Replica site : sites) {
      copyCounter(site, 10, protection, Mutation.Rules.CURRENT);
    }

    Replica.converge(sites);

    for (Replica site : sites) {
      site.record = site.record.pruneFloors((_, _) -> true);
      assertThat(readCount(site)).isEqualTo(10);
      assertThat(site.record.hasPruningCandidates()).isFalse();
      assertThat(copyCounter(site, 10, protection, Mutation.Rules.CURRENT).isEmpty()).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES"})
  void repeatedCopyOfAnAssignedCounterWritesNothing(Mutation.Protection protection) {
    var site = new Replica(0);
    copyCounter(site, 10, protection, Mutation.Rules.CURRENT);

    assertThat(copyCounter(site, 10, protection, Mutation.Rules.CURRENT).isEmpty()).isTrue();
  }

  @Test
  void copyOfAnEqualNumberRemovesNoIncrementFromAnotherNumber() {
    Replica[] sites = {new Replica(0), new Replica(1)};
    sites[0].update(builder().increment("count", 10));
    copyCounter(sites[0], 10);
    copyCounter(sites[1], 3);

    Replica.converge(sites);

    assertThat(readCount(sites[0])).isEqualTo(13);
  }

  @Test
  void copyOfAnEqualNumberIsAChangeOnlyWhereItChangesTheCounter() {
    Replica[] sites = {new Replica(0), new Replica(1)};
    Delta increment = sites[0].update(builder().increment("count", 10));
    copyCounter(sites[1], 10);
    sites[1].receive(increment);
    List<ReadContext> local = List.of(sites[0].getContext(), sites[0].getEntityTag(List.of()));
    List<ReadContext> remote = List.of(sites[1].getContext(), sites[1].getEntityTag(List.of()));

    sites[1].receive(copyCounter(sites[0], 10));

    assertThat(local).allMatch(read -> read.isCurrent(sites[0].record));
    assertThat(remote).noneMatch(read -> read.isCurrent(sites[1].record));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void salvagedCopyOfAnEqualNumberCountsOnce(int replicatedAmount) {
    var lost = new Replica(0);
    var cluster = new Replica(1);
    lost.update(replicatedAmount == 0 ? builder() : builder().increment("count", replicatedAmount));
    cluster.join(lost);
    lost.update(builder().increment("count", 10 - replicatedAmount));
    copyCounter(lost, 10);
    lost.update(builder().increment("count", 100));
    copyCounter(cluster, 10);
    var fork = new Fork(lost.actor, 1, Actor.getSalvageActor(lost.actor));

    cluster.record =
        cluster.record.join(
            cluster.sequences,
            Fork.rename(List.of(fork), lost.record, cluster.record, Map.of()),
            fork.rename(lost.sequences));

    assertThat(readCount(cluster)).isEqualTo(110);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES"})
  void copyOfAnEqualNumberUndoesNoDelete(Mutation.Protection protection) {
    var site = new Replica(0);
    site.update(builder().increment("count", 10));
    ReadContext context = site.getContext();
    var other = new Replica(1);
    other.join(site);
    other.write(Mutation.DELETE, context);
    other.receive(copyCounter(site, 10, protection, Mutation.Rules.CURRENT));

    site.write(Mutation.DELETE, context);

    for (Replica each : List.of(site, other)) {
      assertThat(each.record.isPresent()).isFalse();
      assertThat(each.record.hasPruningCandidates()).isTrue();
      assertThat(each.record.pruneFloors((_, _) -> true).isEmpty()).isTrue();
    }
  }

  @Test
  void idempotentIncrementsCountOnceOnlyIfTheyAreConcurrent() {
    Replica[] sites = {new Replica(0), new Replica(1)};
    for (Replica site : sites) {
      IntStream.range(0, 100).forEach(index -> incrementOnce(site, index / 2));
    }

    Replica.converge(sites);

    assertThat(readCount(sites[0])).isEqualTo(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "VALUES"})
  void successiveAssignmentsIncludeOnlyConcurrentCopiesOfAnIncrement(
      Mutation.Protection protection) {
    Replica[] sites = {new Replica(0), new Replica(1)};
    for (Replica site : sites) {
      incrementOnce(site, 1);
    }
    copyCounter(sites[0], 10, protection, Mutation.Rules.CURRENT);
    copyCounter(sites[0], 20, protection, Mutation.Rules.CURRENT);
    incrementOnce(sites[0], 1);
    assertThat(readCount(sites[0])).isEqualTo(21);

    Replica.converge(sites);

    assertThat(sites).extracting(RecordCopyTest::readCount).containsOnly(21L);
  }

  @Test
  void idempotentIncrementStaysReplacedByAnAssignment() {
    Replica[] sites = {new Replica(0), new Replica(1)};
    for (Replica site : sites) {
      incrementOnce(site, 1);
    }
    copyCounter(sites[0], 10);

    Replica.converge(sites);

    assertThat(readCount(sites[0])).isEqualTo(10);
  }

  @Test
  @ExpectedToFail(
      value = "the delete keeps no id by which the other site's copy is recognized",
      withExceptions = AssertionError.class)
  void idempotentIncrementStaysRemovedByADelete() {
    Replica[] sites = {new Replica(0), new Replica(1)};
    for (Replica site : sites) {
      incrementOnce(site, 1);
    }
    sites[0].write(Mutation.DELETE, null);

    Replica.converge(sites);

    assertThat(readCount(sites[0])).isZero();
  }

  @Test
  void discardIsRefusedIfItsAssignmentHasBecomeEqualToTheKeptOne() {
    var site = new Replica(0);
    site.update(builder());
    ReadContext creation = site.getContext();
    site.update(builder().increment("count", 2));
    ReadContext incremented = site.getContext();
    site.update(builder().set("count", "unknown"), creation);
    site.save(builder().set("count", 2), site.getContext());
    Replica[] others = {new Replica(1), new Replica(2)};
    site.receive(copyCounter(others[0], 2));
    ReadContext conflict = site.getContext();
    var path = FieldPath.of("count");
    List<String> ids =
        List.of(site.read().conflicts().getOrDefault(path, List.of()).getFirst().id());
    site.save(builder().unset("count"), incremented);
    site.receive(copyCounter(others[1], 7));

    assertThatThrownBy(() -> site.save(builder().discard(path, ids), conflict))
        .hasMessageContaining("has become equal");
  }

  @Test
  void oversizedRecordAcceptsTheChoiceOfItsDisplayedCounter() {
    Replica[] sites = {new Replica(0), new Replica(1)};
    sites[0].update(builder().increment("count", 2).set("notes", "x".repeat(2_200_000)));
    sites[1].update(builder().set("count", 7).set("sequence", "x".repeat(2_200_000)));
    Replica.converge(sites);
    ReadContext conflict = sites[0].getContext();

    sites[0].save(builder().set("count", 2), conflict);

    assertThat(sites[0].record.hasConflicts()).isFalse();
    assertThatThrownBy(() -> sites[0].save(builder().set("count", 2), conflict))
        .hasMessageContaining("would grow the record");
  }

  private static void incrementOnce(Replica site, long id) {
    FieldEdit edit = new FieldEdit.IdempotentIncrement(FieldPath.of("count"), 1, id);
    site.write(Mutation.of(new Update(List.of(edit), false, null, Requirement.NONE)), null);
  }

  private static long readCount(Replica site) {
    Value count = site.record.isPresent() ? site.read().fields().get("count") : null;
    return count == null ? 0 : count.asLong();
  }

  private static Delta copyCounter(Replica target, int value) {
    return copyCounter(target, value, Mutation.Protection.VALUES, Mutation.Rules.CURRENT);
  }

  private static Delta copyCounter(
      Replica target, int value, Mutation.Protection protection, Mutation.Rules rules) {
    var put =
        new FieldEdit.Put(
            FieldPath.of("count"), new TypedValue(TypedValue.Type.COUNTER, Value.of(value)), false);
    return target.write(
        new Mutation.Edit(List.of(put), false, Requirement.NONE, protection, rules),
        target.getContext());
  }

  private static RecordContent readContent(Replica replica) {
    return RecordContent.fromBody(replica.record.render(null, Replica.SITE_NAMES));
  }

  private static void writeContent(RecordContent content, Replica target) {
    ReadContext context = target.record.isPresent() ? target.getContext() : null;
    RecordContent written = context == null ? content : new RecordContent(content.fields(), false);
    if (written.deletedConcurrently() && written.fields().isEmpty()) {
      // As in an import, a keep without values creates such a record.
      var emptySet = new TypedValue(TypedValue.Type.SET, Value.from(List.of()));
      FieldEdit put = new FieldEdit.Put(FieldPath.of("a"), emptySet, true);
      target.write(Mutation.of(new Update(List.of(put), true, null, Requirement.NONE)), null);
    }
    for (List<FieldEdit> edits : written.toEditSteps()) {
      // The displayed value must not depend on the clock.
      target.clockMillis -= 1000;
      target.write(Mutation.of(new Update(edits, false, null, Requirement.NONE)), context);
    }
  }
}
