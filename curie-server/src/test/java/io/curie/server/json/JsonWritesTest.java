package io.curie.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class JsonWritesTest {
  /** The type is part of the digest that earlier releases stored under an idempotency key. */
  @Test
  void emptySetInputKeepsItsType() {
    Value body =
        Value.from(
            Map.of(
                "form",
                Map.of("symptoms", List.of()),
                "types",
                Map.of("symptoms", "set"),
                "context",
                "AQID"));

    assertThat(JsonWrites.parseUpdate(body, UnaryOperator.identity()).edits())
        .containsExactly(
            new FieldEdit.FormInput(
                FieldPath.of("symptoms"),
                new TypedValue(TypedValue.Type.SET, Value.from(List.of()))));
  }
}
