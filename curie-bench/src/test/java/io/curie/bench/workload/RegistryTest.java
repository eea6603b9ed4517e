package io.curie.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.github.luben.zstd.Zstd;
import io.curie.bench.measure.OperationClass;
import io.curie.bench.run.ProcessSlot;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RegistryTest {
  private static final int RECORD_COUNT = 20_000;
  private static final int REQUEST_COUNT = 200_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aCaseHas24FieldsAndAbout2Kilobytes() {
    Update update = createRegistry().createCase(0, random).update();
    var writer = new ByteWriter();
    update.encode(writer);

    assertThat(update.edits()).hasSize(24);
    assertThat(writer.toByteArray().length).isBetween(1950, 2150);
  }

  @Test
  void processesShareTheHottestCasesAndNoOthers() {
    for (int index = 0; index < 3; index++) {
      var process = new ProcessSlot(index, 3);
      var population = new CasePopulation(RECORD_COUNT, process, random);
      IntStream.range(0, process.countOwnedNumbers(RECORD_COUNT))
          .forEach(
              position -> population.drawInitialStatus(process.getOwnedNumber(position), random));

      List<Integer> ids =
          Stream.generate(() -> population.drawCase(false, random)).limit(REQUEST_COUNT).toList();

      // The first of 2,000 ranks has 11.8% of the Zipf distribution, which has 90% of the accesses.
      assertThat((double) Collections.frequency(ids, 0) / REQUEST_COUNT)
          .isCloseTo(0.106, within(0.005));
      assertThat(ids).allMatch(id -> id < 256 || id % 3 == process.index());
      assertThat(Stream.generate(() -> population.drawDeletedCase(random)).limit(1000))
          .allMatch(population::isExclusive);
      assertThat(population.allocateCase())
          .isBetween(RECORD_COUNT, RECORD_COUNT + 2)
          .matches(population::isExclusive);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 1200, 65_536})
  void textCompressesAboutTwoToOne(int length) {
    long compressedBytes = 0;
    for (int index = 0; index < 100; index++) {
      compressedBytes += Zstd.compress(Text.generate(length, random).getBytes(UTF_8), 3).length;
    }

    assertThat(100.0 * length / compressedBytes).isBetween(1.8, 2.2);
  }

  @Test
  void theStandardMixHasItsShares() {
    Map<OperationClass, Long> counts =
        generateRequests(createRegistry())
            .collect(Collectors.groupingBy(OperationClass::of, Collectors.counting()));

    Map.of(
            OperationClass.WRITE,
            0.2,
            OperationClass.READ,
            0.56,
            OperationClass.QUERY,
            0.2,
            OperationClass.COUNT,
            0.04)
        .forEach(
            (type, share) ->
                assertThat((double) counts.get(type) / REQUEST_COUNT)
                    .isCloseTo(share, within(0.005)));
  }

  @Test
  void readsAreSkewed() {
    Map<String, Long> countsByKey =
        generateRequests(createRegistry("read"))
            .collect(
                Collectors.groupingBy(
                    request -> ((Request.Get) request).key(), Collectors.counting()));

    assertThat(Collections.max(countsByKey.values())).isGreaterThan(REQUEST_COUNT / 100);
    assertThat(countsByKey).hasSizeGreaterThan(RECORD_COUNT / 2);
  }

  @Test
  void statusChangesKeepAFifthOfTheCasesOpen() {
    var population = new CasePopulation(1, ProcessSlot.ALONE, random);
    population.drawInitialStatus(0, random);

    long openCount =
        IntStream.range(0, 100_000)
            .filter(_ -> population.drawNextStatus(0, random) == CasePopulation.OPEN)
            .count();
    assertThat(openCount).isBetween(19_500L, 20_500L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reads", "read=0", "read=x", ""})
  void rejectsAnInvalidMix(String term) {
    assertThatThrownBy(() -> new Mix(List.of(term))).hasMessageContaining("--mix has " + term);
  }

  private Stream<Request> generateRequests(Registry registry) {
    return Stream.generate(() -> registry.createRequest(0, random)).limit(REQUEST_COUNT);
  }

  private Registry createRegistry(String... mix) {
    var options = new WorkloadOptions();
    options.recordCount = RECORD_COUNT;
    options.mix = List.of(mix);
    var registry = new Registry("cases", 1, options);
    IntStream.range(0, RECORD_COUNT).forEach(id -> registry.createCase(id, random));
    return registry;
  }
}
