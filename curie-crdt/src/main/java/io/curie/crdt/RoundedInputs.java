package io.curie.crdt;

import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the set elements and counters that a form has only parsed as doubles. */
record RoundedInputs(Baseline baseline, Mutation.Rules rules) {
  /**
   * Replaces each input that is the nearest double of observed elements that {@code array} lacks.
   */
  Value restoreElements(byte[] path, Value array) {
    if (rules.isBeforeVersion5()
        || array.asList().stream().noneMatch(Value.NumberValue.class::isInstance)) {
      return array;
    }
    return restoreRounded(
        array,
        baseline.listEntries(EntryKey.appendKind(path, EntryKey.ELEMENT)).stream()
            .filter(element -> element.valueLength() > 0)
            .map(element -> Value.decode(element.readValue()))
            .toList());
  }

  boolean isUnchangedCounter(byte[] path, BigInteger input) {
    if (rules.isBeforeVersion5() || input.abs().bitLength() <= Double.PRECISION) {
      return false;
    }
    var observed = new BigDecimal(baseline.getCounterValue(path));
    return CanonicalNumbers.roundToDouble(observed).compareTo(new BigDecimal(input)) == 0;
  }

  /** Returns {@code array} with the {@code originals} whose nearest doubles it has instead. */
  private static Value restoreRounded(Value array, List<Value> originals) {
    Set<BigDecimal> inputs = new TreeSet<>();
    for (Value input : array.asList()) {
      if (input instanceof Value.NumberValue number) {
        inputs.add(number.toBigDecimal());
      }
    }
    List<Value> restored = new ArrayList<>();
    Set<BigDecimal> replaced = new TreeSet<>();
    Set<BigDecimal> exact = new TreeSet<>();
    for (Value original : originals) {
      BigDecimal number = ((Value.NumberValue) original).toBigDecimal();
      if (inputs.contains(number)) {
        exact.add(number);
      }
    }
    for (Value original : originals) {
      BigDecimal number = ((Value.NumberValue) original).toBigDecimal();
      BigDecimal rounded = CanonicalNumbers.roundToDouble(number);
      // An input that is an element by itself may just remain after the removal of this one.
      if (!exact.contains(number) && inputs.contains(rounded) && !exact.contains(rounded)) {
        restored.add(original);
        replaced.add(rounded);
      }
    }
    for (Value input : array.asList()) {
      if (!(input instanceof Value.NumberValue number
          && replaced.contains(number.toBigDecimal()))) {
        restored.add(input);
      }
    }
    return new Value.ArrayValue(restored);
  }
}
