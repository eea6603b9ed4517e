package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.LAB;
import static io.curie.crdt.EventTimeTest.RESULT;
import static io.curie.crdt.EventTimeTest.assertReadsAgree;
import static io.curie.crdt.EventTimeTest.copyByImport;
import static io.curie.crdt.EventTimeTest.copyByReplay;
import static io.curie.crdt.EventTimeTest.getTime;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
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
    for (Replica copy : List.of(copyByImport(site), copyByReplay(site))) {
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
  void runThatCannotBeDividedIsListedAfterTheRetraction(String name) {
    var site = new Replica(0);
    int lastDay = RETRACTION_DAY + IncrementTimes.MAX_SEGMENT_COUNT;
    IntStream.rangeClosed(1, lastDay).forEach(day -> send(site, day, builder().increment(name, 1)));
    retract(site);

    assertThat(send(site, lastDay + 1, builder().increment(name, 1))).isNull();

    assertThat(site.read().conflicts().get(LAB))
        .extracting(Candidate::value)
        .containsExactly(
            Value.NULL,
            name.equals("lab") ? Value.of(lastDay + 1) : Value.from(Map.of("result", lastDay + 1)));
    assertReadsAgree(site, LAB);
    assertThat(send(site, 1, builder().increment(name, 1)))
        .isEqualTo(ErrorCode.PRECONDITION_FAILED);
    site.update(builder().set("lab", 7));
    assertThat(site.read().conflicts()).isEmpty();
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
