package io.curie.crdt;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;

/** Generates mutations over few names and values, so that they often collide. */
final class RandomMutations {
  private static final List<String> NAMES = List.of("a", "b", "ab", "é".repeat(70));
  private static final List<String> NUMBERS = List.of("0", "1", "1.0", "-2.5", "1e2");

  private final Random random;

  /** Whether to generate enough data to span several fragments. */
  private final boolean isLarge;

  RandomMutations(Random random, boolean isLarge) {
    this.random = random;
    this.isLarge = isLarge;
  }

  Mutation createMutation() {
    if (random.nextInt(isLarge ? 50 : 15) == 0) {
      return Mutation.DELETE;
    }
    Update.Builder update = Update.builder().keep(random.nextInt(15) == 0);
    List<FieldPath> paths = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      FieldPath path = createPath();
      if (paths.stream().noneMatch(other -> other.startsWith(path) || path.startsWith(other))) {
        paths.add(path);
        addEdit(update, path);
      }
    }
    return Mutation.of(update.build());
  }

  FieldPath createPath() {
    List<String> names = new ArrayList<>();
    do {
      names.add(createName());
    } while (names.size() < 3 && random.nextInt(3) == 0);
    return new FieldPath(names);
  }

  Value createElement() {
    if (isLarge && random.nextInt(4) > 0) {
      return random.nextBoolean()
          ? Value.of(random.nextInt(99))
          : Value.of("e" + random.nextInt(99));
    }
    return random.nextBoolean()
        ? new Value.NumberValue(NUMBERS.get(random.nextInt(NUMBERS.size())))
        : Value.of(List.of("", "x", "x\0", "y").get(random.nextInt(4)));
  }

  private String createName() {
    return NAMES.get(random.nextInt(1 + random.nextInt(NAMES.size())));
  }

  private void addEdit(Update.Builder update, FieldPath path) {
    switch (random.nextInt(8)) {
      case 0 -> update.unset(path);
      case 1, 2 -> update.increment(path, random.nextInt(20) - 5);
      case 3, 4 -> {
        var elements = new TreeSet<Value>(Value::compareScalars);
        for (int count = random.nextInt(isLarge ? 150 : 3); count >= 0; count--) {
          elements.add(createElement());
        }
        int removedPercent = random.nextInt(100);
        for (Value element : elements) {
          if (random.nextInt(100) < removedPercent) {
            update.remove(path, List.of(element));
          } else {
            update.add(path, List.of(element));
          }
        }
      }
      default -> update.set(path, createValue(0));
    }
  }

  private Value createValue(int depth) {
    return switch (random.nextInt(depth < 2 ? 9 : 6)) {
      case 0 -> random.nextBoolean() ? Value.NULL : Value.of(random.nextBoolean());
      case 1 -> Value.from(List.of(createElement(), List.of(), createElement()));
      case 2 -> Value.of("v".repeat(isLarge ? random.nextInt(10_000) : 1));
      case 3, 4, 5 -> createElement();
      default -> {
        Map<String, Value> members = new HashMap<>();
        for (int count = random.nextInt(3); count > 0; count--) {
          members.put(createName(), createValue(depth + 1));
        }
        for (int count = isLarge && depth == 0 ? random.nextInt(60) : 0; count > 0; count--) {
          members.put("m" + count, createElement());
        }
        yield new Value.ObjectValue(members);
      }
    };
  }
}
