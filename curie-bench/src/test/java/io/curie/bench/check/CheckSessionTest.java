package io.curie.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CheckSessionTest {
  @ParameterizedTest
  @CsvSource({
    "BULK, overloaded, '', []",
    "BULK, overloaded, no_quorum, []",
    "BULK, overloaded, precondition_failed, [DOCUMENTED_ERRORS]",
    "BULK, '', idempotency_key_reused, [DOCUMENTED_ERRORS]",
    "UPDATE, '', precondition_failed, [DOCUMENTED_ERRORS]"
  })
  void reportsARefusedRetryOfAnAcknowledgedWrite(
      Call.Kind kind, String secondOperationError, String retryError, String expected)
      throws InterruptedException {
    Set<String> usedKeys = new HashSet<>();
    Transport transport =
        (_, _, key) -> {
          boolean isRetry = !usedKeys.add(key);
          String first = formatResult(isRetry ? retryError : "");
          String second = formatResult(isRetry ? "" : secondOperationError);
          return Reply.ofBody(
              Json.parse(
                  kind == Call.Kind.BULK
                      ? "{\"results\": [%s, %s]}".formatted(first, second)
                      : first));
        };
    var recorder = new Recorder(_ -> {});
    var session =
        new CheckSession(0, 0, CheckSession.Mode.HTTP_WITH_RETRIES, transport, recorder, 1);
    var operation = Map.of("key", "k", "require", "absent");
    Call call =
        Call.of(kind, Table.INSERTS, "k")
            .with("/require", "absent")
            .with("/operations", List.of(operation, operation));

    for (int count = 0; count < 50; count++) {
      session.send(call);
    }

    var findings = new Findings();
    OutcomeChecker.check(recorder.toHistory(), /* areFaultsKnown= */ true, findings);
    assertThat(Histories.listViolations(findings)).hasToString(expected);
  }

  private static String formatResult(String error) {
    return error.isEmpty() ? "{}" : "{\"error\": {\"code\": \"%s\"}}".formatted(error);
  }
}
