package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.curie.cli.api.Json;
import java.io.IOException;

/** Parses values on the command line. Types are never guessed, so {@code 02134} stays a string. */
final class JsonArguments {
  /** {@code FIELD=STRING} or {@code FIELD:=JSON}. */
  record Assignment(String field, JsonNode value) {
    static Assignment parse(String text) {
      int separatorIndex = text.indexOf('=');
      if (separatorIndex < 1) {
        throw new IllegalArgumentException("expected FIELD=STRING or FIELD:=JSON, but got " + text);
      }
      String valueText = text.substring(separatorIndex + 1);
      return text.charAt(separatorIndex - 1) == ':'
          ? new Assignment(text.substring(0, separatorIndex - 1), Json.parse(valueText))
          : new Assignment(text.substring(0, separatorIndex), new TextNode(valueText));
    }

    void addTo(ObjectNode object) {
      if (object.putIfAbsent(field, value) != null) {
        throw new IllegalArgumentException("field " + field + " is given twice");
      }
    }
  }

  private JsonArguments() {}

  /** Parses a JSON value, which is read from standard input if {@code text} is {@code -}. */
  static JsonNode parseValue(String text) throws IOException {
    return text.equals("-") ? Json.parse(System.in.readAllBytes()) : Json.parse(text);
  }

  /** Like {@link #parseValue}, for an object. */
  static ObjectNode parseObject(String parameter, String text) throws IOException {
    if (parseValue(text) instanceof ObjectNode object) {
      return object;
    }
    throw new IllegalArgumentException(parameter + " must be a JSON object");
  }
}
