package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A form returns a blank value as any blank input, which is no edit. */
final class FormBlankTest {
  private static final Value EMPTY = Value.of("");
  private static final List<Value> BLANKS = List.of(Value.NULL, EMPTY, Value.from(List.of()));

  @Test
  void untouchedBlankDoesNotHideAnotherEdit() {
    for (Value stored : BLANKS) {
      for (Value input : BLANKS) {
        assertWritesNothing("onset", stored, input);
        assertWritesNothing("visit.onset", stored, input);
      }
    }
  }

  @Test
  void untouchedBlanksOfARepeatingGroupDoNotHideAnotherEdit() {
    List<Value> groups =
        List.of(
            createGroup(EMPTY, EMPTY, "38.50"),
            createGroup(EMPTY, Value.NULL, "38.5"),
            createGroup(Value.NULL, EMPTY, "38.50"),
            createGroup(Value.NULL, Value.NULL, "38.50"),
            createGroup(Value.NULL, Value.NULL, "38.5"));
    groups.forEach(stored -> groups.forEach(input -> assertWritesNothing("lab", stored, input)));
  }

  @Test
  void clearedInputOfARepeatingGroupIsWritten() {
    var site = new Replica(0);
    site.update(builder().set("lab", createGroup(Value.of("pcr"), EMPTY, "1")));
    Value input = createGroup(EMPTY, EMPTY, "1");

    site.save(builder().form(Map.of("lab", input)), site.getContext());

    assertThat(site.read().fields().get(FieldPath.of("lab"))).isEqualTo(input);
  }

  @Test
  void loggedFormOfVersion4StillWritesAnotherBlank() {
    var site = new Replica(0);
    site.rules = Mutation.Rules.VERSION_4;
    site.update(builder().set("onset", ""));

    site.save(builder().form(Map.of("onset", Value.NULL)), site.getContext());

    assertThat(site.read().fields().get(FieldPath.of("onset"))).isEqualTo(Value.NULL);
  }

  @Test
  void nearestDoubleOfAReadNumberWritesNothing() {
    var exact = new BigInteger("12345678901234567890");
    var rounded = new BigInteger("12345678901234567000");
    var site = new Replica(0);
    site.update(
        builder().set("id", exact).add("samples", exact).increment("cells", (1L << 53) + 1));
    Map<String, Object> form =
        Map.of("id", rounded, "samples", List.of(rounded), "cells", 1L << 53);

    assertThat(site.save(builder().form(form), site.getContext()).isEmpty()).isTrue();
  }

  @Test
  void untouchedElementsWithOneNearestDoubleWriteNothing() {
    long rounded = 1L << 53;
    var site = new Replica(0);
    site.update(builder().add("samples", rounded, rounded + 1));
    Map<String, Object> form = Map.of("samples", List.of(rounded, rounded));

    assertThat(site.save(builder().form(form), site.getContext()).isEmpty()).isTrue();
  }

  @Test
  void removalOfOneOfTwoElementsWithOneNearestDoubleNeedsAllDigits() {
    var exact = new BigInteger("12345678901234567890");
    var rounded = new BigInteger("12345678901234567000");
    var site = new Replica(0);
    site.update(builder().add("samples", exact, exact.add(BigInteger.ONE)));

    assertThatThrownBy(
            () -> site.save(builder().form(Map.of("samples", List.of(rounded))), site.getContext()))
        .isInstanceOf(CurieException.class)
        .hasMessageContaining("same nearest double");
    site.save(builder().form(Map.of("samples", List.of(exact))), site.getContext());

    assertThat(site.read().fields().get(FieldPath.of("samples")))
        .isEqualTo(Value.from(List.of(exact)));
  }

  @Test
  void untouchedFormAddsNoNearestDoubleOfARemovedElement() {
    var exact = new BigInteger("12345678901234567890");
    var rounded = new BigInteger("12345678901234567000");
    var site = new Replica(0);
    site.update(builder().add("samples", 1, exact));
    ReadContext context = site.getContext();
    site.update(builder().remove("samples", exact));

    site.save(builder().form(Map.of("samples", List.of(1, rounded))), context);

    assertThat(site.read().fields().get(FieldPath.of("samples"))).isEqualTo(Value.from(List.of(1)));
  }

  private static Value createGroup(Value code, Value taken, String temperature) {
    return Value.from(
        List.of(Map.of("code", code, "taken", taken, "temperature", new BigDecimal(temperature))));
  }

  private static void assertWritesNothing(String path, Value stored, Value input) {
    var site = new Replica(0);
    site.update(builder().set(path, stored));
    ReadContext context = site.getContext();
    site.save(builder().set(path, "edited"), context);

    Delta delta = site.save(builder().form(Map.of(path, input)), context);

    assertThat(delta.isEmpty()).as("stored=%s input=%s", stored, input).isTrue();
  }
}
