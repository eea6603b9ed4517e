package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No message displaces or removes the value of one with a later event time. */
final class EventTimeTest {
  static final FieldPath LAB = FieldPath.of("lab");
  static final FieldPath RESULT = FieldPath.parse("lab.result");
  static final Map<String, String> REPORT = Map.of("result", "positive", "code", "pcr");
  private static final int MESSAGE_COUNT = 5;

  /** The types of the values that a source writes to one field. */
  enum Source {
    PLAIN,
    OBJECT,
    SET,
    COUNTER,
    MIXED
  }

  /** How an update is sent: with an event time, with a context, or with neither. */
  enum Writer {
    SOURCE,
    READER,
    BLIND
  }

  /**
   * @param check asserts that a displayed value has the message's effect; null for a removal
   */
  private record Message(
      int day, Supplier<Update.Builder> update, @Nullable Consumer<@Nullable Value> check) {}

  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  @ParameterizedTest
  @EnumSource
  void newestMessageIsDisplayedForAnyOrderRepetitionAndSite(Source source) {
    Seeds.runEach(1500, seed -> deliverMessages(source, new Random(seed)));
  }

  private static void deliverMessages(Source source, Random random) {
    FieldPath path = FieldPath.parse(random.nextBoolean() ? "lab" : "visit.lab");
    Protection protection = random.nextInt(4) == 0 ? Protection.NONE : Protection.TYPES;
    List<Message> deliveries = new ArrayList<>();
    for (int day = 1; day <= MESSAGE_COUNT; day++) {
      Message message = createMessage(source, path.toString(), day, random);
      deliveries.addAll(Collections.nCopies(1 + random.nextInt(3), message));
    }
    Collections.shuffle(deliveries, random);

    var sites = new Replica[] {new Replica(0), new Replica(1), new Replica(2)};
    Message newest = null;
    for (Message message : deliveries) {
      Replica site = sites[random.nextInt(sites.length)];
      if (random.nextInt(3) == 0) {
        site.join(sites[random.nextInt(sites.length)]);
      }
      ErrorCode error = send(site, message.day, message.update.get(), protection);
      if (error == null) {
        newest = newest == null || message.day > newest.day ? message : newest;
      } else if (source != Source.MIXED || error != ErrorCode.TYPE_MISMATCH) {
        assertThat(error).isEqualTo(ErrorCode.PRECONDITION_FAILED);
        assertThat(newest).isNotNull().matches(accepted -> accepted.day > message.day);
      }
      assertReadsAgree(site, path);
    }

    Replica.converge(sites);
    for (Replica site : sites) {
      assertThat(site.read()).isEqualTo(sites[0].read());
      assertReadsAgree(site, path);
      if (newest != null && newest.check != null) {
        newest.check.accept(site.read().fields().get(path));
      }
    }
    assertThat(copyByImport(sites[0]).readFields()).isEqualTo(sites[0].readFields());
    assertThat(copyBySteps(sites[0]).readFields()).isEqualTo(sites[0].readFields());
  }

  private static Message createMessage(Source source, String path, int day, Random random) {
    int choice = random.nextInt(8);
    if (choice <= 1) {
      return createAssignment(path, day, null, random);
    }
    if (choice == 2 && day < MESSAGE_COUNT) {
      return new Message(day, () -> builder().unset(path), null);
    }
    String text = "v" + random.nextInt(2);
    return switch (source) {
      case MIXED -> createMessage(Source.values()[random.nextInt(4)], path, day, random);
      case PLAIN -> createAssignment(path, day, text, random);
      case OBJECT ->
          choice == 3
              ? new Message(
                  day,
                  () -> builder().set(path + ".result", text),
                  value -> assertThat(value.asMap()).containsEntry("result", Value.of(text)))
              : createAssignment(path, day, Map.of("result", text, "day", day), random);
      case SET ->
          choice == 3 && day < MESSAGE_COUNT
              ? new Message(day, () -> builder().remove(path, text), null)
              : new Message(
                  day,
                  () -> builder().add(path, text),
                  value -> assertThat(value.asList()).contains(Value.of(text)));
      case COUNTER -> {
        // All repetitions of the older messages add up to less than this amount.
        long amount = 1L << (4 * day);
        yield new Message(
            day,
            () -> builder().increment(path, amount),
            value -> assertThat(value.asLong()).isGreaterThanOrEqualTo(amount));
      }
    };
  }

