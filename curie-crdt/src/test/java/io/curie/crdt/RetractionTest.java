package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.LAB;
import static io.curie.crdt.EventTimeTest.REPORT;
import static io.curie.crdt.EventTimeTest.RESULT;
import static io.curie.crdt.EventTimeTest.assertReadsAgree;
import static io.curie.crdt.EventTimeTest.copyByImport;
import static io.curie.crdt.EventTimeTest.copyBySteps;
import static io.curie.crdt.EventTimeTest.createEdit;
import static io.curie.crdt.EventTimeTest.getTime;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.crdt.EventTimeTest.Source;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a conflict displays and lists if a message has superseded a concurrent map. */
final class RetractionTest {
  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  @Test
  void nestedMessagesAreAllListedAndReadsAndCopiesAgree() {
    Seeds.runEach(1500, seed -> deliverNestedMessages(new Random(seed * 0x9E3779B97F4A7C15L)));
  }

  /** Each message is concurrent with all others, so each of its strings must be listed. */
  private static void deliverNestedMessages(Random random) {
    var site = new Replica(5);
    Set<String> tokens = new HashSet<>();
    Map<String, Integer> daysByToken = new HashMap<>();
    int retractionDay = 0;
    List<String> paths = List.of("lab", "lab", "lab.result", "lab.result.result", "lab.code");
    for (int index = random.nextInt(1, 5); index >= 0; index--) {
      String path = paths.get(random.nextInt(paths.size()));
      String token = "v" + index;
      int choice = random.nextInt(6);
      Update.Builder update =
          switch (choice) {
            case 0 -> builder().set(path, null);
            case 1 -> builder().set(path, Map.of("result", token));
            case 2 -> builder().set(path, Map.of("result", Map.of("result", token)));
            case 3 -> builder().add(path, token);
            default -> builder().set(path, token);
          };
      var other = new Replica(index);
      int day = random.nextInt(6);
      assertThat(send(other, day, update)).isNull();
      if (path.equals("lab") && (choice == 0 || choice > 3)) {
        retractionDay = Math.max(retractionDay, day);
      }
      daysByToken.put(token, day);
      site.join(other);
      if (choice > 0) {
        tokens.add(token);
      }
    }

    assertThat(LiveValuesModel.listTokens(site)).isEqualTo(tokens);
    for (String token : LiveValuesModel.listTokens(site.readFields())) {
      assertThat(daysByToken.getOrDefault(token, retractionDay))
          .isGreaterThanOrEqualTo(retractionDay);
    }
    assertReadsAgree(site, LAB);
    assertReadsAgree(site, RESULT);
    for (Replica copy : List.of(copyByImport(site), copyBySteps(site))) {
      assertThat(copy.readFields()).as("%s", site.read()).isEqualTo(site.readFields());
      assertThat(LiveValuesModel.listTokens(copy)).isEqualTo(tokens);
    }
    List<RecordBody.Candidate> candidates = site.read().conflicts().getOrDefault(LAB, List.of());
    for (RecordBody.Candidate kept : candidates) {
      assertThat(keepValue(site, candidates, kept).read().fields().get(LAB))
          .as("%s", site.read())
          .isEqualTo(kept.value());
    }
  }

  /** Returns a copy of {@code source} that has discarded the other {@code candidates}. */
  private static Replica keepValue(
      Replica source, List<RecordBody.Candidate> candidates, RecordBody.Candidate kept) {
    Replica site = source.copy();
    List<String> ids =
        candidates.stream()
            .filter(each -> !each.equals(kept))
            .map(RecordBody.Candidate::id)
            .toList();
    site.save(builder().discard(LAB, ids), site.getContext());
    return site;
  }

  @Test
  void retractedReportIsListedAndEachValueCanBeKept() {
    send(siteA, 3, builder().set("lab", REPORT));
    send(siteB, 7, builder().set("lab", null));
    Replica.converge(siteA, siteB);
    var siteC = new Replica(2);
    send(siteC, 9, builder().set("lab.comment", "repeated").add("lab.tags", "late"));
    siteA.join(siteC);
    Map<String, ?> members = Map.of("comment", "repeated", "tags", List.of("late"));
    Map<String, Object> whole = new HashMap<>(members);
    whole.putAll(REPORT);
    var candidates = siteA.read().conflicts().get(LAB);

    assertThat(candidates)
        .extracting(RecordBody.Candidate::value)
        .containsExactly(Value.from(members), Value.from(whole), Value.NULL);
    assertReadsAgree(siteA, LAB);
    assertThat(copyByImport(siteA).readFields()).isEqualTo(siteA.readFields());
    assertThat(copyBySteps(siteA).readFields()).isEqualTo(siteA.readFields());
    for (RecordBody.Candidate kept : candidates) {
      Replica site = keepValue(siteA, candidates, kept);
      assertThat(site.read().fields().get(LAB)).isEqualTo(kept.value());
      assertThat(site.read().conflicts()).isEmpty();
    }
    Map<String, ?> input = Map.of("comment", "edited", "tags", List.of("late"), "code", "pcr");
    siteA.save(builder().form(Map.of("lab", input)), siteA.getContext());
    assertThat(siteA.read().fields().get(LAB)).isEqualTo(Value.from(input));
  }

