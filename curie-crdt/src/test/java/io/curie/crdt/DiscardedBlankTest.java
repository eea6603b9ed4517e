package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.LAB;
import static io.curie.crdt.EventTimeTest.assertReadsAgree;
import static io.curie.crdt.EventTimeTest.copyByImport;
import static io.curie.crdt.EventTimeTest.copyBySteps;
import static io.curie.crdt.EventTimeTest.getTime;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A timed null retracts concurrent earlier values, also after an edit in its own site. */
final class DiscardedBlankTest {
  enum Type {
    MEMBERS,
    SET,
    COUNTER,
    NESTED_COUNTER;

    Update.Builder createEdit(int index) {
      return switch (this) {
        case MEMBERS -> builder().set("lab.m" + index, index);
        case SET -> builder().add("lab", index);
        case COUNTER -> builder().increment("lab", 1L << index);
        case NESTED_COUNTER -> builder().increment("lab.result", 1L << index);
      };
    }

    /** Returns the value of only the edits with {@code indexes}. */
    Value computeValue(List<Integer> indexes) {
      var site = new Replica(0);
      indexes.forEach(index -> site.write(Mutation.of(createEdit(index).build()), null));
      return indexes.isEmpty() ? Value.NULL : site.read().fields().get(LAB);
    }
  }

  private final Replica east = new Replica(0);
  private final Replica west = new Replica(1);

  @ParameterizedTest
  @EnumSource
  void displaysOnlyTheLaterEditsForAnySiteAndOrder(Type type) {
    Seeds.runEach(500, seed -> checkMessages(type, new Random(seed * 0x9E3779B97F4A7C15L)));
  }

  private static void checkMessages(Type type, Random random) {
    var sites = new Replica[] {new Replica(0), new Replica(1), new Replica(2)};
    List<Delta> deltas = new ArrayList<>();
    boolean isConnected = random.nextBoolean();
    List<Integer> laterIndexes = new ArrayList<>();
    int retractionIndex = random.nextInt(4);
    for (int index = 0; index < 7; index++) {
      Replica site = sites[random.nextInt(sites.length)];
      if (isConnected && random.nextInt(3) == 0) {
        site.join(sites[random.nextInt(sites.length)]);
      }
      Update.Builder update =
          index == retractionIndex ? builder().set("lab", null) : type.createEdit(index);
      deltas.add(
          site.write(
              Mutation.of(update.eventTime(getTime(index)).build(), Protection.TYPES), null));
      if (index > retractionIndex) {
        laterIndexes.add(index);
      }
      assertReadsAgree(site, LAB);
    }
    var observer = new Replica(3);
    if (isConnected) {
      deltas.forEach(observer::receive);
    } else {
      // Without a join, the sites' deltas may arrive in any order of the sites.
      int firstIndex = random.nextInt(sites.length);
      IntStream.range(firstIndex, firstIndex + sites.length)
          .map(index -> sites[index % sites.length].actor)
          .forEach(
              actor ->
                  deltas.stream()
                      .filter(delta -> delta.getDot().actor() == actor)
                      .forEach(observer::receive));
    }
    Replica.converge(sites);

    for (Replica site : List.of(sites[0], sites[1], sites[2], observer)) {
      assertThat(site.read().fields().get(LAB)).isEqualTo(type.computeValue(laterIndexes));
      assertThat(site.read()).isEqualTo(sites[0].read());
      assertThat(site.record.getDigestWithFlags()).isEqualTo(sites[0].record.getDigestWithFlags());
      assertReadsAgree(site, LAB);
    }
    assertThat(copyByImport(observer).readFields()).isEqualTo(observer.readFields());
    assertThat(copyBySteps(observer).readFields()).isEqualTo(observer.readFields());
  }

