package io.curie.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RowEffectTest {
  private static final FieldPath STATUS = FieldPath.of("status");

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      # stored status, stored town, row is conflicted, expected
      closed,      York,  false, true
      open,        Leeds, false, false
      open closed, Leeds, false, false
      closed open, Leeds, false, false
      closed open, Leeds, true,  true
      """)
  void effectDependsOnlyOnTheEditedField(
      String status, String town, boolean isConflicted, boolean expected) {
    RowEffect effect =
        RowEffect.create(
            createContent("open", "Leeds"),
            createContent(isConflicted ? "closed open" : "closed", "Leeds"));

    assertThat(effect.isVisibleIn(createContent(status, town))).isEqualTo(expected);
  }

  private static RecordContent createContent(String status, String town) {
    return new RecordContent(
        new TreeMap<>(Map.of(STATUS, parseValues(status), FieldPath.of("town"), parseValues(town))),
        false);
  }

  private static List<TypedValue> parseValues(String text) {
    return Splitter.on(' ')
        .splitToStream(text)
        .map(value -> TypedValue.plain(Value.of(value)))
        .toList();
  }
}