  private static Message createAssignment(
      String path, int day, @Nullable Object value, Random random) {
    boolean isForm = random.nextInt(3) == 0;
    return new Message(
        day,
        () ->
            isForm
                ? builder().form(Collections.singletonMap(path, value))
                : builder().set(path, value),
        displayed -> assertThat(displayed).isEqualTo(Value.from(value)));
  }

  /** Checks the index terms and the projection of the field and of its member against a read. */
  static void assertReadsAgree(Replica site, FieldPath field) {
    if (!site.record.isPresent()) {
      return;
    }
    for (FieldPath path : List.of(field, FieldPath.parse(field + ".result"))) {
      Value value = site.read().fields().get(path);
      assertThat(site.readProjection(List.of(path)).fields().get(path)).isEqualTo(value);
      List<Value> expected =
          switch (value) {
            case null -> List.of();
            case Value.ObjectValue _ -> List.of();
            case Value.ArrayValue array -> array.elements();
            default -> List.of(value);
          };
      assertThat(new IndexTerms(List.of(path)).listValues(site.record, 0, false, 100))
          .containsExactlyElementsOf(expected.stream().map(TermCodec::encode).toList());
    }
  }

  @Test
  void retractionIsListedFirstAndCanBeKept() {
    createRetractedConflict();
    var values = siteA.read().conflicts().get(LAB);
    assertThat(values)
        .extracting(value -> value.value())
        .containsExactly(Value.NULL, Value.from(REPORT));

    siteA.save(builder().discard(LAB, List.of(values.get(1).id())), siteA.getContext());
    siteB.save(builder().discard(LAB, List.of(values.get(0).id())), siteB.getContext());

    assertThat(siteA.read().fields().get(LAB)).isEqualTo(Value.NULL);
    assertThat(siteB.read().fields().get(LAB)).isEqualTo(Value.from(REPORT));
  }

  @Test
  void editsAfterARetractionDoNotDisplayTheRetractedReport() {
    createRetractedConflict();
    Value expected = Value.from(Map.of("code", "culture"));

    Replica untimed = siteA.copy();
    untimed.save(builder().set("lab.code", "culture"), untimed.getContext());
    siteA.save(builder().form(Map.of("lab", Map.of("code", "culture"))), siteA.getContext());
    assertThat(send(siteB, 9, builder().set("lab.code", "culture"))).isNull();

    for (Replica site : List.of(siteA, siteB, untimed)) {
      assertThat(site.read().fields().get(LAB)).isEqualTo(expected);
      assertThat(site.read().conflicts()).isEmpty();
    }
  }