  @Test
  void concurrentLaterMemberDisplaysNoRetractedDottedName() {
    assertDisplaysOnlyTheLaterEdit(Source.OBJECT);
  }

  @Test
  void concurrentLaterAddDisplaysNoRetractedElement() {
    assertDisplaysOnlyTheLaterEdit(Source.SET);
  }

  @Test
  void concurrentLaterIncrementDisplaysNoRetractedIncrement() {
    assertDisplaysOnlyTheLaterEdit(Source.COUNTER);
  }

  @Test
  void concurrentLaterMemberDisplaysNoRetractedNestedSet() {
    send(siteA, 3, builder().add("lab.result", "positive"));
    send(siteB, 7, builder().set("lab", null));
    send(siteA, 9, builder().set("lab.comment", "repeated"));
    Replica.converge(siteA, siteB);

    assertThat(siteA.read().fields().get(RESULT)).isNull();
  }

  @Test
  void editsOfASetDisplayOnlyTheRetractedElementsThatTheyName() {
    send(siteA, 3, builder().add("lab", "a", "b"));
    assertDisplaysOnlyTheLaterEdit(Source.SET);
    siteA.clockMillis = getTime(10).toEpochMilli();

    siteA.save(builder().form(Map.of("lab", List.of("a", "v9"))), siteA.getContext());
    assertThat(send(siteB, 10, builder().add("lab", "a"), Mutation.Protection.NONE)).isNull();

    for (Replica site : List.of(siteA, siteB)) {
      assertThat(site.read().fields().get(LAB)).isEqualTo(Value.from(List.of("a", "v9")));
    }
  }

  @Test
  void discardOfOnlyTheLaterMembersIsRefused() {
    assertDisplaysOnlyTheLaterEdit(Source.OBJECT);
    List<String> ids = List.of(siteA.read().conflicts().get(LAB).getFirst().id());

    assertThatThrownBy(() -> siteA.save(builder().discard(LAB, ids), siteA.getContext()))
        .hasMessageContaining("kept object");
  }

  private void assertDisplaysOnlyTheLaterEdit(Source source) {
    send(siteA, 3, createEdit(source, 3));
    send(siteB, 7, builder().set("lab", null));
    send(siteA, 9, createEdit(source, 9));
    Replica.converge(siteA, siteB);
    var expected = new Replica(2);
    send(expected, 9, createEdit(source, 9));

    assertThat(siteA.readFields()).isEqualTo(expected.readFields());
  }

  @Test
  void retractionHidesNoConflictInsideItsMap() {
    var siteC = new Replica(2);
    send(siteA, 1, builder().set("lab.result", "positive"));
    send(siteB, 2, builder().set("lab.result", "negative"));
    send(siteC, 3, builder().set("lab", null));
    Replica.converge(siteA, siteB, siteC);
    var candidates = siteA.read().conflicts().get(RESULT);

    assertThat(candidates)
        .extracting(RecordBody.Candidate::value)
        .containsExactly(Value.of("negative"), Value.of("positive"));
    for (Replica copy : List.of(copyByImport(siteA), copyBySteps(siteA))) {
      assertThat(copy.record.toContent()).isEqualTo(siteA.record.toContent());
    }
    siteA.save(builder().discard(RESULT, List.of(candidates.getFirst().id())), siteA.getContext());
    assertThat(siteA.read().conflicts().get(LAB))
        .extracting(RecordBody.Candidate::value)
        .containsExactly(Value.NULL, Value.from(Map.of("result", "positive")));
  }

  @Test
  void historyListsARetractionBeforeItsReport() {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    east.update(null, builder().set("lab", REPORT).eventTime(getTime(3)));
    west.update(null, builder().set("lab", null).eventTime(getTime(7)));
    east.converge(west);

    east.update(null, builder().unset("lab"));

    assertThat(east.listEntries(Restriction.NONE).getFirst().changes().getFirst().before())
        .containsExactly(Value.NULL, Value.from(REPORT));
  }

  @Test
  void editRemovesNoValueThatARetractionHasHiddenSinceItsRead() {
    send(siteA, 3, builder().add("lab", "pcr"));
    ReadContext read = siteA.getContext();
    send(siteB, 7, builder().set("lab", null));
    siteA.join(siteB);

    assertThatThrownBy(() -> siteA.write(createTimedAdd(), read))
        .hasMessageContaining("since its read");

    siteA.write(createTimedAdd(), siteA.getContext());
    assertThat(siteA.read().fields().get(LAB)).isEqualTo(Value.from(List.of("culture")));
  }

  private static Mutation createTimedAdd() {
    return Mutation.of(
        builder().add("lab", "culture").eventTime(getTime(9)).build(), Mutation.Protection.TYPES);
  }
}
