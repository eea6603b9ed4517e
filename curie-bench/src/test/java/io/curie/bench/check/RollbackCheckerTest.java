package io.curie.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RollbackCheckerTest {
  @ParameterizedTest(name = "state={0} link={1} effect={2} sampleMicros={3}")
  @CsvSource({
    "healthy, up, SEPARATED, 15, 0",
    "rolled_back, up, SEPARATED, 15, 1",
    "healthy, diverged, SEPARATED, 15, 1",
    "rolled_back, diverged, REBUILT, 15, 0",
    "rolled_back, up, REBUILT, 25, 1"
  })
  void acceptsARollbackOnlyDuringARebuild(
      String state, String link, Fault.Effect effect, long sampleMicros, long expectedCount)
      throws IOException {
    var checker = new RollbackChecker();
    var findings = new Findings();
    String status = "{\"state\": \"%s\", \"peers\": [{\"link\": \"%s\"}]}".formatted(state, link);
    checker.recordStatus(0, sampleMicros, sampleMicros + 1, Json.MAPPER.readTree(status));

    checker.checkStatuses(List.of(new Fault(effect, List.of(0), 10, 20)), findings);

    assertThat(
            findings.listVerdicts().stream().mapToLong(CheckReport.Verdict::violationCount).sum())
        .isEqualTo(expectedCount);
  }
}
