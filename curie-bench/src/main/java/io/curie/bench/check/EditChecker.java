package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks every read of a key against the lifetime of each of its <b>items</b>: the unique set
 * elements and register values, written {@code field:value} with a dotted name inside an object.
 *
 * <p>A write that replaces something follows a read by the same client, and removes the items of
 * that read in the fields that it names. Without a context, it removes nothing in a table with safe
 * writes, and otherwise may also remove any other item that can have reached its site.
 */
final class EditChecker {
  /** A discard, and the writes whose items its read returned. */
  private record Discard(Operation write, List<Operation> observedWrites) {
    boolean mayBeConcurrentWith(Operation other) {
      return !write.precedes(other)
          && !other.precedes(write)
          && observedWrites.stream().noneMatch(other::precedes);
    }
  }

  private static final class Item {
    final String name;
    final Operation addition;
    final List<Operation> certainRemovals = new ArrayList<>();
    final List<Operation> possibleRemovals = new ArrayList<>();

    /** Per site, the first operation to end that added or returned the item. */
    final Map<Integer, Operation> sightings = new HashMap<>();

    /** Per site, the first read to end that lacked the item after a sighting. */
    final Map<Integer, Operation> disappearances = new HashMap<>();

    /** The discards in its field that do not name it, and so undo a concurrent one that does. */
    final List<Discard> keepingDiscards = new ArrayList<>();

    Item(String name, Operation addition) {
      this.name = name;
      this.addition = addition;
      if (addition.isOk()) {
        sightings.put(addition.site(), addition);
      }
    }

    boolean mayUndo(Operation removal) {
      return keepingDiscards.stream().anyMatch(other -> other.mayBeConcurrentWith(removal))
          && removal.parseRequest().has("discard");
    }
  }

  private final History history;
  private final Findings findings;
  private final Guarantee lossGuarantee;
  private final Map<String, Item> items = new LinkedHashMap<>();

  private EditChecker(History history, Findings findings, Guarantee lossGuarantee) {
    this.history = history;
    this.findings = findings;
    this.lossGuarantee = lossGuarantee;
  }

  static void check(History history, Findings findings) {
    for (Table table : List.of(Table.INSERTS, Table.MERGES, Table.FORMS)) {
      Guarantee guarantee = table == Table.INSERTS ? Guarantee.DURABILITY : Guarantee.NO_LOST_EDIT;
      for (List<Operation> operations : history.groupByKey(table)) {
        new EditChecker(history, findings, guarantee).checkKey(operations);
      }
    }
  }

  private void checkKey(List<Operation> operations) {
    Map<Integer, Operation> lastReadByClient = new HashMap<>();
    Map<Operation, Operation> lastReadByWrite = new LinkedHashMap<>();
    for (Operation operation : operations) {
      Operation lastRead = lastReadByClient.get(operation.client());
      if (operation.kind() == Call.Kind.GET) {
        lastReadByClient.put(operation.client(), operation);
      } else if (lastRead == null) {
        addItems(operation, operation.parseRequest());
      } else {
        addItems(operation, FormWorkload.expandRequest(operation, lastRead));
        lastReadByWrite.put(operation, lastRead);
      }
    }
    lastReadByWrite.forEach(this::addRemovals);
    lastReadByWrite.forEach(this::checkRefusedDiscard);
    items.values().forEach(item -> item.certainRemovals.removeIf(item::mayUndo));
    operations.stream()
        .filter(read -> read.kind() == Call.Kind.GET && read.isOk())
        .forEach(this::checkRead);
  }

  private void addItems(Operation write, JsonNode request) {
    for (String member : List.of("add", "set")) {
      listItems(request.path(member)).forEach(name -> items.put(name, new Item(name, write)));
    }
  }

  private void addRemovals(Operation write, Operation lastRead) {
    JsonNode request = FormWorkload.expandRequest(write, lastRead);
    if (write.table().hasSafeWrites() && !request.has("context")) {
      return;
    }
    Set<String> removedElements = listItems(request.path("remove"));
    Set<String> replacedFields = new HashSet<>(Json.listTexts(request.path("unset")));
    request.path("set").fieldNames().forEachRemaining(replacedFields::add);
    Set<String> observedItems = listRecordItems(lastRead);
    List<Operation> observedWrites =
        observedItems.stream()
            .map(items::get)
            .filter(Objects::nonNull)
            .map(item -> item.addition)
            .toList();
    for (Item item : items.values()) {
      String field = item.name.substring(0, item.name.indexOf(':'));
      boolean isReplaced =
          write.kind() == Call.Kind.DELETE
              || replacedFields.stream().anyMatch(name -> (field + ".").startsWith(name + "."));
      if (removedElements.contains(item.name)
          || (isReplaced && observedItems.contains(item.name))) {
        item.certainRemovals.add(write);
        item.possibleRemovals.add(write);
      } else if (isReplaced
          && !request.has("context")
          && !write.equals(item.addition)
          && history.mayObserve(write, item.addition)) {
        item.possibleRemovals.add(write);
      } else if (request.path("discard").has(field)
          && write.outcome() != Outcome.REFUSED
          && history.mayObserve(write, item.addition)) {
        item.keepingDiscards.add(new Discard(write, observedWrites));
      }
    }
  }

