package io.curie.bench.check;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Everything that the checkers know about a run. The operations are sorted by their start. */
record History(List<Operation> operations, List<Fault> faults) {
  History {
    operations =
        operations.stream().sorted(Comparator.comparingLong(Operation::startMicros)).toList();
  }

  List<Operation> listOperations(Table table) {
    return operations.stream().filter(operation -> operation.table() == table).toList();
  }

  /** Returns the operations of each key of {@code table}. */
  Collection<List<Operation>> groupByKey(Table table) {
    return listOperations(table).stream()
        .collect(Collectors.groupingBy(Operation::target, TreeMap::new, Collectors.toList()))
        .values();
  }

  List<Fault> listFaults(Fault.Effect effect, int site) {
    return faults.stream()
        .filter(fault -> fault.effect() == effect && fault.sites().contains(site))
        .toList();
  }

  /**
   * Returns whether {@code observer} can have taken effect after {@code write} reached its site.
   */
  boolean mayObserve(Operation observer, Operation write) {
    long deadlineMicros = observer.getDeadlineMicros();
    return write.startMicros() <= deadlineMicros
        && listFaults(Fault.Effect.SEPARATED, observer.site()).stream()
            .noneMatch(
                cut ->
                    !cut.sites().contains(write.site())
                        && cut.covers(write.startMicros(), deadlineMicros));
  }

  /** Writes the faults and then the operations as JSON Lines. */
  void write(Path file) throws IOException {
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      for (List<?> events : List.of(faults, operations)) {
        for (Object event : events) {
          writer.append(Json.MAPPER.writeValueAsString(event)).append('\n');
        }
      }
    }
  }
}