  @Test
  void retractionByAFormWithAContextLeavesItsTime() {
    send(siteA, 3, builder().set("lab", REPORT));
    siteA.save(
        builder().form(Collections.singletonMap("lab", null)).eventTime(getTime(7)),
        siteA.getContext());

    assertThat(send(siteA, 5, builder().set("lab", REPORT)))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void timedFormCreatesItsDeclaredSets() {
    Map<String, ?> inputs = Map.of("lab.result", Map.of("codes", Set.of("pcr")));
    send(siteB, 1, builder().set("lab", null));
    for (Replica site : List.of(siteA, siteB)) {
      assertThat(send(site, 2, builder().form(inputs))).isNull();
      assertThat(send(site, 3, builder().add("lab.result.codes", "culture"))).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OBJECT", "SET", "COUNTER"})
  void retractionSupersedesOlderMessagesAfterALaterEdit(Source source) {
    send(siteA, 3, createEdit(source, 3));
    send(siteA, 5, builder().set("lab", null));
    siteB.join(siteA);
    var expected = new Replica(2);
    for (Replica site : List.of(siteA, siteB)) {
      assertThat(send(site, 9, createEdit(source, 9 + site.actor))).isNull();
      send(expected, 9, createEdit(source, 9 + site.actor));
    }
    Replica.converge(siteA, siteB);

    for (Replica site : List.of(siteA, siteB)) {
      assertThat(send(site, 3, createEdit(source, 3))).isEqualTo(ErrorCode.PRECONDITION_FAILED);
      assertThat(site.readFields()).isEqualTo(expected.readFields());
      assertThat(site.read().conflicts()).isEmpty();
    }
    assertThat(send(siteA, 7, createEdit(source, 7))).isNull();

    send(siteA, 11, builder().set("lab", null));
    assertThat(siteA.record.getSuppressedEntries().isEmpty()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"OBJECT", "SET", "COUNTER"})
  void revertOfAnEditRestoresTheRetraction(Source source) {
    var site = new HistoryReplica(0);
    Update retraction = builder().set("lab", null).eventTime(getTime(5)).build();
    site.write(null, Mutation.of(retraction, Protection.TYPES), null);
    Update edit = createEdit(source, 7).eventTime(getTime(7)).build();
    site.write("job", Mutation.of(edit, Protection.TYPES), null);

    site.revert("job");

    assertThat(site.read().fields().get(LAB)).isEqualTo(Value.NULL);
    assertThat(site.read().conflicts()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"OBJECT", "SET", "COUNTER"})
  void revertKeepsTheOrderOfTimedAndUntimedTypes(Source source) {
    assertRevertKeepsDisplay(
        createEdit(source, 1).eventTime(getTime(1)),
        source == Source.OBJECT ? builder().add("lab.tests", "pcr") : createEdit(source, 2));
  }

  @Test
  void revertKeepsTheEventTimeOfAnAssignedCountersIncrement() {
    assertRevertKeepsDisplay(
        builder().formInput(LAB, new TypedValue(TypedValue.Type.COUNTER, Value.of(3))),
        builder().increment("lab", 1).eventTime(getTime(1)));
  }

  @Test
  void revertKeepsTheOrderOfValuesWithOneEventTime() {
    Seeds.runEach(
        1500,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          var sites = List.of(new HistoryReplica(0), new HistoryReplica(1), new HistoryReplica(2));
          for (HistoryReplica site : sites) {
            int number = site.replica.actor;
            Update.Builder update =
                switch (random.nextInt(7)) {
                  case 0 -> builder().set("lab", Map.of("result", number, "code", "pcr"));
                  case 1 -> createEdit(Source.OBJECT, number);
                  case 2 -> createEdit(Source.SET, number);
                  case 3 -> createEdit(Source.COUNTER, number);
                  case 4 ->
                      builder()
                          .formInput(
                              LAB, new TypedValue(TypedValue.Type.COUNTER, Value.of(number)));
                  default -> builder().set("lab", "v" + number);
                };
            site.write(null, Mutation.of(update.eventTime(getTime(1)).build(), Protection.TYPES));
          }
          HistoryReplica writer = sites.get(random.nextInt(3));
          writer.converge(sites.get(random.nextInt(3)));
          ReadContext read = writer.replica.getContext();
          sites.forEach(writer::converge);
          Value expected = writer.getFields();
          writer.write("job", Mutation.of(builder().unset("lab").build()), read);
          HistoryReplica reverter = sites.get(random.nextInt(3));
          reverter.converge(writer);

          reverter.revert("job");

          assertThat(reverter.getFields()).isEqualTo(expected);
          assertThat(reverter.planRevert("job").mutation()).isNull();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAIN", "SET", "COUNTER"})
  void editOfTheLaterValueDoesNotDisplayAnOlderObject(Source source) {
    siteA.clockMillis = getTime(1).toEpochMilli();
    siteA.save(builder().set("lab", REPORT), null);
    send(siteB, 2, source == Source.PLAIN ? builder().set("lab", "x") : createEdit(source, 1));
    Replica.converge(siteA, siteB);

    for (Replica site : List.of(copyByImport(siteB), siteB)) {
      Object input = source == Source.PLAIN ? "y" : source == Source.SET ? List.of("y") : 5;
      site.save(builder().form(Map.of("lab", input)), site.getContext());
      assertThat(site.read().fields().get(LAB)).isEqualTo(Value.from(input));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PLAIN", "OBJECT", "SET", "COUNTER"})
  void revertedJobDoesNotChangeWhichMessagesAreAccepted(Source source) {
    Seeds.runEach(
        1000,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          var site = new HistoryReplica(0);
          site.update(null, builder().keep(true));
          for (int count = random.nextInt(4); count > 0; count--) {
            tryUpdate(site, null, createMessage(source, "lab", 1 + random.nextInt(9), random));
          }
          Replica expected = site.replica.copy();
          for (int count = 1 + random.nextInt(3); count > 0; count--) {
            tryUpdate(site, "job", createMessage(source, "lab", 1 + random.nextInt(9), random));
          }
          if (site.hasWriteOf("job")) {
            site.revert("job");
            assertThat(site.planRevert("job").mutation()).isNull();
            assertThat(site.getFields()).isEqualTo(expected.readFields());
            assertThat(site.read().conflicts()).isEmpty();
          }

          for (int count = 0; count < 10; count++) {
            Message next = createMessage(source, "lab", 1 + random.nextInt(9), random);
            assertThat(send(site.replica.copy(), next.day, next.update.get()))
                .isEqualTo(send(expected.copy(), next.day, next.update.get()));
          }
        });
  }

  @Test
  void revertRestoresTheTimeOfADiscardedBlank() {
    var site = new HistoryReplica(0);
    tryUpdate(site, null, new Message(5, () -> builder().set("lab", null), null));
    tryUpdate(site, null, new Message(7, () -> builder().add("lab", "pcr"), null));
    tryUpdate(site, "job", new Message(9, () -> builder().unset("lab"), null));

    site.revert("job");

    assertThat(send(site.replica, 3, builder().add("lab", "culture")))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  private static void tryUpdate(HistoryReplica site, @Nullable String job, Message message) {
    if (send(site.replica.copy(), message.day, message.update.get()) == null) {
      Update update = message.update.get().eventTime(getTime(message.day)).build();
      site.write(job, Mutation.of(update, Protection.TYPES));
    }
  }

  @Test
  void messageThatEmptiesASetLeavesItsTime() {
    for (boolean hasContext : List.of(false, true)) {
      for (Update.Builder update :
          List.of(builder().set("lab", List.of()), builder().form(Map.of("lab", Set.of())))) {
        var site = new Replica(0);
        send(site, 1, builder().add("lab", "fever"));
        site.write(
            Mutation.of(update.eventTime(getTime(10)).build(), Protection.TYPES),
            hasContext ? site.getContext() : null);

        assertThat(send(site, 5, builder().add("lab", "rash")))
            .isEqualTo(ErrorCode.PRECONDITION_FAILED);
        assertThat(send(site, 11, builder().add("lab", "cough"))).isNull();
        assertThat(site.read().fields().get(LAB)).isEqualTo(Value.from(List.of("cough")));
      }
    }
  }

  @Test
  void redeliveredMessageDoesNotRestoreTheLastRemovedElement() {
    var site = new Replica(0);
    send(site, 1, builder().add("lab", "fever"));
    send(site, 5, builder().remove("lab", "fever"));

    send(site, 1, builder().add("lab", "fever"));

    assertThat(site.read().fields().get(LAB)).isNotEqualTo(Value.from(List.of("fever")));
  }

  @Test
  void lateMessageAddsOnlyTheElementsThatNoLaterOneHasRemoved() {
    send(siteA, 5, builder().remove("lab", "fever"));
    send(siteA, 6, builder().add("lab", "cough", "nausea"));
    send(siteA, 7, builder().set("lab", List.of("cough")));
    siteB.join(siteA);
    siteB.record = siteB.record.pruneFloors((_, _) -> true);

    assertThat(send(siteB, 6, builder().add("lab", "nausea")))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(send(siteB, 1, builder().add("lab", "fever", "rash"))).isNull();
    assertThat(siteB.read().fields().get(LAB)).isEqualTo(Value.from(List.of("cough", "rash")));
    assertThat(send(siteB, 5, builder().add("lab", "fever"))).isNull();
    assertThat(siteB.read().fields().get(LAB).asList()).contains(Value.of("fever"));
  }

  @Test
  void addsAndRemovesOfOneSiteGiveTheSetOfTheirTimeOrder() {
    Seeds.runEach(
        500,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          List<Message> deliveries = new ArrayList<>();
          var expected = new Replica(1);
          for (int day = 1; day <= 8; day++) {
            String element = "v" + random.nextInt(3);
            boolean isAdd = random.nextBoolean();
            Supplier<Update.Builder> update =
                () -> isAdd ? builder().add("lab", element) : builder().remove("lab", element);
            send(expected, day, update.get());
            deliveries.addAll(Collections.nCopies(2, new Message(day, update, null)));
          }
          Collections.shuffle(deliveries, random);
          var site = new Replica(0);

          deliveries.forEach(message -> send(site, message.day, message.update.get()));

          assertThat(site.readFields()).isEqualTo(expected.readFields());
        });
  }

  @Test
  void timesOfRemovedElementsAreBoundedAndEndWithTheirRecord() {
    int count = ElementTombstones.MAX_ELEMENT_COUNT;
    IntStream.rangeClosed(1, count + 10)
        .forEach(day -> send(siteA, day, builder().remove("lab", "v" + day)));
    siteA.record = siteA.record.pruneFloors((_, _) -> true);

    assertThat(siteA.record.hasPruningCandidates()).isFalse();
    assertThat(siteA.record.listStoredEntries())
        .filteredOn(Counters::isElementTombstone)
        .hasSize(count);
    assertThat(send(siteA, 1, builder().set("lab", List.of("v11"))))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    siteA.write(Mutation.DELETE, null);
    assertThat(siteA.record.pruneFloors((_, _) -> true).isEmpty()).isTrue();
  }

  @Test
  @ExpectedToFail("a tombstone is pruned only once all sites have it")
  void timesOfRemovedElementsAreBoundedWhileASiteIsUnreachable() {
    IntStream.range(1, 1000).forEach(day -> send(siteA, day, builder().remove("lab", "v" + day)));
    assertThat(siteA.record.pruneFloors((_, _) -> false).listStoredEntries())
        .filteredOn(Counters::isElementTombstone)
        .hasSize(ElementTombstones.MAX_ELEMENT_COUNT);
  }

  @Test
  void rejoinKeepsTheTimesOfRemovedElementsAndOfIncrements() {
    var site = new HistoryReplica(0);
    var lost = new HistoryReplica(1);
    send(lost.replica, 5, builder().remove("tags", "fever").increment("lab", 1));
    send(lost.replica, 9, builder().increment("lab", 2));
    send(site.replica, 7, builder().set("lab", null));

    site.rejoin(lost, Actor.getSalvageActor(lost.replica.actor));

    assertThat(send(site.replica, 1, builder().add("tags", "fever")))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(site.getFields()).isEqualTo(Value.from(Map.of("lab", 2)));
  }

  /** A later null without an event time hides the {@code updates}, and a job removes them all. */
  private static void assertRevertKeepsDisplay(Update.Builder... updates) {
    var east = new HistoryReplica(0);
    var west = new HistoryReplica(1);
    for (Update.Builder update : updates) {
      east.write(null, Mutation.of(update.build(), Protection.TYPES));
    }
    west.replica.clockMillis += 1000;
    west.update(null, builder().set("lab", null));
    east.converge(west);
    assertThat(east.read().fields().get(LAB)).isEqualTo(Value.NULL);
    east.replica.clockMillis += 2000;
    east.write("job", Mutation.of(builder().unset("lab").build(), Protection.TYPES));

    east.revert("job");

    assertThat(east.read().conflicts().get(LAB)).hasSize(2);
    assertThat(east.read().fields().get(LAB)).isEqualTo(Value.NULL);
  }

  static Update.Builder createEdit(Source source, int number) {
    return switch (source) {
      case SET -> builder().add("lab", "v" + number);
      case COUNTER -> builder().increment("lab", number);
      default -> builder().set("lab.v" + number, true);
    };
  }

  static Stream<Arguments> listBlanksAndWriters() {
    return Stream.of(Value.NULL, Value.of(""), Value.from(List.of()))
        .flatMap(blank -> Stream.of(Writer.values()).map(writer -> Arguments.of(blank, writer)));
  }

  @ParameterizedTest
  @MethodSource("listBlanksAndWriters")
  void timedBlankAcceptsTheWritesOfAnAbsentField(Value blank, Writer writer) {
    var count = new TypedValue(TypedValue.Type.COUNTER, Value.of(3));
    Map<Supplier<Update.Builder>, Source> updates = new LinkedHashMap<>();
    updates.put(() -> builder().set("lab", "text"), Source.PLAIN);
    updates.put(() -> builder().set("lab", REPORT), Source.OBJECT);
    updates.put(() -> builder().set("lab.result", "positive"), Source.OBJECT);
    updates.put(() -> builder().form(Map.of("lab", REPORT)), Source.OBJECT);
    updates.put(() -> builder().form(Map.of("lab.result", "positive")), Source.OBJECT);
    updates.put(() -> builder().add("lab", "pcr"), Source.SET);
    updates.put(() -> builder().remove("lab", "pcr").set("note", 1), Source.MIXED);
    updates.put(() -> builder().form(Map.of("lab", Set.of("pcr"))), Source.SET);
    updates.put(() -> builder().increment("lab", 2), Source.COUNTER);
    updates.put(() -> builder().formInput(LAB, count), Source.COUNTER);
    updates.forEach(
        (update, source) -> {
          var actual = new Replica(0);
          var expected = new Replica(0);
          send(actual, 1, builder().form(Map.of("status", "open", "lab", blank)));
          send(expected, 1, builder().form(Map.of("status", "open")));
          for (Replica site : List.of(expected, actual)) {
            switch (writer) {
              case SOURCE -> assertThat(send(site, 2, update.get())).isNull();
              case READER -> site.save(update.get(), site.getContext());
              case BLIND -> site.save(update.get(), null);
            }
            assertThat(send(site, 3, createEdit(source == Source.MIXED ? Source.SET : source, 4)))
                .isEqualTo(source == Source.PLAIN ? ErrorCode.TYPE_MISMATCH : null);
          }
          assertThat(actual.readFields()).isEqualTo(expected.readFields());
          assertThat(actual.read().conflicts()).isEmpty();
        });
  }

  @Test
  void formsOfOneReadMergeTheirSetsOverATimedBlank() {
    send(siteA, 1, builder().form(Map.of("lab", "")));
    ReadContext context = siteA.getContext();
    siteA.save(builder().form(Map.of("lab", Map.of("result", ""))), context);
    assertThat(siteA.read().fields().get(LAB)).isEqualTo(Value.of(""));

    siteA.save(builder().form(Map.of("lab", Set.of("culture"))), context);
    siteA.save(builder().form(Map.of("lab", Set.of("pcr"))), context);

    assertThat(siteA.read().fields().get(LAB)).isEqualTo(Value.from(List.of("culture", "pcr")));
    assertThat(siteA.read().conflicts()).isEmpty();
  }

  @Test
  void untimedAddAndIncrementKeepTheEventTime() {
    send(siteA, 7, builder().add("alerts", "isolation").increment("contacts", 2));
    siteA.save(builder().add("alerts", "isolation").increment("contacts", 1), null);

    for (String name : List.of("alerts", "contacts")) {
      assertThat(send(siteA, 3, builder().unset(name))).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    }
  }

  @Test
  void lateIncrementDoesNotChangeALaterAssignment() {
    send(siteA, 1, builder().increment("contacts", 2));
    send(siteA, 7, builder().set("contacts", 10));

    assertThat(send(siteA, 3, builder().increment("contacts", 2)))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void lateMessagesDoNotAccumulateEntries() {
    IntStream.rangeClosed(1, 100)
        .forEach(count -> send(siteA, 101 - count, builder().increment("n", 1).add("s", "x")));

    assertThat(siteA.read().fields().get(FieldPath.of("n"))).isEqualTo(Value.of(100));
    // The existence entry, and two each for the counter and the element.
    assertThat(siteA.record.listStoredEntries()).hasSize(5);
  }

  @Test
  void loggedWritesOfVersion4KeepTheirMeaning() {
    siteA.rules = Mutation.Rules.VERSION_4;
    siteB.rules = Mutation.Rules.VERSION_4;
    send(siteA, 3, builder().set("lab", REPORT));
    assertThat(send(siteA, 7, builder().set("lab", null))).isEqualTo(ErrorCode.TYPE_MISMATCH);
    send(siteA, 7, builder().add("alerts", "isolation"));
    assertThat(send(siteA, 3, builder().remove("alerts", "isolation"))).isNull();
    send(siteB, 7, builder().set("lab", null));
    Replica.converge(siteA, siteB);
    assertThat(siteA.read().fields().get(RESULT)).isEqualTo(Value.of("positive"));
    assertReadsAgree(siteA, LAB);

    siteA.rules = null;
    assertThat(send(siteA, 7, builder().set("lab", null))).isNull();
    assertThat(siteA.read().fields().get(LAB)).isEqualTo(Value.NULL);
  }

  @Test
  void concurrentLaterMemberDoesNotDisplayARetractedReport() {
    send(siteA, 3, builder().set("lab", REPORT));
    send(siteB, 7, builder().set("lab", null));
    send(siteA, 9, builder().set("lab.comment", "repeated"));
    Replica.converge(siteA, siteB);

    assertThat(siteA.read().fields().get(RESULT)).isNull();
  }

  @Test
  void replayOfALargeRecordDisplaysItsRetraction() {
    createRetractedConflict();

    assertThat(copyBySteps(siteA).readFields()).isEqualTo(siteA.readFields());
  }

  static Replica copyBySteps(Replica source) {
    var copy = new Replica(2);
    for (Mutation.Copy part : CopySteps.listParts(source.record)) {
      var firstDot = new Dot(copy.actor, copy.sequences.get(copy.actor) + 1);
      copy.record.evaluateAll(part, null, firstDot, 10, 0, copy.sequences).forEach(copy::receive);
    }
    return copy;
  }

  private void createRetractedConflict() {
    send(siteA, 3, builder().set("lab", REPORT));
    send(siteB, 7, builder().set("lab", null));
    Replica.converge(siteA, siteB);
  }

  static Replica copyByImport(Replica source) {
    var copy = new Replica(3);
    var row =
        new RecordImport(
            RecordImport.Mode.CREATE,
            RecordContent.fromBody(source.record.render(null, List.of())));
    var mutation = new Mutation.Import(row, Protection.TYPES, null);
    copy.record
        .evaluateAll(mutation, null, new Dot(copy.actor, 1), 10, 0, copy.sequences)
        .forEach(copy::receive);
    return copy;
  }

  static @Nullable ErrorCode send(Replica site, int day, Update.Builder update) {
    return send(site, day, update, Protection.TYPES);
  }

  /** Returns null if the site accepts the message. */
  static @Nullable ErrorCode send(
      Replica site, int day, Update.Builder update, Protection protection) {
    try {
      site.write(Mutation.of(update.eventTime(getTime(day)).build(), protection), null);
      return null;
    } catch (CurieException e) {
      return e.getCode();
    }
  }

  static Instant getTime(int day) {
    return Instant.parse("2026-01-01T00:00:00Z").plusSeconds(day * 86_400L);
  }
}