  /** A discard of registers is refused only if the value that it keeps is gone. */
  private void checkRefusedDiscard(Operation write, Operation lastRead) {
    if (!write.error().equals("precondition_failed")) {
      return;
    }
    JsonNode request = FormWorkload.expandRequest(write, lastRead);
    Set<String> keptItems = listRecordItems(lastRead);
    keptItems.removeAll(listItems(request.path("remove")));
    request
        .path("discard")
        .forEachEntry(
            (field, _) ->
                findings.check(
                    Guarantee.DOCUMENTED_ERRORS,
                    keptItems.stream()
                        .filter(name -> name.startsWith(field + ":"))
                        .map(items::get)
                        .filter(Objects::nonNull)
                        .allMatch(
                            item ->
                                item.possibleRemovals.stream()
                                    .anyMatch(
                                        removal ->
                                            removal.mayAffect(write)
                                                && history.mayObserve(write, removal))),
                    () -> "a discard was refused, but no write can have removed the kept value",
                    lastRead,
                    write));
  }

  private void checkRead(Operation read) {
    Set<String> returnedItems = listRecordItems(read);
    for (Item item : items.values()) {
      if (returnedItems.remove(item.name)) {
        checkPresence(item, read);
      } else {
        checkAbsence(item, read);
      }
    }
    findings.check(
        Guarantee.REFUSAL, returnedItems.isEmpty(), () -> "nobody wrote " + returnedItems, read);
  }

  private void checkPresence(Item item, Operation read) {
    findings.check(
        Guarantee.REFUSAL,
        item.addition.mayAffect(read),
        () -> item.name + " was refused or not yet sent",
        item.addition,
        read);
    Optional<Operation> removal =
        findPredecessor(
            Stream.concat(item.certainRemovals.stream(), item.disappearances.values().stream()),
            read);
    if (removal.isPresent()) {
      findings.check(
          Guarantee.NO_RESURRECTION,
          false,
          () -> item.name + " is present after its removal",
          removal.get(),
          read);
    }
    item.sightings.merge(read.site(), read, EditChecker::selectFirstToEnd);
    findings.countPass(lossGuarantee);
  }

  private void checkAbsence(Item item, Operation read) {
    Optional<Operation> sighting = findPredecessor(item.sightings.values().stream(), read);
    if (sighting.isPresent()) {
      boolean mayBeRemoved =
          item.possibleRemovals.stream().anyMatch(write -> write.mayAffect(read));
      if (mayBeRemoved) {
        if (item.possibleRemovals.stream().noneMatch(item::mayUndo)) {
          item.disappearances.merge(read.site(), read, EditChecker::selectFirstToEnd);
        }
        findings.countPass(Guarantee.NO_RESURRECTION);
      } else {
        findings.check(
            lossGuarantee,
            false,
            () -> item.name + " is absent, but no write can have removed it",
            sighting.get(),
            read);
      }
    }
  }

  private static Optional<Operation> findPredecessor(Stream<Operation> candidates, Operation read) {
    return candidates.filter(candidate -> candidate.precedes(read)).findFirst();
  }

  private static Operation selectFirstToEnd(Operation first, Operation second) {
    return first.endMicros() <= second.endMicros() ? first : second;
  }

  private static Set<String> listRecordItems(Operation read) {
    JsonNode record = read.parseResponse();
    Set<String> names = listItems(record.path("fields"));
    record
        .path("conflicts")
        .forEachEntry(
            (field, candidates) ->
                candidates.forEach(
                    candidate -> addItemNames(field, candidate.path("value"), names)));
    return names;
  }

  /** Returns the items in an object of strings, arrays and objects. Counters are not items. */
  private static Set<String> listItems(JsonNode fields) {
    Set<String> names = new HashSet<>();
    fields.forEachEntry((field, value) -> addItemNames(field, value, names));
    return names;
  }

  private static void addItemNames(String field, JsonNode value, Set<String> names) {
    if (value.isTextual()) {
      names.add(field + ":" + value.asText());
    } else if (value.isArray()) {
      value.forEach(element -> names.add(field + ":" + element.asText()));
    } else {
      value.forEachEntry((name, member) -> addItemNames(field + "." + name, member, names));
    }
  }
}
