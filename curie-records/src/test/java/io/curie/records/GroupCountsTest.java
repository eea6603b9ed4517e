package io.curie.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import io.curie.crdt.NumberSummary;
import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class GroupCountsTest {
  private static final byte[] GROUP = {1};

  @Test
  void sumDoesNotDependOnTheOrderOfItsNumbers() {
    for (List<String> numbers : Collections2.permutations(List.of("1e500", "-1e500", "1e-600"))) {
      assertThat(addNumbers(numbers).getNumbers(GROUP).sum()).isEqualByComparingTo("1e-600");
    }
  }

  @Test
  void refusalDoesNotDependOnTheOrderOfItsNumbers() {
    for (List<String> all :
        List.of(List.of("1e1500", "-1e1500", "1e-600"), List.of("1e500", "0", "1e-600"))) {
      for (List<String> numbers : Collections2.permutations(all)) {
        assertThatThrownBy(() -> addNumbers(numbers).getNumbers(GROUP).toAggregate())
            .isInstanceOf(CurieException.class)
            .hasMessageContaining("more than 1000 digits");
      }
    }
  }

  @Test
  @ExpectedToFail("a sum is sent as a number, which has at most 1,000 characters")
  void sumOf1000DigitsMayHaveASignOrAFraction() {
    for (List<String> numbers : List.of(List.of("-1e999", "-1"), List.of("1e998", "0.1"))) {
      Value sum = addNumbers(numbers).getNumbers(GROUP).toAggregate().sum();

      assertThat(((Value.NumberValue) sum).toBigDecimal())
          .isEqualByComparingTo(new BigDecimal(numbers.get(0)).add(new BigDecimal(numbers.get(1))));
    }
  }

  @Test
  void sizeCoversLongNumbers() {
    GroupCounts counts = addNumbers(List.of("1".repeat(999), "2".repeat(999)));

    int numberBytes = new BigDecimal("1".repeat(999)).unscaledValue().bitLength() / Byte.SIZE;
    assertThat(counts.getSizeBytes()).isGreaterThan(3L * numberBytes);
  }

  private static GroupCounts addNumbers(List<String> numbers) {
    var counts = new GroupCounts();
    for (String text : numbers) {
      var number = new BigDecimal(text);
      counts.add(GROUP, 1);
      counts.addNumbers(GROUP, new NumberSummary(1, number, number, number));
    }
    return counts;
  }
}
