package io.curie.cli.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.curie.protocol.Limits;
import io.curie.server.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** JSON trees whose numbers keep their exact text, and files that hold records. */
public final class Json {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Limits.MAX_BODY_BYTES)
                  // A page of a backup is one string, and a merged record has no size limit.
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private Json() {}

  public static ObjectNode createObject() {
    return NODES.objectNode();
  }

  /** Converts maps, lists, records and scalars. Record components get snake-case names. */
  public static JsonNode toTree(Object value) {
    return value instanceof JsonNode tree ? tree : MAPPER.valueToTree(value);
  }

  public static JsonNode parse(String text) {
    return parse(text.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Parses one JSON value.
   *
   * @throws IllegalArgumentException if {@code bytes} is anything else
   */
  public static JsonNode parse(byte[] bytes) {
    try (JsonParser parser = PARSERS.createParser(bytes)) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "the input is empty");
      }
      JsonNode value = readValue(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "more input follows the value");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the value of a parsed number, or null if {@code node} has another type. */
  public static @Nullable BigDecimal getNumber(JsonNode node) {
    if (node.isPojo()) {
      return new BigDecimal(node.toString());
    }
    return node.isNumber() ? node.decimalValue() : null;
  }

  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    return read(Files.newInputStream(file), type);
  }

  /** Reads a value and closes {@code input}. */
  public static <T> T read(InputStream input, Class<T> type) throws IOException {
    return MAPPER.readValue(input, type);
  }

  /** Atomically replaces {@code file}, with mode 0600. */
  public static void writeFile(Path file, Object value) throws IOException {
    PrivateFiles.write(file, toTree(value).toPrettyString() + "\n");
  }

  private static JsonNode readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = NODES.objectNode();
        for (String name; (name = parser.nextFieldName()) != null; ) {
          parser.nextToken();
          object.set(name, readValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(parser));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> createNumber(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  /** BigDecimal would print some numbers differently, such as 1e3 and -0; those stay raw text. */
  private static JsonNode createNumber(String text) {
    var number = new BigDecimal(text);
    return number.toString().equals(text)
        ? new DecimalNode(number)
        : NODES.rawValueNode(new RawValue(text));
  }
}
