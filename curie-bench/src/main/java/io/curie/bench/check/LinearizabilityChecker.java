package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks each key of {@link RegisterWorkload}.
 *
 * <p>Values are unique, so no search is needed (Gibbons and Korach, "Testing shared memories",
 * 1997). A write and the reads of its value form a group that is contiguous in any linearization,
 * and a compare-and-set joins its group to the one that it replaced, which gives a chain. A history
 * is linearizable if each chain is in real-time order and no two chains must precede each other.
 */
final class LinearizabilityChecker {
  private static final String ABSENT = "";

  private final Findings findings;
  private final Map<String, Group> groupsByValue = new LinkedHashMap<>();

  /** Of some operations, the one that ends first and the one that starts last. */
  private static final class Zone {
    Operation firstToEnd;
    Operation lastToStart;

    Zone(Operation operation) {
      firstToEnd = operation;
      lastToStart = operation;
    }

    void add(Operation operation) {
      if (operation.getDeadlineMicros() < firstToEnd.getDeadlineMicros()) {
        firstToEnd = operation;
      }
      if (operation.startMicros() > lastToStart.startMicros()) {
        lastToStart = operation;
      }
    }

    boolean mustPrecede(Zone other) {
      return firstToEnd.getDeadlineMicros() < other.lastToStart.startMicros();
    }
  }

  private static final class Group {
    final Operation write;
    final Zone zone;

    /** The value that a compare-and-set expected; null for an unconditional write. */
    final @Nullable String expectedValue;

    boolean isApplied;
    @Nullable Group successor;

    Group(Operation write, @Nullable String expectedValue) {
      this.write = write;
      this.expectedValue = expectedValue;
      zone = new Zone(write);
      isApplied = write.isOk();
    }
  }

  private LinearizabilityChecker(Findings findings) {
    this.findings = findings;
  }

  static void check(History history, Findings findings) {
    for (List<Operation> operations : history.groupByKey(Table.REGISTERS)) {
      var checker = new LinearizabilityChecker(findings);
      checker.addWrites(operations);
      operations.stream()
          .filter(read -> read.kind() == Call.Kind.GET && read.isOk())
          .forEach(checker::addRead);
      checker.linkCompareAndSets();
      checker.checkChains();
    }
  }

  private static String getValue(Operation read) {
    return read.parseResponse().at("/fields/value").asText(ABSENT);
  }

  private void addWrites(List<Operation> operations) {
    Operation first = operations.getFirst();
    var initialWrite =
        new Operation(
            0,
            first.mode(),
            first.site(),
            Call.Kind.DELETE,
            first.table(),
            first.target(),
            false,
            "{}",
            -1,
            -1,
            Outcome.OK,
            "",
            "{}");
    groupsByValue.put(ABSENT, new Group(initialWrite, null));
    Map<Integer, Operation> lastReadByClient = new HashMap<>();
    for (Operation operation : operations) {
      if (operation.kind() == Call.Kind.GET) {
        lastReadByClient.put(operation.client(), operation);
        continue;
      }
      JsonNode request = operation.parseRequest();
      String expectedValue =
          request.has("require")
              ? getValue(Objects.requireNonNull(lastReadByClient.get(operation.client())))
              : null;
      groupsByValue.put(request.at("/set/value").asText(), new Group(operation, expectedValue));
    }
  }

  private void addRead(Operation read) {
    Group group = groupsByValue.get(getValue(read));
    findings.check(
        Guarantee.LINEARIZABILITY,
        group != null
            && group.write.startMicros() <= read.endMicros()
            && read.parseResponse().path("conflicts").isEmpty(),
        () -> "a read returned a conflict, or a value that had not been written",
        read);
    if (group != null) {
      findings.check(
          Guarantee.REFUSAL,
          group.write.outcome() != Outcome.REFUSED,
          () -> "a read returned a refused write",
          group.write,
          read);
      group.zone.add(read);
      group.isApplied = true;
    }
  }

  private void linkCompareAndSets() {
    for (Group group : groupsByValue.values()) {
      Group expected = group.expectedValue == null ? null : groupsByValue.get(group.expectedValue);
      if (expected == null) {
        continue;
      }
      if (group.isApplied) {
        Group other = Objects.requireNonNullElse(expected.successor, group);
        findings.check(
            Guarantee.LINEARIZABILITY,
            expected.successor == null,
            () -> "two compare-and-sets replaced the same value",
            other.write,
            group.write);
        expected.successor = other;
      } else if (group.write.error().equals("precondition_failed")) {
        findings.check(
            Guarantee.LINEARIZABILITY,
            groupsByValue.values().stream()
                .map(other -> other.write)
                .anyMatch(
                    write ->
                        !write.equals(expected.write)
                            && write.mayAffect(group.write)
                            && write.getDeadlineMicros() >= expected.write.startMicros()),
            () -> "a compare-and-set failed although nothing can have replaced its value",
            expected.write,
            group.write);
      }
    }
  }

  private void checkChains() {
    List<Zone> chains = new ArrayList<>();
    for (Group head : groupsByValue.values()) {
      if (head.isApplied && head.expectedValue == null) {
        Zone chain = joinChain(head);
        for (Zone other : chains) {
          if (chain.mustPrecede(other) && other.mustPrecede(chain)) {
            findings.check(
                Guarantee.LINEARIZABILITY,
                false,
                () -> "each of two values was current both before and after the other",
                other.firstToEnd,
                chain.lastToStart,
                chain.firstToEnd,
                other.lastToStart);
          }
        }
        chains.add(chain);
      }
    }
  }

  private Zone joinChain(Group head) {
    Zone chain = head.zone;
    // A compare-and-set starts after the read of its expected value, so a chain has no cycle.
    for (Group group = head.successor; group != null; group = group.successor) {
      findings.check(
          Guarantee.LINEARIZABILITY,
          !group.zone.mustPrecede(chain),
          () -> "a value was current after a compare-and-set had replaced it",
          group.zone.firstToEnd,
          chain.lastToStart);
      chain.add(group.zone.firstToEnd);
      chain.add(group.zone.lastToStart);
    }
    return chain;
  }
}
