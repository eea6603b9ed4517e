package io.curie.bench.check;

import java.util.List;

/** Checks that an erasure is permanent, and that nothing else makes a record disappear. */
final class ErasureChecker {
  private ErasureChecker() {}

  static void check(History history, Findings findings) {
    for (List<Operation> operations : history.groupByKey(Table.ERASURES)) {
      List<Operation> erasures =
          operations.stream().filter(erasure -> erasure.kind() == Call.Kind.ERASE).toList();
      for (Operation operation : operations) {
        if (operation.kind() != Call.Kind.ERASE) {
          checkOperation(operation, operations, erasures, findings);
        }
      }
    }
  }

  private static void checkOperation(
      Operation operation,
      List<Operation> operations,
      List<Operation> erasures,
      Findings findings) {
    boolean isAbsent = operation.isOk() && operation.response().equals("null");
    for (Operation erasure : erasures) {
      if (erasure.precedes(operation)) {
        findings.check(
            Guarantee.ERASURE,
            !operation.isOk() || isAbsent,
            () -> "an erased record was read or written",
            erasure,
            operation);
      }
    }
    boolean appearsErased =
        operation.error().equals("erased")
            || (isAbsent
                && operations.stream()
                    .anyMatch(
                        write -> write.kind() == Call.Kind.UPDATE && write.precedes(operation)));
    if (appearsErased) {
      findings.check(
          Guarantee.ERASURE,
          erasures.stream().anyMatch(erasure -> erasure.mayAffect(operation)),
          () -> "a record is gone although no erasure can have been applied",
          operation);
    }
  }
}
