package io.curie.bench.check;

import java.util.ArrayList;
import java.util.List;

/**
 * Parses histories with one event per line. JSON uses single quotes.
 *
 * <pre>
 * CLIENT SITE START END KIND TARGET REQUEST -> RESPONSE or ERROR_CODE
 * fault EFFECT SITE START END
 * staleness LOCAL_DURATION REMOTE_DURATION
 * </pre>
 *
 * <p>Client 9 is a Java client, the client {@code final} makes the final reads, and a kind with the
 * suffix {@code +AFTER} has {@code Curie-After}.
 */
final class Histories {
  private Histories() {}

  static List<Guarantee> listViolations(Table table, String text) {
    List<Operation> operations = new ArrayList<>();
    List<Fault> faults = new ArrayList<>();
    var staleness = new Staleness(0, 0);
    for (String line : text.replace('\'', '"').lines().toList()) {
      String[] words = line.strip().split(" +", 7);
      if (words[0].equals("staleness")) {
        staleness = new Staleness(Long.parseLong(words[1]), Long.parseLong(words[2]));
      } else if (words[0].equals("fault")) {
        faults.add(
            new Fault(
                Fault.Effect.valueOf(words[1]),
                List.of(Integer.parseInt(words[2])),
                Long.parseLong(words[3]),
                Long.parseLong(words[4])));
      } else {
        operations.add(parseOperation(table, words));
      }
    }
    var findings = new Findings();
    HistoryCheck.checkHistory(new History(operations, faults), true, staleness, findings);
    return listViolations(findings);
  }

  static List<Guarantee> listViolations(Findings findings) {
    return findings.listVerdicts().stream()
        .filter(verdict -> verdict.violationCount() > 0)
        .map(CheckReport.Verdict::promise)
        .toList();
  }

  private static Operation parseOperation(Table table, String[] words) {
    String[] exchange = words[6].split(" -> ");
    Reply reply =
        exchange[1].matches("[a-z_]+")
            ? Reply.ofError(exchange[1], "")
            : Reply.ofSuccess(Json.parse(exchange[1]));
    boolean isAfter = words[4].endsWith("+AFTER");
    return new Operation(
        words[0].equals("final") ? Operation.FINAL_CLIENT : Integer.parseInt(words[0]),
        words[0].equals("9") ? CheckSession.Mode.JAVA : CheckSession.Mode.HTTP,
        Integer.parseInt(words[1]),
        Call.Kind.valueOf(words[4].replace("+AFTER", "")),
        table,
        words[5],
        isAfter,
        exchange[0],
        Long.parseLong(words[2]),
        Long.parseLong(words[3]),
        reply.outcome(),
        reply.error(),
        reply.body().toString());
  }
}
