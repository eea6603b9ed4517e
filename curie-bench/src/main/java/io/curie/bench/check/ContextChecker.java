package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks that a site which has accepted the last write of {@link ContextWorkload} shows only that
 * write's value: its context had observed the delete of one field and the value of the other. Also
 * checks that a {@code set} of the value that was read conflicts with a concurrent edit, and that a
 * {@code keep} hides no later delete.
 */
final class ContextChecker {
  private static final JsonNode EXPECTED_FIELDS =
      Json.createObject().put("kept", ContextWorkload.REPLACEMENT);

  private ContextChecker() {}

  static void check(History history, Findings findings) {
    for (List<Operation> operations : history.groupByKey(Table.CONTEXTS)) {
      boolean isKept = false;
      for (Operation write : operations) {
        JsonNode request = write.parseRequest();
        Stream<Operation> laterReads =
            operations.stream()
                .filter(
                    read -> read.kind() == Call.Kind.GET && read.isOk() && write.precedes(read));
        if (request.path("set").equals(EXPECTED_FIELDS)) {
          laterReads.forEach(read -> checkRead(write, read, findings));
        } else if (request.has("context")
            && request.at("/set/result").asText().equals(ContextWorkload.READ_RESULT)) {
          laterReads.forEach(read -> checkBothResults(write, read, findings));
        } else if (write.kind() == Call.Kind.DELETE && isKept) {
          laterReads.forEach(read -> checkMark(write, read, findings));
        }
        isKept |= request.has("keep");
      }
    }
  }

  private static void checkMark(Operation delete, Operation read, Findings findings) {
    JsonNode record = read.parseResponse();
    findings.check(
        Guarantee.NO_LOST_EDIT,
        !record.has("fields") || record.path("deleted_concurrently").asBoolean(),
        () -> "a keep has hidden a delete that it did not observe",
        delete,
        read);
  }

  private static void checkBothResults(Operation write, Operation read, Findings findings) {
    findings.check(
        Guarantee.NO_LOST_EDIT,
        read.parseResponse()
            .at("/conflicts/result")
            .findValuesAsText("value")
            .containsAll(List.of(ContextWorkload.READ_RESULT, ContextWorkload.CHANGED_RESULT)),
        () -> "a set of the value that was read does not conflict with a concurrent edit",
        write,
        read);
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
