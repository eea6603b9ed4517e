package io.curie.crdt;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
    Value restored =
        restoreRounded(
            array,
            baseline.listEntries(EntryKey.appendKind(path, EntryKey.ELEMENT)).stream()
                .filter(element -> element.valueLength() > 0)
                .map(element -> Value.decode(element.readValue()))
                .toList());
    return new Value.ArrayValue(
        restored.asList().stream().filter(input -> !isRoundedRemoval(path, input)).toList());
  }

  /** Returns whether {@code input} stands for an element that was removed since the read. */
  private boolean isRoundedRemoval(byte[] path, Value input) {
    if (!(input instanceof Value.NumberValue number)
        || !baseline.getValues().containsRoundedElement(path, number.toBigDecimal())) {
      return false;
    }
    byte[] key =
        EntryKey.concatenate(EntryKey.appendKind(path, EntryKey.ELEMENT), TermCodec.encode(input));
    return baseline.listEntries(key).isEmpty();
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
    Multiset<BigDecimal> inputs = TreeMultiset.create();
    for (Value input : array.asList()) {
      if (input instanceof Value.NumberValue number) {
        inputs.add(number.toBigDecimal());
      }
    }
    Map<BigDecimal, Map<BigDecimal, Value>> originalsByDouble = new TreeMap<>();
    for (Value original : originals) {
      BigDecimal number = ((Value.NumberValue) original).toBigDecimal();
      BigDecimal rounded = CanonicalNumbers.roundToDouble(number);
      if (inputs.contains(rounded)
          && (number.compareTo(rounded) == 0 || !inputs.contains(number))) {
        originalsByDouble.computeIfAbsent(rounded, _ -> new TreeMap<>()).put(number, original);
      }
    }
    List<Value> restored = new ArrayList<>();
    Set<BigDecimal> replaced = new TreeSet<>();
    originalsByDouble.forEach(
        (rounded, group) -> {
          int inputCount = inputs.count(rounded);
          // An input that is an element by itself may just remain after the removal of the others.
          if (inputCount == 1 && group.containsKey(rounded)) {
            return;
          }
          if (inputCount < group.size()) {
            throw CurieException.invalidRequest(
                "the form omits some of the set elements that have the same nearest double;"
                    + " send the remaining elements with all their digits");
          }
          restored.addAll(group.values());
          replaced.add(rounded);
        });
    for (Value input : array.asList()) {
      if (!(input instanceof Value.NumberValue number
          && replaced.contains(number.toBigDecimal()))) {
        restored.add(input);
      }
    }
    return new Value.ArrayValue(restored);
  }
}
