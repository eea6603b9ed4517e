package io.curie.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AccessWorkloadTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      true  | {"fields": {"region": "north"}}
      true  | {"fields": {"region": "south"}, "conflicts": {"region": [{"value": "north"}]}}
      false | {"records": [{"key": "moving.1", "fields": {"region": "south"}}]}
      false | {"fields": {"region": "north", "diagnosis": "hidden value0"}}
      false | {"keys": ["south.1"]}
      """)
  void rejectsEachKindOfDisclosure(boolean expected, String response) {
    assertThat(AccessWorkload.isWithinLimits(Json.parse(response))).isEqualTo(expected);
  }
}
