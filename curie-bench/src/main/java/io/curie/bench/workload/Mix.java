package io.curie.bench.workload;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The relative frequencies of the registry's operations. */
final class Mix {
  /** An operation, and its share of the standard mix in thousandths. */
  enum Operation {
    CREATE(20),
    DELETE(10),
    INDEXED_EDIT(60),
    EDIT(110),
    READ(560),
    POSTCODE_PAGE(100),
    PATIENT_PAGE(100),
    COUNT(40),
    MULTI_GET(0),
    RANGE_PAGE(0),
    ORDERED_PAGE(0),
    GROUPED_COUNT(0);

    private final int standardWeight;

    Operation(int standardWeight) {
      this.standardWeight = standardWeight;
    }
  }

  private static final Operation[] OPERATIONS = Operation.values();
  private static final List<Operation> WRITES =
      List.of(Operation.CREATE, Operation.DELETE, Operation.INDEXED_EDIT, Operation.EDIT);
  private static final double STANDARD_WRITE_WEIGHT = 200;

  private final Map<Operation, Double> weights = new EnumMap<>(Operation.class);
  private final double totalWeight;

  /**
   * Parses terms of the form {@code name} or {@code name=weight}. The name {@code write} stands for
   * all writes in their standard proportions, and no terms for the standard mix.
   */
  Mix(List<String> terms) {
    if (terms.isEmpty()) {
      for (Operation operation : OPERATIONS) {
        weights.put(operation, (double) operation.standardWeight);
      }
    }
    terms.forEach(this::addTerm);
    totalWeight = weights.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  Operation drawOperation(RandomGenerator random) {
    double remainingWeight = random.nextDouble(totalWeight);
    for (Operation operation : OPERATIONS) {
      remainingWeight -= weights.getOrDefault(operation, 0.0);
      if (remainingWeight < 0) {
        return operation;
      }
    }
    return drawOperation(random);
  }

  private void addTerm(String term) {
    String[] parts = term.toUpperCase(Locale.ROOT).split("=", 2);
    List<String> names = Arrays.stream(OPERATIONS).map(Operation::name).toList();
    if (!(names.contains(parts[0]) || parts[0].equals("WRITE"))
        || (parts.length == 2 && !parts[1].matches("[1-9][0-9]{0,8}"))) {
      throw new IllegalArgumentException(
          "--mix has %s, but expects NAME or NAME=WEIGHT, with a positive integer and one of write, %s"
              .formatted(term, String.join(", ", names).toLowerCase(Locale.ROOT)));
    }
    int weight = parts.length == 2 ? Integer.parseInt(parts[1]) : 1;
    if (parts[0].equals("WRITE")) {
      WRITES.forEach(
          write ->
              weights.merge(
                  write, write.standardWeight / STANDARD_WRITE_WEIGHT * weight, Double::sum));
    } else {
      weights.merge(Operation.valueOf(parts[0]), (double) weight, Double::sum);
    }
  }
}
