package io.curie.crdt;

import static io.curie.crdt.EventTimeTest.copyBySteps;
import static io.curie.crdt.EventTimeTest.send;
import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CopyStepsTest {
  @Test
  void copyEqualsSource() {
    Seeds.runEach(
        300,
        seed -> {
          var history = new RandomHistory(seed);
          for (int step = 0; step < 60; step++) {
            Replica source = history.chooseReplica();
            history.runStep(source);
            if (source.record.isPresent()) {
              assertThat(copyBySteps(source).record.toContent())
                  .isEqualTo(source.record.toContent());
            }
          }
        });
  }

  @Test
  void copyTreatsLaterMessagesLikeItsSource() {
    Seeds.runEach(
        5000,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          var sites = new Replica[] {new Replica(0), new Replica(1)};
          List<Integer> days = new ArrayList<>(IntStream.range(0, 20).boxed().toList());
          Collections.shuffle(days, random);
          for (int day : days.subList(0, 1 + random.nextInt(10))) {
            var _ = send(sites[random.nextInt(2)], day, createMessage(random));
            if (random.nextInt(4) == 0) {
              Replica.converge(sites);
            }
          }
          Replica.converge(sites);
          Replica source = sites[0];
          if (!source.record.isPresent()) {
            return;
          }
          Replica copy = copyBySteps(random.nextBoolean() ? source : copyBySteps(source));
          assertThat(copy.record.toContent()).isEqualTo(source.record.toContent());
          for (int day : days.subList(10, 20)) {
            Update.Builder message = createMessage(random);
            assertThat(send(copy, day, message)).isEqualTo(send(source, day, message));
            assertThat(copy.record.toContent()).isEqualTo(source.record.toContent());
          }
        });
  }

  @Test
  void concurrentCopiesOfACounterCountOnce() {
    var source = new Replica(0);
    source.update(builder().increment("doses", 5));
    var sites = new Replica[] {new Replica(1), new Replica(2)};
    for (Replica site : sites) {
      Mutation part = CopySteps.listParts(source.record).getFirst();
      site.record
          .evaluateAll(part, null, new Dot(site.actor, 1), 0, 0, site.sequences)
          .forEach(site::receive);
      site.update(builder().increment("doses", 1));
    }

    Replica.converge(sites);

    assertThat(sites[0].readFields()).isEqualTo(Value.from(Map.of("doses", 7)));
    assertThat(sites[0].record.hasConflicts()).isFalse();
  }

  @Test
  void recordOfManyMessagesIsCopiedInParts() {
    var source = new Replica(0);
    IntStream.range(0, 300).forEach(day -> send(source, -day, builder().add("codes", "c" + day)));

    List<Mutation.Copy> parts = CopySteps.listParts(source.record);

    assertThat(parts).extracting(Mutation.Copy::isFirst).containsExactly(true, false);
    assertThat(CopySteps.listStates(parts).getLast().toContent())
        .isEqualTo(source.record.toContent());
    assertThatThrownBy(
            () ->
                new Replica(1)
                    .record.evaluateAll(
                        parts.getLast(), null, new Dot(1, 1), 0, 0, VersionVector.EMPTY))
        .hasMessageContaining("deleted during its copy");
  }

  private static Update.Builder createMessage(Random random) {
    String name = List.of("lab", "lab", "lab.result").get(random.nextInt(3));
    int number = 1 + random.nextInt(3);
    return switch (random.nextInt(9)) {
      case 0, 1 -> builder().set(name, null);
      case 2 -> builder().set(name, 100 * number);
      case 3 -> builder().set(name, Map.of("result", number));
      case 4 -> builder().add(name, number);
      case 5 -> builder().remove(name, number);
      case 6 -> builder().unset(name);
      default -> builder().increment(name, number);
    };
  }
}
