package io.curie.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.curie.protocol.ByteReader;
import io.curie.protocol.CurieException;
import io.curie.protocol.Limits;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Utf8;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Strict JSON text for {@link Value}, opaque bytes and times. No error quotes its input. */
public final class JsonValues {

  /** A bulk wraps a record in its body, the operations array and one operation. */
  private static final int MAX_ENVELOPE_DEPTH = 3;

  private static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxTokenCount(Limits.MAX_TOKEN_COUNT).build())
          .build();

  private JsonValues() {}

  /**
   * Parses one UTF-8 JSON document. Numbers keep their exact text.
   *
   * @throws CurieException if it is malformed, has a duplicate member or exceeds a limit
   */
  public static Value parse(ByteBuffer json) {
    return parse(json, Limits.MAX_TOKEN_COUNT);
  }

  /** Like {@link #parse(ByteBuffer)}, with a lower limit on the tokens. */
  public static Value parse(ByteBuffer json, int maxTokenCount) {
    CharBuffer text = decodeUtf8("body", json);
    int offset = text.hasRemaining() && text.get(0) == BYTE_ORDER_MARK ? 1 : 0;
    try (JsonParser parser = FACTORY.createParser(text.array(), offset, text.limit() - offset)) {
      if (parser.nextToken() == null) {
        throw CurieException.invalidRequest("body is empty");
      }
      Value value = readValue(parser, 0, maxTokenCount);
      if (parser.nextToken() != null) {
        throw createSyntaxError("has a second JSON value", parser.currentTokenLocation());
      }
      return value;
    } catch (StreamConstraintsException e) {
      throw CurieException.tooLarge(
          "body has more than "
              + maxTokenCount
              + " JSON tokens, or a number or member name that is too long");
    } catch (JsonProcessingException e) {
      throw createSyntaxError("is not valid JSON", e.getLocation());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decodes strictly; Jackson alone accepts overlong sequences and guesses other encodings. */
  public static CharBuffer decodeUtf8(String parameter, ByteBuffer bytes) {
    try {
      return UTF_8.newDecoder().decode(bytes);
    } catch (CharacterCodingException e) {
      throw CurieException.invalidRequest(parameter + " is not valid UTF-8");
    }
  }

  private static Value readValue(JsonParser parser, int depth, int maxTokenCount)
      throws IOException {
    if (parser.currentTokenCount() > maxTokenCount) {
      throw CurieException.tooLarge("body has more than " + maxTokenCount + " JSON tokens");
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser, depth + 1, maxTokenCount);
      case START_ARRAY -> readArray(parser, depth + 1, maxTokenCount);
      case VALUE_STRING -> Value.of(parser.getText());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Value.NumberValue(parser.getText());
      case VALUE_TRUE -> Value.TRUE;
      case VALUE_FALSE -> Value.FALSE;
      case VALUE_NULL -> Value.NULL;
      default -> throw createSyntaxError("is not valid JSON", parser.currentTokenLocation());
    };
  }

  private static Value readObject(JsonParser parser, int depth, int maxTokenCount)
      throws IOException {
    Limits.checkNestingDepth(depth - MAX_ENVELOPE_DEPTH);
    Map<String, Value> members = new TreeMap<>(Utf8.CODE_POINT_ORDER);
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      parser.nextToken();
      if (members.put(name, readValue(parser, depth, maxTokenCount)) != null) {
        throw createSyntaxError("has a duplicate member", parser.currentTokenLocation());
      }
    }
    return new Value.ObjectValue(members);
  }

  private static Value readArray(JsonParser parser, int depth, int maxTokenCount)
      throws IOException {
    Limits.checkNestingDepth(depth - MAX_ENVELOPE_DEPTH);
    List<Value> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readValue(parser, depth, maxTokenCount));
    }
    return new Value.ArrayValue(elements);
  }

  private static CurieException createSyntaxError(String fault, JsonLocation location) {
    return CurieException.invalidRequest(
        "body %s at line %d, column %d"
            .formatted(fault, location.getLineNr(), location.getColumnNr()));
  }

  public static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return FACTORY.createGenerator(output);
  }

  public static void write(Value value, JsonGenerator json) throws IOException {
    switch (value) {
      case Value.NullValue _ -> json.writeNull();
      case Value.BooleanValue flag -> json.writeBoolean(flag.value());
      case Value.NumberValue number -> json.writeNumber(number.text());
      case Value.StringValue string -> json.writeString(string.value());
      case Value.ArrayValue array -> {
        json.writeStartArray();
        for (Value element : array.elements()) {
          write(element, json);
        }
        json.writeEndArray();
      }
      case Value.ObjectValue object -> {
        json.writeStartObject();
        for (Map.Entry<String, Value> member : object.members().entrySet()) {
          json.writeFieldName(member.getKey());
          write(member.getValue(), json);
        }
        json.writeEndObject();
      }
    }
  }

  /**
   * Consumes one value in {@link ValueCodec}'s encoding that the server wrote, and writes it
   * without decoding its strings. Members are sorted by name.
   */
  static void writeEncoded(ByteReader reader, JsonGenerator json) throws IOException {
    writeEncoded(reader.readByte(), reader, json);
  }

  private static void writeEncoded(int tag, ByteReader reader, JsonGenerator json)
      throws IOException {
    switch (tag) {
      case ValueCodec.NULL -> json.writeNull();
      case ValueCodec.FALSE, ValueCodec.TRUE -> json.writeBoolean(tag == ValueCodec.TRUE);
      case ValueCodec.NUMBER, ValueCodec.COUNTER -> json.writeNumber(reader.readString());
      case ValueCodec.STRING -> {
        int length = reader.readVarInt();
        json.writeUTF8String(reader.array(), reader.skip(length), length);
      }
      case ValueCodec.ARRAY, ValueCodec.SET -> {
        json.writeStartArray();
        for (int next = reader.readByte(); next != ValueCodec.END; next = reader.readByte()) {
          writeEncoded(next, reader, json);
        }
        json.writeEndArray();
      }
      case ValueCodec.OBJECT -> {
        json.writeStartObject();
        for (Map.Entry<String, ByteReader> member : ValueCodec.locateMembers(reader).entrySet()) {
          json.writeFieldName(member.getKey());
          writeEncoded(member.getValue(), json);
        }
        json.writeEndObject();
      }
      default -> throw MalformedDataException.unknownTag("value", tag);
    }
  }

  /** Returns the text of a context, version or cursor: base64url without padding. */
  public static String formatOpaque(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  /** Parses exactly the texts that {@link #formatOpaque} returns for non-empty bytes. */
  public static byte[] parseOpaque(String parameter, String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      bytes = new byte[0];
    }
    if (bytes.length == 0 || !formatOpaque(bytes).equals(text)) {
      throw CurieException.invalidRequest(parameter + " is not a value that the server returned");
    }
    return bytes;
  }

  /** Returns RFC 3339 in UTC with milliseconds, so that the texts sort like the times. */
  public static String formatTime(long epochMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }
}
