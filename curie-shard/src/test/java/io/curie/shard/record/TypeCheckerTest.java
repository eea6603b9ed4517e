package io.curie.shard.record;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class TypeCheckerTest {
  private final TypeChecker checker =
      new TypeChecker(
          Map.of(
              FieldPath.parse("lab.taken"),
              FieldType.DATE,
              FieldPath.of("age"),
              FieldType.INTEGER));

  @Test
  void emptyInputOfARepeatingGroupBecomesNull() {
    assertThat(checker.checkUpdate(createForm(Value.of(""))).edits())
        .isEqualTo(createForm(Value.NULL).edits());
  }

  @Test
  void arrayInsideATypedArrayIsRefused() {
    assertThatThrownBy(() -> checker.checkUpdate(builder().set("age", List.of(List.of(1))).build()))
        .hasMessageContaining("field age must have the table's type integer");
  }

  private static Update createForm(Value taken) {
    return builder().form(Map.of("lab", List.of(Map.of("code", "", "taken", taken)))).build();
  }
}
