package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Parses an array as PostgreSQL prints it, such as {@code {fever,"sore throat",NULL}}. Its errors
 * omit the text, which is patient data.
 */
final class PostgresqlArray {
  /** The limit of PostgreSQL. */
  private static final int MAX_DIMENSION_COUNT = 6;

  private final String text;
  private final Function<String, Value> elementParser;
  private int offset;

  private PostgresqlArray(String text, Function<String, Value> elementParser) {
    this.text = text;
    this.elementParser = elementParser;
  }

  /** Returns a JSON array, with a nested array for each further dimension. */
  static Value parseArray(String text, Function<String, Value> elementParser) {
    if (text.startsWith("[") && text.contains("]={")) {
      throw CurieException.invalidRequest(
          "the array would lose its lower bound, which is not 1; select COLUMN[:] in the query");
    }
    var parser = new PostgresqlArray(text, elementParser);
    Value array = parser.readArray(1);
    if (parser.offset < text.length()) {
      throw createSyntaxError();
    }
    return array;
  }

  static boolean isArray(String text) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      return false;
    }
    try {
      parseArray(text, Value::of);
      return true;
    } catch (CurieException _) {
      return false;
    }
  }

  private Value readArray(int dimension) {
    if (dimension > MAX_DIMENSION_COUNT || !skipChar('{')) {
      throw createSyntaxError();
    }
    List<Value> elements = new ArrayList<>();
    if (!skipChar('}')) {
      do {
        elements.add(text.startsWith("{", offset) ? readArray(dimension + 1) : readElement());
      } while (skipChar(','));
      if (!skipChar('}')) {
        throw createSyntaxError();
      }
    }
    return Value.from(elements);
  }

  private Value readElement() {
    if (skipChar('"')) {
      var element = new StringBuilder();
      while (!skipChar('"')) {
        skipChar('\\');
        if (offset == text.length()) {
          throw createSyntaxError();
        }
        element.append(text.charAt(offset++));
      }
      return elementParser.apply(element.toString());
    }
    // PostgreSQL quotes an element that is empty, spells NULL, or has one of these characters.
    int start = offset;
    while (offset < text.length() && "{},\"\\ \t\n\r\f\013".indexOf(text.charAt(offset)) < 0) {
      offset++;
    }
    if (offset == start) {
      throw createSyntaxError();
    }
    String element = text.substring(start, offset);
    return element.equals("NULL") ? Value.NULL : elementParser.apply(element);
  }

  private boolean skipChar(char expected) {
    boolean isFound = offset < text.length() && text.charAt(offset) == expected;
    if (isFound) {
      offset++;
    }
    return isFound;
  }

  private static CurieException createSyntaxError() {
    return CurieException.invalidRequest(
        "not an array as PostgreSQL prints it; declare another type, or select an array in the query");
  }
}
