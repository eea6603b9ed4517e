package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks {@link BatchWorkload}: all records of a group must look like one record. */
final class BatchChecker {
  /** A read, or an acknowledged batch, with the batches that it has shown to be applied. */
  private record Observation(Operation operation, Set<String> ids) {}

  private final Findings findings;
  private final Map<String, Operation> batchesById = new HashMap<>();
  private final List<Observation> observations = new ArrayList<>();

  private BatchChecker(Findings findings) {
    this.findings = findings;
  }

  static void check(History history, Findings findings) {
    history.listOperations(Table.BATCHES).stream()
        .collect(Collectors.groupingBy(operation -> BatchWorkload.getGroup(operation.target())))
        .values()
        .forEach(operations -> new BatchChecker(findings).checkGroup(operations));
  }

  private void checkGroup(List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.kind() == Call.Kind.BATCH) {
        addBatch(operation);
      }
    }
    List<Observation> reads =
        operations.stream()
            .filter(operation -> operation.kind() != Call.Kind.BATCH && operation.isOk())
            .map(this::checkRecords)
            .toList();
    observations.addAll(reads);
    for (Observation read : reads) {
      Observation missed =
          observations.stream()
              .filter(earlier -> earlier.operation().precedes(read.operation()))
              .filter(earlier -> !read.ids().containsAll(earlier.ids()))
              .findFirst()
              .orElse(read);
      findings.check(
          Guarantee.ATOMIC_BATCH,
          missed.equals(read),
          () -> "a read lacks a batch that was acknowledged, or shown by another read",
          missed.operation(),
          read.operation());
    }
  }

  private void addBatch(Operation batch) {
    JsonNode request = batch.parseRequest();
    String id = request.at("/operations/0/set/owner").asText();
    batchesById.put(id, batch);
    if (batch.isOk()) {
      observations.add(new Observation(batch, Set.of(id)));
      findings.check(
          Guarantee.ATOMIC_BATCH,
          request.findValue("require") == null,
          () -> "a batch succeeded although a record that it requires is absent",
          batch);
    }
  }

  private Observation checkRecords(Operation read) {
    JsonNode response = read.parseResponse();
    List<JsonNode> records =
        read.kind() == Call.Kind.GET
            ? List.of(response)
            : response.path("records").valueStream().toList();
    JsonNode fields = records.getFirst().path("fields");
    findings.check(
        Guarantee.ATOMIC_BATCH,
        records.stream().map(BatchChecker::describeContent).distinct().count() == 1,
        () -> "the records of a multi-get differ, although each batch edits all alike",
        read);
    Set<String> ids = Set.copyOf(Json.listTexts(fields.path("ids")));
    findings.check(
        Guarantee.ATOMIC_BATCH,
        fields.path("total").asLong() == ids.stream().mapToLong(CounterChecker::getAmount).sum(),
        () -> "total is not the sum of one increment of each listed batch",
        read);
    findings.check(
        Guarantee.ATOMIC_BATCH,
        ids.stream()
            .map(batchesById::get)
            .allMatch(batch -> batch != null && batch.mayAffect(read)),
        () -> "a read shows a batch that was refused, or not yet sent",
        read);
    return new Observation(read, ids);
  }

  private static List<?> describeContent(JsonNode record) {
    return List.of(record.path("fields"), record.path("conflicts").findValuesAsText("value"));
  }
}
