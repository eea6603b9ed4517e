package io.curie.protocol;

import io.curie.protocol.Request.EraseRecord;
import io.curie.protocol.Request.RecordWrite;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Validates the operations of a {@link Request.Bulk}. */
final class BulkRules {
  private BulkRules() {}

  static void checkOperations(String table, List<RecordWrite> operations, boolean isAtomic) {
    if (isAtomic) {
      checkBatch(operations);
    }
    Limits.checkItemCount("operation count", operations.size());
    for (RecordWrite operation : operations) {
      // The audit log names one operation for all keys of a request.
      if ((operation instanceof EraseRecord) != (operations.get(0) instanceof EraseRecord)) {
        throw CurieException.invalidRequest("a bulk with an erasure must have only erasures");
      }
      if (!operation.table().equals(table) || operation.idempotencyKey() != null) {
        throw CurieException.invalidRequest(
            "operations must be in the bulk's table, without idempotency keys");
      }
    }
  }

  private static void checkBatch(List<RecordWrite> operations) {
    if (operations.size() > Limits.MAX_BATCH_OPERATION_COUNT) {
      throw CurieException.tooLarge(
          "an atomic bulk has %d operations; the maximum is %d"
              .formatted(operations.size(), Limits.MAX_BATCH_OPERATION_COUNT));
    }
    Map<String, Integer> indexesByKey = new HashMap<>();
    for (int index = 0; index < operations.size(); index++) {
      Integer earlierIndex = indexesByKey.put(operations.get(index).key(), index);
      if (earlierIndex != null) {
        throw CurieException.invalidRequest(
                "its key is also that of operations[%d]; an atomic bulk has one operation per key"
                    .formatted(earlierIndex))
            .withOperationIndex(index);
      }
    }
  }

  /** Returns a copy of the valid {@code imports} of a preview. */
  static List<Request.ImportRecord> copyImports(String table, List<Request.ImportRecord> imports) {
    Limits.checkTableName(table);
    Limits.checkItemCount("import count", imports.size());
    if (!imports.stream().allMatch(each -> each.table().equals(table))) {
      throw CurieException.invalidRequest("imports must be in the preview's table");
    }
    return List.copyOf(imports);
  }

  static Request.RecordWrite selectHomeOperation(
      List<Request.RecordWrite> operations, boolean isAtomic) {
    return isAtomic
        ? Collections.min(operations, Comparator.comparing(Request.RecordWrite::key))
        : operations.get(0);
  }
}
