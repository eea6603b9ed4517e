package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;

/** Checks which requests succeeded and which failed, against the faults in effect. */
final class OutcomeChecker {
  private OutcomeChecker() {}

  /** Availability is checked only if {@code areFaultsKnown}: the history has all node faults. */
  static void check(History history, boolean areFaultsKnown, Findings findings) {
    for (Operation operation : history.operations()) {
      boolean isTransientFailure = Reply.TRANSIENT_ERRORS.contains(operation.error());
      findings.check(
          Guarantee.DOCUMENTED_ERRORS,
          operation.isOk() || isTransientFailure || isExpectedRefusal(operation),
          () -> "a valid request failed with " + operation.error(),
          operation);
      // No other fault refills all replicas of a partition, or fills its history of terms.
      if (areFaultsKnown && operation.kind() == Call.Kind.QUERY) {
        findings.check(
            Guarantee.PAGING,
            !operation.error().equals("cursor_expired")
                || history.listFaults(Fault.Effect.REBUILT, operation.site()).stream()
                    .anyMatch(fault -> fault.overlaps(operation)),
            () -> "a query's cursor expired, although its site was not rebuilt",
            operation);
      }
      if (isCovered(operation, Fault.Effect.AWAITING_SYNC, history)) {
        findings.check(
            Guarantee.FIRST_SYNC,
            isTransientFailure,
            () -> "a wiped site answered a request before its first sync",
            operation);
      }
      if (operation.kind().isWrite() && isCovered(operation, Fault.Effect.NO_MAJORITY, history)) {
        findings.check(
            Guarantee.REFUSAL,
            !operation.isOk(),
            () -> "a site without a majority acknowledged a write",
            operation);
      }
      if (areFaultsKnown
          && operation.mode() == CheckSession.Mode.JAVA
          && !mayWaitForOtherSite(operation)
          && history.listFaults(Fault.Effect.MAJORITY_AT_RISK, operation.site()).stream()
              .noneMatch(fault -> fault.overlaps(operation))) {
        findings.check(
            Guarantee.AVAILABILITY,
            !isTransientFailure,
            () -> "the Java client failed although its site had a majority",
            operation);
      }
    }
  }

  private static boolean isCovered(Operation operation, Fault.Effect effect, History history) {
    return history.listFaults(effect, operation.site()).stream()
        .anyMatch(fault -> fault.covers(operation.startMicros(), operation.endMicros()));
  }

  /** Returns whether the call has a version or context that may come from another site. */
  private static boolean mayWaitForOtherSite(Operation operation) {
    return operation.isAfter()
        || (operation.table() == Table.CONTEXTS && operation.parseRequest().has("context"));
  }

  /** {@link EditChecker} and {@link ChangeFeedChecker} check refused discards and cursors. */
  private static boolean isExpectedRefusal(Operation operation) {
    JsonNode request = operation.parseRequest();
    return switch (operation.error()) {
      case "precondition_failed" -> request.findValue("require") != null || request.has("discard");
      case "context_required" ->
          operation.table() == Table.FORMS && !request.has("context") && !request.has("add");
      case "erased" -> operation.table() == Table.ERASURES;
      case "cursor_expired" ->
          operation.kind() == Call.Kind.CHANGES
              || (operation.kind() == Call.Kind.QUERY && request.path("where").isEmpty());
      default -> false;
    };
  }
}
