package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.LAB;
import static io.curie.crdt.EventTimeTest.assertReadsAgree;
import static io.curie.crdt.EventTimeTest.getTime;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.DiscardedBlankTest.Type;
import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A revert restores what a field has displayed beside a concurrent timed null. */
final class RetractedRevertTest {
  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void restoresTheNumberThatAFormHasEntered(String name) {
    Seeds.runEach(1000, seed -> checkForms(FieldPath.parse(name), createRandom(seed)));
  }

  private static void checkForms(FieldPath path, Random random) {
    var site = new HistoryReplica(0);
    var other = new HistoryReplica(1);
    String name = path.toString();
    int count = random.nextInt(2, 7);
    for (int index = 0; index < count; index++) {
      HistoryReplica writer = random.nextBoolean() ? site : other;
      setClock(writer, 2 * index);
      long amount = 1L << index;
      int choice = index == 0 ? 0 : random.nextInt(4);
      Update.Builder update =
          switch (choice) {
            case 0 -> builder().increment(name, amount);
            case 1 -> builder().set(name, amount);
            default -> builder().form(Map.of(name, readValue(writer, path).asLong() + amount));
          };
      update.eventTime(getTime(2 * index));
      writer.write(
          null,
          Mutation.of(update.build(), Protection.TYPES),
          index == 0 ? null : writer.replica.getContext());
      site.converge(other);
    }
    int day = 2 * random.nextInt(count) + 1;
    var twin = new HistoryReplica(site.replica.copy());
    retract(twin, day);
    setClock(site, 20);
    if (random.nextBoolean()) {
      retract(site, day);
    }

    for (String job : new String[] {"first", "second"}) {
      site.write(job, Mutation.of(builder().unset(name).build()), site.replica.getContext());
      site.revert(job);
      assertThat(site.revert(job).isChanged()).isFalse();
    }
    retract(site, day);

    assertThat(readValue(site, path)).as("day=%d", day).isEqualTo(readValue(twin, path));
    assertReadsAgree(site.replica, LAB);
  }

  @ParameterizedTest
  @CsvSource({"set,TYPES", "set,NONE", "unset,TYPES", "unset,NONE", "form,TYPES", "form,NONE"})
  void restoresTheNullOfACounterThatWasIncrementedSince(String operation, Protection protection) {
    var site = new HistoryReplica(0);
    send(site.replica, 1, builder().increment("lab", 100));
    send(site.replica, 3, builder().increment("lab", 20));
    retract(site, 2);
    Update.Builder update =
        switch (operation) {
          case "set" -> builder().set("lab", 500);
          case "unset" -> builder().unset("lab");
          default -> builder().form(Map.of("lab", 500));
        };
    site.write("job", Mutation.of(update.build(), Protection.TYPES), site.replica.getContext());
    site.write(null, Mutation.of(builder().increment("lab", 4).build(), protection));

    assertThat(site.revert("job").keptFields()).isEmpty();

    assertThat(readValue(site, LAB)).isEqualTo(Value.of(24));
    assertThat(site.revert("job").isChanged()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void restoresTheNullOfAFieldThatWasEditedSince(Type type) {
    var site = new HistoryReplica(0);
    send(site.replica, 1, type.createEdit(1));
    send(site.replica, 3, type.createEdit(3));
    retract(site, 2);
    site.update("job", builder().unset("lab"));
    site.update(null, type.createEdit(4));

    site.revert("job");

    assertThat(readValue(site, LAB)).isEqualTo(type.computeValue(List.of(3, 4)));
    assertThat(site.revert("job").isChanged()).isFalse();
  }

  @Test
  void incrementThatRemovesAnUnreadNullBlocksNoAssignment() {
    var site = new HistoryReplica(0);
    send(site.replica, 3, builder().increment("lab", 20));
    ReadContext context = site.replica.getContext();
    retract(site, 2);
    site.write("job", Mutation.of(builder().set("lab", 500).build(), Protection.TYPES), context);
    site.write(null, Mutation.of(builder().increment("lab", 4).build(), Protection.NONE));

    site.revert("job");

    assertThat(readValue(site, LAB)).isEqualTo(Value.of(24));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void restoresTheDisplayedElements(String name) {
    Seeds.runEach(600, seed -> checkElements(FieldPath.parse(name), createRandom(seed)));
  }

  private static void checkElements(FieldPath path, Random random) {
    var site = new HistoryReplica(0);
    String name = path.toString();
    boolean isLarge = random.nextInt(4) == 0;
    int count = isLarge ? 60 : random.nextInt(1, 8);
    for (int index = 0; index < count; index++) {
      setClock(site, 2 * index);
      Update.Builder update = builder().add(name, random.nextInt(count));
      site.update(null, random.nextInt(3) == 0 ? update.eventTime(getTime(2 * index)) : update);
    }
    int day = 2 * random.nextInt(count) + 1;
    var twin = new HistoryReplica(site.replica.copy());
    retract(twin, day);
    setClock(site, 200);
    Update.Builder update = random.nextBoolean() ? builder().unset("lab") : builder().add(name, 0);
    if (isLarge || random.nextBoolean()) {
      retract(site, day);
      update = builder().unset(random.nextBoolean() ? "lab" : name);
    }

    site.write("job", Mutation.of(update.build(), Protection.TYPES), site.replica.getContext());
    site.revert("job");
    retract(site, day);

    assertThat(readValue(site, path)).isEqualTo(readValue(twin, path));
    assertThat(site.revert("job").isChanged()).isFalse();
  }

  @Test
  void nullAfterTheRevertOfManyAddsHidesTheEarlierElements() {
    var site = new HistoryReplica(0);
    for (int index = 0; index <= RestoredElements.MAX_WALL_TIME_COUNT; index++) {
      setClock(site, 2 * index);
      site.update(null, builder().add("lab", index));
    }
    site.update("job", builder().unset("lab"));
    site.revert("job");
    retract(site, 1);

    assertThat(readValue(site, LAB).asList()).doesNotContain(Value.of(0));
    // An element that shares its restored time with an earlier one is in the conflict.
    assertThat(
            site.read().conflicts().get(LAB).stream()
                .filter(candidate -> candidate.value() instanceof Value.ArrayValue)
                .flatMap(candidate -> candidate.value().asList().stream()))
        .hasSize(RestoredElements.MAX_WALL_TIME_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lab", "lab.result"})
  void restoresALaterIncrementThatADelayedMessageFollows(String name) {
    var site = new HistoryReplica(0);
    setClock(site, 3);
    site.update(null, builder().increment(name, 1));
    send(site.replica, 1, builder().increment(name, 100));
    retract(site, 2);
    site.update("job", builder().unset("lab"));

    site.revert("job");

    assertThat(readValue(site, FieldPath.parse(name))).isEqualTo(Value.of(1));
  }

  private static Random createRandom(long seed) {
    return new Random(seed * 0x9E3779B97F4A7C15L);
  }

  private static void setClock(HistoryReplica site, int day) {
    site.replica.clockMillis = getTime(day).toEpochMilli();
  }

  private static void retract(HistoryReplica site, int day) {
    var other = new Replica(2);
    send(other, day, builder().set("lab", null));
    site.replica.join(other);
  }

  private static @Nullable Value readValue(HistoryReplica site, FieldPath path) {
    return site.read().fields().get(path);
  }
}
