package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A number that is assigned to a counter does not become a difference from a removed value. */
final class CounterAssignmentTest {
  private static final FieldPath FIELD = FieldPath.of("count");

  private final Replica siteA = new Replica(0);
  private final Replica siteB = new Replica(1);

  @ParameterizedTest
  @CsvSource({"7", "2"})
  void setOfAConflictSurvivesADiscardOfItsCounter(int value) {
    ReadContext context = createConflict();
    siteA.save(builder().discard(FIELD, List.of("counter")), context);
    assertThatThrownBy(() -> siteA.save(builder().set("count", 2), context))
        .hasMessageContaining("read the record again");
    siteB.save(builder().set("count", value), context);
    assertOnlyValue(value);
  }

  @ParameterizedTest
  @CsvSource({"3,4", "-5,0", "3,3"})
  void resolutionsOfDifferentReadsKeepEveryIncrement(int amountA, int amountB) {
    createConflict();
    siteA.save(builder().increment("count", amountA), null);
    siteB.save(builder().increment("count", amountB), null);
    siteA.save(builder().set("count", 2 + amountA), siteA.getContext());
    siteB.save(builder().set("count", 2 + amountB), siteB.getContext());
    assertOnlyValue(2 + amountA + amountB);
  }

  @Test
  void setOfTheRegisterThatADiscardKeptSucceeds() {
    ReadContext context = createConflict();
    siteA.save(builder().discard(FIELD, List.of("counter")), context);
    siteA.save(builder().set("count", 7), context);
    assertOnlyValue(7);
  }

  @ParameterizedTest
  @CsvSource({"set,form,7,7", "form,set,7,7", "form,form,7,7", "form,form,3,4"})
  void formThatChoosesTheConflictingNumberCountsOnce(
      String first, String second, int value, int expected) {
    ReadContext context = createConflict();
    for (String part : List.of(first, second)) {
      siteA.save(
          part.equals("set")
              ? builder().set("count", value)
              : builder().form(Map.of("count", value)),
          context);
    }
    assertThat(siteA.read().fields().get(FIELD)).isEqualTo(Value.of(expected));
  }

  @Test
  void otherResolutionIsRefusedAfterASetInTheSameSite() {
    ReadContext context = createConflict();
    siteA.save(builder().set("count", 7), context);
    for (var update :
        List.of(
            builder().set("count", 9),
            builder().set("count", 2),
            builder().unset("count"),
            builder().form(Map.of("count", Value.NULL)),
            builder().form(Map.of("count", 9)))) {
      assertThatThrownBy(() -> siteA.save(update, context))
          .hasMessageContaining("read the record again");
    }
    assertThatThrownBy(() -> siteA.write(Mutation.DELETE, context))
        .hasMessageContaining("read the record again");
    assertOnlyValue(7);
  }

  @Test
  @ExpectedToFail("each set adds its difference from the counter that it read")
  void differentResolutionsInTwoSitesLeaveAChosenNumber() {
    ReadContext context = createConflict();
    siteA.save(builder().set("count", 7), context);
    siteB.save(builder().set("count", 9), context);
    siteA.join(siteB);
    assertThat(siteA.read().fields().get(FIELD)).isIn(Value.of(7), Value.of(9));
  }

  @Test
  void equalResolutionsCountOnceAndKeepAConcurrentIncrement() {
    ReadContext context = createConflict();
    siteA.save(builder().increment("count", 100), null);
    siteA.save(builder().set("count", 7), context);
    siteB.save(builder().set("count", 7), context);
    assertOnlyValue(107);
  }

  @Test
  void editOfARemovedCounterIsRefused() {
    siteA.update(builder().increment("count", 5));
    ReadContext context = siteA.getContext();
    siteA.save(builder().unset("count"), context);
    assertThat(siteA.save(builder().form(Map.of("count", 5)), context).isEmpty()).isTrue();
    assertThatThrownBy(() -> siteA.save(builder().form(Map.of("count", 3)), context))
        .hasMessageContaining("read the record again");
  }

  @Test
  void editIsRefusedAfterACopyHasRecreatedTheCounter() {
    siteA.update(builder().increment("count", 5));
    ReadContext context = siteA.getContext();
    siteA.save(builder().unset("count"), context);
    copyCounter(siteA, 1);
    assertThatThrownBy(() -> siteA.save(builder().form(Map.of("count", 3)), context))
        .hasMessageContaining("read the record again");
  }

