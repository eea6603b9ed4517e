package io.curie.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.curie.server.json.JsonValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a batch of events as JSON Lines in one zstd frame. Most events share all but their keys
 * with others, so it formats each distinct time and {@link Subject} once.
 */
final class AuditEncoder {
  private static final int ZSTD_LEVEL = 1;
  private static final SerializedString LINE_END = new SerializedString("}\n");

  /** The members between an event's time and its keys. */
  private record Subject(
      String credential,
      String client,
      String operation,
      @Nullable String table,
      @Nullable String target,
      String result) {}

  private final JsonGenerator json;
  private final Map<Subject, SerializedString> subjectTexts = new HashMap<>();
  private long timeMillis;
  private SerializedString lineStart = formatLineStart(0);

  private AuditEncoder(JsonGenerator json) {
    this.json = json;
  }

  static ByteBuffer encodeFrame(List<AuditEvent> events) throws IOException {
    var frame = new ByteArrayOutputStream();
    try (JsonGenerator json =
        JsonValues.createGenerator(
            new ZstdOutputStreamNoFinalizer(frame, RecyclingBufferPool.INSTANCE, ZSTD_LEVEL))) {
      var encoder = new AuditEncoder(json.setRootValueSeparator(null));
      for (AuditEvent event : events) {
        encoder.writeLine(event);
      }
    }
    return ByteBuffer.wrap(frame.toByteArray());
  }

  private void writeLine(AuditEvent event) throws IOException {
    if (event.timeMillis() != timeMillis) {
      timeMillis = event.timeMillis();
      lineStart = formatLineStart(timeMillis);
    }
    json.writeRaw(lineStart);
    json.writeRaw(getSubjectText(event));
    json.writeStartArray();
    for (String key : event.keys()) {
      json.writeString(key);
    }
    json.writeEndArray();
    if (event.omittedKeyCount() > 0) {
      json.writeRaw(",\"omitted_key_count\":" + event.omittedKeyCount());
    }
    json.writeRaw(LINE_END);
  }

  private SerializedString getSubjectText(AuditEvent event) throws IOException {
    var subject =
        new Subject(
            event.credential(),
            event.client(),
            event.operation(),
            event.table(),
            event.target(),
            event.result());
    SerializedString text = subjectTexts.get(subject);
    if (text == null) {
      text = formatSubject(subject);
      subjectTexts.put(subject, text);
    }
    return text;
  }

  private static SerializedString formatLineStart(long timeMillis) {
    return new SerializedString("{\"time\":\"" + JsonValues.formatTime(timeMillis) + "\",");
  }

  /** Returns the members of {@code subject}, followed by the name of the keys. */
  private static SerializedString formatSubject(Subject subject) throws IOException {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonValues.createGenerator(output)) {
      json.writeStartObject();
      json.writeStringField("credential", subject.credential());
      json.writeStringField("client", subject.client());
      json.writeStringField("operation", subject.operation());
      if (subject.table() != null) {
        json.writeStringField("table", subject.table());
      }
      if (subject.target() != null) {
        json.writeStringField("target", subject.target());
      }
      json.writeStringField("result", subject.result());
      json.writeEndObject();
    }
    String object = output.toString(UTF_8);
    return new SerializedString(object.substring(1, object.length() - 1) + ",\"keys\":");
  }
}
