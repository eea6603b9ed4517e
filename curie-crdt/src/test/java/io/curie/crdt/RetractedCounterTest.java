package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.LAB;
import static io.curie.crdt.EventTimeTest.RESULT;
import static io.curie.crdt.EventTimeTest.assertReadsAgree;
import static io.curie.crdt.EventTimeTest.copyByImport;
import static io.curie.crdt.EventTimeTest.copyBySteps;
import static io.curie.crdt.EventTimeTest.getTime;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A counter displays no increment that precedes a concurrent retraction. */
final class RetractedCounterTest {
  private static final int RETRACTION_DAY = 5;

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void displaysTheLaterIncrementsInEveryReadAndCopy(String name) {
    Seeds.runEach(
        800, seed -> checkMessages(FieldPath.parse(name), new Random(seed * 0x9E3779B97F4A7C15L)));
  }

  private static void checkMessages(FieldPath path, Random random) {
    var sites = new Replica[] {new Replica(0), new Replica(1)};
    long sum = 0;
    long laterSum = 0;
    for (int index = random.nextInt(10); index >= 0; index--) {
      Replica site = sites[random.nextInt(2)];
      site.join(sites[random.nextInt(2)]);
      int day = random.nextInt(10);
      assertThat(send(site, day, builder().increment(path.toString(), 1L << index))).isNull();
      sum += 1L << index;
      laterSum += day >= RETRACTION_DAY ? 1L << index : 0;
      if (path.equals(RESULT) && random.nextInt(5) == 0) {
        send(site, random.nextInt(10), builder().add("lab.tags", "tag" + index));
      }
    }
    Replica site = sites[0];
    site.join(sites[1]);
    retract(site);

    assertThat(readValue(site, path)).isEqualTo(laterSum == 0 ? null : Value.of(laterSum));
    assertThat(LiveValuesModel.listTokens(site))
        .containsAll(LiveValuesModel.listTokens(Value.of(sum)));
    assertReadsAgree(site, LAB);
    for (Replica copy : List.of(copyByImport(site), copyBySteps(site))) {
      assertThat(copy.readFields()).isEqualTo(site.readFields());
      assertThat(LiveValuesModel.listTokens(copy)).isEqualTo(LiveValuesModel.listTokens(site));
    }
    checkDiscards(site);
    if (laterSum != 0) {
      checkEdits(site, path, laterSum, sum);
    }
  }

  private static void checkDiscards(Replica source) {
    List<Candidate> candidates = source.read().conflicts().getOrDefault(LAB, List.of());
    for (Candidate kept : candidates) {
      Replica site = source.copy();
      List<String> ids =
          candidates.stream().filter(each -> !each.equals(kept)).map(Candidate::id).toList();
      try {
        site.save(builder().discard(LAB, ids), site.getContext());
        assertThat(site.read().fields().get(LAB)).as("%s", candidates).isEqualTo(kept.value());
      } catch (CurieException e) {
        assertThat(e).hasMessageContaining("part of a counter");
        assertThat(kept.value()).isNotEqualTo(Value.NULL);
      }
    }
  }