  @Test
  void setsOfTheReadNumberChangeNoSum() {
    Seeds.runEach(
        300,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          Replica[] sites = {new Replica(0), new Replica(1), new Replica(2)};
          var registerSite = new Replica(3);
          long sum = 0;
          for (int step = 0; step < 20; step++) {
            Replica site = sites[random.nextInt(sites.length)];
            int amount = random.nextInt(-5, 10);
            sum += amount;
            site.save(builder().increment("count", amount), null);
            registerSite.update(builder().set("count", "unknown"));
            site.join(registerSite);
            Replica read = site.copy();
            site.join(sites[random.nextInt(sites.length)]);
            site.save(builder().set("count", read.read().fields().get(FIELD)), read.getContext());
          }
          Replica.converge(sites);
          assertThat(sites[0].read().fields().get(FIELD)).isEqualTo(Value.of(sum));
        });
  }

  @Test
  void editOfACopiedCounterAddsItsDifference() {
    siteA.update(builder().increment("count", 5));
    ReadContext context = siteA.getContext();
    copyCounter(siteA, 80);
    siteA.save(builder().form(Map.of("count", 6)), context);
    assertOnlyValue(81);
  }

  @Test
  void numberForAnAbsentFieldConflictsWithANewerCounter() {
    siteA.update(builder());
    ReadContext context = siteA.getContext();
    siteA.update(builder().increment("count", 3));
    siteA.save(builder().set("count", 5), context);
    assertThat(siteA.read().conflicts().getOrDefault(FIELD, List.of()))
        .map(RecordBody.Candidate::value)
        .containsExactly(Value.of(3), Value.of(5));
  }

  /** Writes with one {@code id} count once. An unset removes the writes in {@code observed}. */
  private record Write(Dot dot, long amount, UUID id, VersionVector observed) {}

  @Test
  void counterIsTheSumOfItsDistinctSurvivingWrites() {
    Seeds.runEach(
        300,
        seed -> {
          var random = new Random(seed * 0x9E3779B97F4A7C15L);
          List<Replica> sites = List.of(new Replica(0), new Replica(1), new Replica(2));
          sites.forEach(site -> site.update(builder()));
          List<Write> writes = new ArrayList<>();
          for (int step = 0; step < 40; step++) {
            Replica site = sites.get(random.nextInt(sites.size()));
            site.join(sites.get(random.nextInt(sites.size())));
            checkValue(site, writes);
            writes.add(runWrite(site, random, writes));
            checkValue(site, writes);
          }
        });
  }

  private static Write runWrite(Replica site, Random random, List<Write> writes) {
    VersionVector observed = site.sequences;
    Map<UUID, Long> live = mapLiveAmounts(site, writes);
    int amount = 1 + random.nextInt(3);
    int choice = random.nextInt(4);
    var id = new UUID(0, writes.size());
    if (choice == 0) {
      return new Write(site.update(builder().unset("count")).getDot(), 0, id, observed);
    }
    if (choice == 1 && !Value.of(amount).equals(site.read().fields().get(FIELD))) {
      UUID copyId = UUID.nameUUIDFromBytes((live + " " + amount).getBytes(UTF_8));
      return new Write(
          copyCounter(site, amount).getDot(),
          amount - sumAmounts(live),
          copyId,
          VersionVector.EMPTY);
    }
    Dot dot = site.update(builder().increment("count", amount)).getDot();
    return new Write(dot, amount, id, VersionVector.EMPTY);
  }

  private static Map<UUID, Long> mapLiveAmounts(Replica site, List<Write> writes) {
    List<Write> known =
        writes.stream().filter(each -> each.dot.isCoveredBy(site.sequences)).toList();
    Map<UUID, Long> amounts = new TreeMap<>();
    known.stream()
        .filter(each -> known.stream().noneMatch(other -> each.dot.isCoveredBy(other.observed)))
        .filter(each -> each.amount != 0)
        .forEach(each -> amounts.put(each.id, each.amount));
    return amounts;
  }

  private static long sumAmounts(Map<UUID, Long> amounts) {
    return amounts.values().stream().mapToLong(Long::longValue).sum();
  }

  private static void checkValue(Replica site, List<Write> writes) {
    Map<UUID, Long> live = mapLiveAmounts(site, writes);
    assertThat(site.read().fields().get(FIELD))
        .isEqualTo(live.isEmpty() ? null : Value.of(sumAmounts(live)));
  }

  private static Delta copyCounter(Replica site, int value) {
    var put =
        new FieldEdit.Put(FIELD, new TypedValue(TypedValue.Type.COUNTER, Value.of(value)), false);
    return site.write(
        new Mutation.Edit(List.of(put), false, Requirement.NONE, Mutation.Protection.VALUES),
        site.getContext());
  }

  private ReadContext createConflict() {
    siteA.update(builder().increment("count", 2));
    siteB.update(builder().set("count", 7));
    Replica.converge(siteA, siteB);
    return siteA.getContext();
  }

  private void assertOnlyValue(int expected) {
    Replica.converge(siteA, siteB);
    assertThat(siteB.readFields()).isEqualTo(Value.from(Map.of("count", expected)));
    assertThat(siteB.record.hasConflicts()).isFalse();
  }
}