  @ParameterizedTest
  @EnumSource
  void discardOfTheNullDisplaysTheEarlierEditAgain(Type type) {
    send(east, 1, type.createEdit(1));
    send(west, 2, builder().set("lab", null));
    send(west, 3, type.createEdit(3));
    east.join(west);
    List<String> ids =
        east.read().conflicts().get(LAB).stream()
            .filter(candidate -> candidate.value().equals(Value.NULL))
            .map(Candidate::id)
            .toList();

    east.save(builder().discard(LAB, ids), east.getContext());
    west.join(east);

    assertThat(west.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(1, 3)));
    assertThat(west.read().conflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void nullAheadOfTheClockHidesNoEditThatFollowsIt(Type type) {
    Instant time = Instant.ofEpochMilli(east.clockMillis).plusSeconds(600);
    east.write(
        Mutation.of(builder().set("lab", null).eventTime(time).build(), Protection.TYPES), null);
    east.write(Mutation.of(type.createEdit(1).build(), Protection.TYPES), null);
    west.join(east);
    west.write(Mutation.of(type.createEdit(2).build(), Protection.TYPES), null);

    assertThat(west.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(1, 2)));
    assertThat(west.read().conflicts()).isEmpty();

    west.write(
        Mutation.of(type.createEdit(3).eventTime(time.plusSeconds(1)).build(), Protection.TYPES),
        null);
    var other = new Replica(2);
    send(other, 1, type.createEdit(4));
    west.join(other);
    assertThat(west.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(1, 2, 3)));
    assertThat(west.read().conflicts().get(LAB)).extracting(Candidate::value).contains(Value.NULL);
  }

  @ParameterizedTest
  @EnumSource
  void nullHidesNoOlderEditThatFollowsItsDiscard(Type type) {
    send(east, 2, builder().set("lab", null));
    send(east, 3, type.createEdit(3));
    west.join(east);

    for (int index = 4; index < 7; index++) {
      west.save(type.createEdit(index).eventTime(getTime(1)), west.getContext());
    }
    east.join(west);

    assertThat(east.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(3, 4, 5, 6)));
    assertThat(east.read().conflicts()).isEmpty();
    assertThat(east.record.getSuppressedEntries().entries())
        .as("the null and its discard")
        .hasSize(2);
    assertThat(send(east, 1, type.createEdit(7))).isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @ParameterizedTest
  @EnumSource
  void olderEditBesideADiscardedNullChangesNoRevert(Type type) {
    var site = new HistoryReplica(0);
    send(site.replica, 2, builder().set("lab", null));
    send(site.replica, 3, type.createEdit(3));
    site.update("first", type.createEdit(4));
    site.write(
        null,
        Mutation.of(type.createEdit(1).eventTime(getTime(1)).build(), Protection.TYPES),
        site.replica.getContext());
    site.update("second", builder().unset("lab"));

    site.revert("second");
    assertThat(site.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(1, 3, 4)));
    assertThat(site.read().conflicts()).isEmpty();
  }

  @Test
  void olderIncrementChoosesNoAssignmentOfAJob() {
    var site = new HistoryReplica(0);
    send(site.replica, 2, builder().set("lab", null));
    send(site.replica, 3, builder().increment("lab.result", 1));
    site.write(
        "job",
        Mutation.of(builder().set("lab.result", 500).build(), Protection.TYPES),
        site.replica.getContext());
    site.write(
        null,
        Mutation.of(
            builder().increment("lab.result", 2).eventTime(getTime(1)).build(), Protection.TYPES),
        site.replica.getContext());

    site.revert("job");

    assertThat(site.read().fields().get(EventTimeTest.RESULT)).isEqualTo(Value.of(3));
  }

  @Test
  void retractedIncrementWithoutAnEventTimeStaysHiddenAfterAMessageAndARevert() {
    var site = new HistoryReplica(east);
    east.clockMillis = getTime(2).toEpochMilli() - 60_000;
    site.update(null, builder().increment("lab", 100));
    send(west, 2, builder().set("lab", null));
    send(west, 3, builder().increment("lab", 1));
    east.join(west);
    east.clockMillis = getTime(5).toEpochMilli();
    assertThat(east.read().fields().get(LAB)).isEqualTo(Value.of(1));

    send(east, 4, builder().increment("lab", 10));
    assertThat(east.read().fields().get(LAB)).isEqualTo(Value.of(11));
    site.update("job", builder().unset("lab"));
    site.revert("job");
    assertThat(east.read().fields().get(LAB)).isEqualTo(Value.of(11));
  }

  @Test
  void nullHidesARecentConcurrentEditWithoutAnEventTime() {
    east.write(Mutation.of(Type.SET.createEdit(1).build(), Protection.TYPES), null);
    west.clockMillis = east.clockMillis + 60_000;
    Instant time = Instant.ofEpochMilli(west.clockMillis);
    west.write(
        Mutation.of(builder().set("lab", null).eventTime(time).build(), Protection.TYPES), null);
    west.write(Mutation.of(Type.SET.createEdit(2).build(), Protection.TYPES), null);
    west.join(east);

    assertThat(west.read().fields().get(LAB)).isEqualTo(Type.SET.computeValue(List.of(2)));
  }

  @Test
  void nullThatAnObjectHasReplacedHidesAConcurrentEarlierMember() {
    send(east, 1, Type.MEMBERS.createEdit(1));
    send(west, 2, builder().set("lab", null));
    send(west, 3, builder().set("lab", Map.of("m3", 3)));
    west.join(east);

    assertThat(west.read().fields().get(LAB)).isEqualTo(Type.MEMBERS.computeValue(List.of(3)));
  }

  @ParameterizedTest
  @EnumSource
  void returnedNullHidesNoOlderEditThatFollowsItsDiscard(Type type) {
    backdateEditBesideReturnedNull(type);

    for (Replica site : List.of(east, west)) {
      assertThat(site.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(4, 5)));
      assertReadsAgree(site, LAB);
    }
  }

  @ParameterizedTest
  @EnumSource
  void loggedBackdatedEditOfVersion5StillEndsTheRetraction(Type type) {
    east.rules = Mutation.Rules.VERSION_5;
    backdateEditBesideReturnedNull(type);

    assertThat(west.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(1, 4, 5)));
  }

  @ParameterizedTest
  @EnumSource
  void backdatedBlankKeepsTheTimeOfTheNullThatItReplaces(Type type) {
    for (Value blank : TimedBlanks.VALUES) {
      // Only null may replace a map, set or counter.
      for (boolean isDiscarded : blank.equals(Value.NULL) ? List.of(false, true) : List.of(false)) {
        var site = new Replica(0);
        var other = new Replica(1);
        send(site, 3, builder().set("lab", null));
        if (isDiscarded) {
          send(site, 4, type.createEdit(4));
        }
        site.save(builder().set("lab", blank).eventTime(getTime(1)), site.getContext());

        assertThat(send(site, 2, type.createEdit(2))).isEqualTo(ErrorCode.PRECONDITION_FAILED);
        send(other, 2, type.createEdit(2));
        other.join(site);
        assertThat(other.read().fields().get(LAB)).isEqualTo(blank);
      }
    }
  }

  @Test
  void loggedBackdatedNullOfVersion5KeepsItsOwnTime() {
    east.rules = Mutation.Rules.VERSION_5;
    send(east, 3, builder().set("lab", null));
    east.save(builder().set("lab", null).eventTime(getTime(1)), east.getContext());

    assertThat(send(east, 2, Type.SET.createEdit(2))).isNull();
  }

  @Test
  void backdatedEditOfARetractedAndAnotherFieldIsRefused() {
    send(east, 3, builder().set("lab", null));
    Update.Builder update =
        builder().set("lab.result", "positive").set("ward", "A").eventTime(getTime(1));

    assertThatThrownBy(() -> east.save(update, east.getContext()))
        .hasMessageContaining("update that field in a request of its own");

    assertThat(send(east, 2, builder().set("ward", "B"))).isNull();
    assertThat(east.read().fields().get(LAB)).isEqualTo(Value.NULL);
  }

  @Test
  @ExpectedToFail
  void backdatedCorrectionOfAnObjectWithANullMemberIsAccepted() {
    send(east, 3, builder().set("lab", Map.of("result", "negative", "note", Value.NULL)));
    var correction = Map.of("result", "positive", "note", Value.NULL);

    east.save(builder().set("lab", correction).eventTime(getTime(1)), east.getContext());

    assertThat(east.read().fields().get(LAB)).isEqualTo(Value.from(correction));
  }

  @Test
  void backdatedEditThatHasNotReadTheNullIsRetracted() {
    send(east, 1, builder().set("ward", "A"));
    ReadContext context = east.getContext();
    send(east, 3, builder().set("lab", null));
    send(east, 4, Type.SET.createEdit(4));

    east.save(Type.SET.createEdit(2).eventTime(getTime(2)), context);

    assertThat(east.read().fields().get(LAB)).isEqualTo(Type.SET.computeValue(List.of(4)));
    assertThat(east.read().conflicts()).containsKey(LAB);
  }

  @Test
  void retractedRegisterIsNotDisplayedOnceTheLaterMemberIsRemoved() {
    send(west, 1, builder().set("lab", "positive"));
    send(east, 2, builder().set("lab", null));
    send(east, 3, builder().set("lab.note", "x"));
    send(east, 4, builder().unset("lab.note"));

    west.join(east);

    assertThat(west.read().fields().get(LAB)).isEqualTo(Value.NULL);
    assertReadsAgree(west, LAB);
  }

  @Test
  void backdatedEditDisplaysNoRetractedValueAgain() {
    backdateEditBesideReturnedNull(Type.SET);

    assertThat(east.read().fields().get(LAB)).isEqualTo(Type.SET.computeValue(List.of(4, 5)));
  }

  private void backdateEditBesideReturnedNull(Type type) {
    send(west, 1, type.createEdit(1));
    send(east, 3, builder().set("lab", null));
    send(east, 4, type.createEdit(4));
    east.join(west);
    assertThat(east.read().fields().get(LAB)).isEqualTo(type.computeValue(List.of(4)));
    east.save(type.createEdit(5).eventTime(getTime(2)), east.getContext());
    west.join(east);
  }

  @Test
  void fieldThatARemovalHasLeftAtAReturnedNullAcceptsAnEdit() {
    send(west, 1, Type.SET.createEdit(1));
    send(east, 2, builder().set("lab", null));
    send(east, 3, Type.SET.createEdit(3));
    east.join(west);
    east.clockMillis = getTime(4).toEpochMilli();
    east.save(builder().remove("lab", 3), east.getContext());

    east.write(
        Mutation.of(Type.SET.createEdit(5).context(new byte[0]).build(), Protection.TYPES),
        east.getContext());
    west.join(east);

    assertThat(west.read().fields().get(LAB)).isEqualTo(Type.SET.computeValue(List.of(5)));
  }

  @Test
  void nullHidesAnUntimedIncrementBetweenTimedOnes() {
    send(east, 1, builder().increment("lab", 10_000));
    west.join(east);
    east.clockMillis = getTime(2).toEpochMilli();
    east.write(Mutation.of(builder().increment("lab", 1000).build(), Protection.TYPES), null);
    west.save(builder().set("lab", null).eventTime(getTime(3)), west.getContext());
    east.clockMillis = getTime(5).toEpochMilli();
    send(east, 4, builder().increment("lab", 10));
    east.write(Mutation.of(builder().increment("lab", 1).build(), Protection.TYPES), null);

    west.join(east);

    assertThat(west.read().fields().get(LAB)).isEqualTo(Value.of(11));
  }

  @Test
  void retractedValueHidesNoBackdatedSave() {
    send(west, 2, builder().set("lab.result", "negative"));
    send(east, 3, builder().set("lab", null));
    send(east, 4, builder().set("lab.ward", "A"));
    east.join(west);

    east.save(builder().set("lab.result", "positive").eventTime(getTime(1)), east.getContext());

    assertThat(east.read().fields().get(LAB))
        .isEqualTo(Value.from(Map.of("result", "positive", "ward", "A")));
  }

  @Test
  void nullHidesNoBackdatedSaveAfterOppositeResolutions() {
    send(west, 1, builder().set("lab.result", "old"));
    send(east, 3, builder().set("lab", null));
    send(east, 4, builder().set("lab.result", "new"));
    Replica.converge(east, west);
    keepValue(east, Value.NULL);
    keepValue(west, Value.from(Map.of("result", "new")));
    Replica.converge(east, west);

    east.save(builder().set("lab.note", "x").eventTime(getTime(2)), east.getContext());

    assertThat(east.read().fields().get(LAB))
        .isEqualTo(Value.from(Map.of("note", "x", "result", "new")));
  }

  private static void keepValue(Replica site, Value value) {
    List<String> ids =
        site.read().conflicts().get(LAB).stream()
            .filter(candidate -> !candidate.value().equals(value))
            .map(Candidate::id)
            .toList();
    site.save(builder().discard(LAB, ids), site.getContext());
  }
}
