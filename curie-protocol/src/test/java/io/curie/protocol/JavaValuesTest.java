package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.junit.jupiter.api.Test;

final class JavaValuesTest {
  /** Stands for {@link Set#of}, whose order differs between processes. */
  private static Set<Object> createUnorderedSet(List<Object> elements) {
    return new AbstractSet<>() {
      @Override
      public Iterator<Object> iterator() {
        return elements.iterator();
      }

      @Override
      public int size() {
        return elements.size();
      }
    };
  }

  @Test
  void valueOfASetDoesNotDependOnItsIterationOrder() {
    List<Object> elements =
        Arrays.asList("fever", "cough", 10, 9, true, null, List.of(1), Map.of("a", 1), Map.of());
    List<Object> reversed = new ArrayList<>(elements);
    Collections.reverse(reversed);

    assertThat(Value.from(Map.of("symptoms", createUnorderedSet(elements))))
        .isEqualTo(Value.from(Map.of("symptoms", createUnorderedSet(reversed))));
  }

  @Test
  void copyOnWriteSetKeepsItsOrder() {
    List<String> elements = List.of("rash", "cough", "fever");

    assertThat(Value.from(new CopyOnWriteArraySet<>(elements))).isEqualTo(Value.from(elements));
  }

  @Test
  void sequencedSetKeepsItsOrder() {
    List<String> elements = List.of("rash", "cough", "fever");

    assertThat(Value.from(new LinkedHashSet<>(elements))).isEqualTo(Value.from(elements));
  }
}