  private static void checkEdits(Replica source, FieldPath path, long laterSum, long sum) {
    for (long number : List.of(laterSum, laterSum + 1, sum)) {
      for (ReadContext context : List.of(source.getContext(), source.getContext(List.of(path)))) {
        Replica site = source.copy();
        Delta delta = site.save(builder().form(Map.of(path.toString(), number)), context);
        assertThat(readValue(site, path)).isEqualTo(Value.of(number));
        assertThat(delta.isEmpty()).isEqualTo(number == laterSum);
      }
      Replica site = source.copy();
      site.save(builder().set(path.toString(), number), site.getContext());
      assertThat(readValue(site, path)).isEqualTo(Value.of(number));
    }
    for (Protection protection : List.of(Protection.NONE, Protection.TYPES)) {
      Replica site = source.copy();
      assertThat(send(site, 11, builder().increment(path.toString(), 1), protection)).isNull();
      site.write(Mutation.of(builder().increment(path.toString(), 1).build(), protection), null);
      assertThat(readValue(site, path)).isEqualTo(Value.of(laterSum + 2));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void dividedRunStaysDividedAfterManyIncrements(String name) {
    var site = new Replica(0);
    send(site, RETRACTION_DAY - 1, builder().increment(name, 1000));
    send(site, RETRACTION_DAY, builder().increment(name, 1));
    retract(site);

    for (int count = 2; count < 100; count++) {
      assertThat(send(site, 3 * count, builder().increment(name, 1))).isNull();
      assertThat(readValue(site, FieldPath.parse(name))).isEqualTo(Value.of(count));
    }
    assertReadsAgree(site, LAB);
    assertThat(site.record.getSizeBytes()).isLessThan(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void retractionOfAllEarlierIncrementsHidesNoneOfManyLaterOnes(String name) {
    var site = new Replica(0);
    var other = new Replica(1);
    send(site, RETRACTION_DAY - 1, builder().increment(name, 1000));
    other.join(site);
    assertThat(send(other, RETRACTION_DAY, builder().set("lab", null))).isNull();
    IntStream.range(0, 100)
        .forEach(index -> send(site, RETRACTION_DAY + 3 * index, builder().increment(name, 1)));
    site.join(other);

    assertThat(readValue(site, FieldPath.parse(name))).isEqualTo(Value.of(100));
    assertReadsAgree(site, LAB);
    site.save(builder().increment(name, 1), site.getContext());
    assertThat(readValue(site, FieldPath.parse(name))).isEqualTo(Value.of(101));
  }

  @Test
  void longRunIsDividedAtALongGap() {
    var site = new Replica(0);
    IntStream.range(-100, 100)
        .filter(day -> day <= 0 || day >= 10)
        .forEach(day -> send(site, day, builder().increment("lab", 1)));
    retract(site);

    assertThat(readValue(site, LAB)).isEqualTo(Value.of(90));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void retractionAmidALongRunHidesNoLaterIncrement(String name) {
    Replica site = createLongRetractedRun(name);
    FieldPath path = FieldPath.parse(name);
    long number = Objects.requireNonNull(readValue(site, path)).asLong();

    assertThat(number).isIn(100L, 103L);
    assertThat(site.read().conflicts().get(LAB)).extracting(Candidate::value).contains(Value.NULL);
    assertReadsAgree(site, LAB);
    assertThat(send(site, 1, builder().increment(name, 1)))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(send(site, 200, builder().increment(name, 1))).isNull();
    assertThat(readValue(site, path)).isEqualTo(Value.of(number + 1));
    site.update(builder().set("lab", 7));
    assertThat(site.read().conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void longRunThatCannotBeDividedListsANullThatAnEditHasFollowed(String name) {
    var site = new Replica(0);
    IntStream.range(1, 100).forEach(day -> send(site, 2 * day, builder().increment(name, 1)));
    var other = new Replica(1);
    send(other, 7, builder().set("lab", null));
    send(other, 8, builder().increment(name, 1000));

    site.join(other);

    assertThat(readValue(site, FieldPath.parse(name))).isEqualTo(Value.of(1099));
    assertThat(site.read().conflicts().get(LAB)).extracting(Candidate::value).contains(Value.NULL);
    assertReadsAgree(site, LAB);
    site.save(builder().set(name, 1096), site.getContext());
    assertThat(readValue(site, FieldPath.parse(name))).isEqualTo(Value.of(1096));
  }

  /** Returns a site with 3 increments before the retraction, and 100 since. */
  private static Replica createLongRetractedRun(String name) {
    var site = new Replica(0);
    IntStream.range(RETRACTION_DAY - 3, RETRACTION_DAY + 100)
        .forEach(day -> send(site, day, builder().increment(name, 1)));
    retract(site);
    return site;
  }

  @Test
  void rejoinKeepsTheTimesOfSalvagedIncrements() {
    var site = new HistoryReplica(0);
    var lost = new HistoryReplica(1);
    send(lost.replica, 1, builder().increment("lab", 100));
    site.converge(lost);
    send(lost.replica, 2, builder().increment("lab", 10));
    send(lost.replica, 6, builder().increment("lab", 1));
    send(lost.replica, 7, builder().increment("lab", 2));
    retract(site.replica);

    site.rejoin(lost, Actor.getSalvageActor(lost.replica.actor));

    assertThat(readValue(site.replica, LAB)).isEqualTo(Value.of(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void revertRestoresTheDividedCounter(String name) {
    Seeds.runEach(
        800,
        seed -> {
          for (boolean isRetractionLate : List.of(false, true)) {
            checkRevert(
                FieldPath.parse(name), new Random(seed * 0x9E3779B97F4A7C15L), isRetractionLate);
          }
        });
  }

  private static void checkRevert(FieldPath path, Random random, boolean isRetractionLate) {
    var sites = new HistoryReplica[] {new HistoryReplica(0), new HistoryReplica(1)};
    String name = path.toString();
    if (random.nextInt(4) == 0) {
      sites[0].update(null, builder().increment(name, 1).eventTime(getTime(0)));
      assertThat(send(sites[0].replica, 0, builder().set(name, 4096))).isNull();
      sites[0].converge(sites[1]);
    }
    long foreignLaterSum = 0;
    for (int index = random.nextInt(10); index >= 0; index--) {
      int day = random.nextInt(10);
      boolean isJob = random.nextInt(4) == 0;
      Update update = builder().increment(name, 1L << index).eventTime(getTime(day)).build();
      sites[random.nextInt(2)].write(isJob ? "first" : null, Mutation.of(update, Protection.TYPES));
      foreignLaterSum += day >= RETRACTION_DAY && !isJob ? 1L << index : 0;
    }
    HistoryReplica site = sites[0];
    site.converge(sites[1]);
    Replica twin = site.replica.copy();
    retract(twin);
    Value expected = readValue(twin, path);
    if (isRetractionLate) {
      site.write("early", Mutation.of(builder().unset(name).build()), site.replica.getContext());
      site.revert("early");
    }
    retract(site.replica);
    assertThat(readValue(site.replica, path)).isEqualTo(expected);

    for (String job : List.of("second", "third")) {
      Mutation mutation =
          switch (random.nextInt(4)) {
            case 0 -> Mutation.of(builder().set(name, 5000).build());
            case 1 -> Mutation.of(builder().unset(name).build());
            case 2 -> Mutation.of(builder().unset("lab").build());
            default ->
                new Mutation.Delete(Requirement.NONE, Protection.NONE, Mutation.Rules.CURRENT);
          };
      if (expected != null) {
        site.write(job, mutation, site.replica.getContext());
        site.revert(job);
        assertThat(readValue(site.replica, path)).as("%s", mutation).isEqualTo(expected);
        assertThat(site.revert(job).isChanged()).isFalse();
        assertReadsAgree(site.replica, LAB);
        assertThat(copyBySteps(site.replica).readFields()).isEqualTo(site.replica.readFields());
      }
    }
    if (site.hasWriteOf("first") && foreignLaterSum != 0) {
      site.revert("first");
      assertThat(readValue(site.replica, path)).isEqualTo(Value.of(foreignLaterSum));
    }
  }

  @Test
  void retractionThatArrivesAfterARevertHidesTheEarlierIncrements() {
    var site = new HistoryReplica(0);
    send(site.replica, 1, builder().increment("lab", 100));
    send(site.replica, 7, builder().increment("lab", 1));
    site.update("job", builder().unset("lab"));
    site.revert("job");
    retract(site.replica);

    assertThat(readValue(site.replica, LAB)).isEqualTo(Value.of(1));
  }

  @Test
  void contextHasNoTimesOfRestoredIncrements() {
    var site = new HistoryReplica(0);
    IntStream.range(0, 20).forEach(day -> send(site.replica, day, builder().increment("lab", 1)));
    site.update("job", builder().unset("lab"));
    site.revert("job");

    byte[] prefix = EntryKey.appendKind(EntryKey.encodePath(LAB), EntryKey.COUNTER);
    assertThat(site.replica.getContext().listCounterEntries(prefix))
        .isNotEmpty()
        .allMatch(entry -> entry.getLength() < 100);
  }

  @Test
  void revertsOfAllLaterIncrementsDisplayTheRetraction() {
    var site = new HistoryReplica(0);
    send(site.replica, 3, builder().increment("lab", 1));
    site.update("first", builder().increment("lab", 10).eventTime(getTime(8)));
    retract(site.replica);
    site.update("second", builder().increment("lab", 100).eventTime(getTime(9)));
    site.revert("second");
    site.revert("first");

    assertThat(readValue(site.replica, LAB)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void revertsOfTwoJobsDisplayTheLaterIncrementsOfOthers(String name) {
    Seeds.runEach(
        1500,
        seed -> {
          for (boolean isRestored : List.of(false, true)) {
            checkTwoJobs(FieldPath.parse(name), new Random(seed * 0x9E3779B97F4A7C15L), isRestored);
          }
        });
  }

  private static void checkTwoJobs(FieldPath path, Random random, boolean isRestored) {
    var sites = new HistoryReplica[] {new HistoryReplica(0), new HistoryReplica(1)};
    List<String> jobs = List.of("first", "second");
    long laterSum = 0;
    for (int index = random.nextInt(8); index >= 0; index--) {
      int day = random.nextInt(10);
      String job = random.nextInt(3) == 0 ? null : jobs.get(random.nextInt(jobs.size()));
      Update update =
          builder().increment(path.toString(), 1L << index).eventTime(getTime(day)).build();
      sites[random.nextInt(2)].write(job, Mutation.of(update, Protection.TYPES));
      laterSum += day >= RETRACTION_DAY && job == null ? 1L << index : 0;
    }
    sites[0].converge(sites[1]);
    if (isRestored) {
      sites[0].update("third", builder().unset("lab"));
      sites[0].revert("third");
      sites[0].converge(sites[1]);
    }
    if (random.nextBoolean()) {
      retract(sites[0].replica);
    }
    for (String job : jobs) {
      HistoryReplica site = sites[random.nextInt(2)];
      if (site.hasWriteOf(job)) {
        site.revert(job);
      }
      if (random.nextBoolean()) {
        sites[0].converge(sites[1]);
      }
    }
    sites[0].converge(sites[1]);
    retract(sites[0].replica);

    assertThat(readValue(sites[0].replica, path))
        .isEqualTo(laterSum == 0 ? null : Value.of(laterSum));
    assertReadsAgree(sites[0].replica, LAB);
  }

  @Test
  void olderNullRemovesNoIncrementThatFollowsARevert() {
    var site = new HistoryReplica(0);
    send(site.replica, 1, builder().increment("lab", 1));
    site.update("job", builder().increment("lab", 1000).eventTime(getTime(4)));
    site.revert("job");
    send(site.replica, 3, builder().increment("lab", 10));
    site.update(null, builder().increment("lab", 100));

    assertThat(send(site.replica, 2, builder().set("lab", null), Protection.NONE))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(readValue(site.replica, LAB)).isEqualTo(Value.of(111));
  }

  @Test
  void olderNullRemovesNoIncrementThatPrecedesARevert() {
    var site = new HistoryReplica(0);
    site.update("job", builder().increment("lab", 1000).eventTime(getTime(4)));
    send(site.replica, 3, builder().increment("lab", 10));
    site.update(null, builder().increment("lab", 100));
    site.revert("job");

    assertThat(send(site.replica, 2, builder().set("lab", null), Protection.NONE))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void revertHidesNoIncrementThatAnOlderMessageFollows() {
    var site = new HistoryReplica(0);
    site.update("job", builder().increment("lab", 100).eventTime(getTime(9)));
    send(site.replica, 7, builder().increment("lab", 1));
    send(site.replica, 2, builder().increment("lab", 10));
    site.revert("job");
    retract(site.replica);

    assertThat(readValue(site.replica, LAB)).isEqualTo(Value.of(1));
  }

  @Test
  void revertOfRestoredLaterIncrementsDisplaysTheRetraction() {
    var site = new HistoryReplica(0);
    send(site.replica, 3, builder().increment("lab", 1));
    site.update("first", builder().increment("lab", 10).eventTime(getTime(8)));
    site.update("second", builder().unset("lab"));
    site.revert("second");
    site.revert("first");
    retract(site.replica);

    assertThat(readValue(site.replica, LAB)).isNull();
  }

  @Test
  void longRunIsDividedAmongItsLastIncrements() {
    var site = new Replica(0);
    IntStream.rangeClosed(-300, RETRACTION_DAY + 2)
        .forEach(day -> send(site, day, builder().increment("lab", 1)));
    retract(site);

    assertThat(readValue(site, LAB)).isEqualTo(Value.of(3));
    assertThat(site.record.getSizeBytes()).isLessThan(400);
  }

  @Test
  void revertedIncrementsCountInNeitherPart() {
    var site = new HistoryReplica(0);
    for (int day = 1; day < 9; day++) {
      Update update = builder().increment("lab", 1L << day).eventTime(getTime(day)).build();
      site.write(day % 2 == 0 ? "job" : null, Mutation.of(update, Protection.TYPES));
    }
    site.revert("job");
    retract(site.replica);

    assertThat(readValue(site.replica, LAB)).isEqualTo(Value.of((1 << 5) + (1 << 7)));
  }

  private static void retract(Replica site) {
    var other = new Replica(2);
    send(other, RETRACTION_DAY, builder().set("lab", null));
    site.join(other);
  }

  private static @Nullable Value readValue(Replica site, FieldPath path) {
    Value value = site.read().fields().get(path);
    return Value.NULL.equals(value) ? null : value;
  }
}
