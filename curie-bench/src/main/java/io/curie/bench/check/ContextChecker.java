package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * Checks that a site which has accepted the last write of {@link ContextWorkload} shows only that
 * write's value: its context had observed the delete of one field and the value of the other.
 */
final class ContextChecker {
  private static final JsonNode EXPECTED_FIELDS =
      Json.createObject().put("kept", ContextWorkload.REPLACEMENT);

  private ContextChecker() {}

  static void check(History history, Findings findings) {
    for (List<Operation> operations : history.groupByKey(Table.CONTEXTS)) {
      for (Operation write : operations) {
        if (write.parseRequest().path("set").equals(EXPECTED_FIELDS)) {
          operations.stream()
              .filter(read -> read.kind() == Call.Kind.GET && read.isOk() && write.precedes(read))
              .forEach(read -> checkRead(write, read, findings));
        }
      }
    }
  }

  private static void checkRead(Operation write, Operation read, Findings findings) {
    JsonNode record = read.parseResponse();
    findings.check(
        Guarantee.CONTEXTS,
        record.path("fields").equals(EXPECTED_FIELDS) && record.path("conflicts").isEmpty(),
        () -> "the record does not reflect all that the write's context had observed",
        write,
        read);
  }
}
