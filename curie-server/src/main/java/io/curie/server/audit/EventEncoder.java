package io.curie.server.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import io.curie.server.json.JsonValues;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Encodes events as JSON Lines, in one buffer that it reuses. Not thread-safe. */
final class EventEncoder {
  private static final int RETAINED_BYTES = 64 << 10;
  private static final int MILLIS_PER_SECOND = 1000;

  private final ByteBuf lines = Unpooled.buffer(RETAINED_BYTES);
  private final JsonGenerator json;

  /** The formatted time, of which most events change only the three digits before the zone. */
  private char[] time = {};

  private long timeSeconds = Long.MIN_VALUE;

  EventEncoder() {
    try {
      json = JsonValues.createGenerator(new ByteBufOutputStream(lines));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    json.setRootValueSeparator(null);
  }

  /**
   * Returns a buffer that is valid until the next call. Its lines start at index 0 of its array.
   */
  ByteBuf encodeLines(List<AuditEvent> events) {
    lines.clear();
    if (lines.capacity() > RETAINED_BYTES) {
      lines.capacity(RETAINED_BYTES);
    }
    try {
      for (int index = 0; index < events.size(); index++) {
        AuditEvent event = events.get(index);
        event.writeTo(json, formatTime(event.timeMillis()));
      }
      json.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lines;
  }

  private char[] formatTime(long timeMillis) {
    long seconds = Math.floorDiv(timeMillis, MILLIS_PER_SECOND);
    if (seconds != timeSeconds) {
      timeSeconds = seconds;
      time = JsonValues.formatTime(timeMillis).toCharArray();
    }
    int millis = Math.floorMod(timeMillis, MILLIS_PER_SECOND);
    for (int index = time.length - 2; index >= time.length - 4; index--) {
      time[index] = Character.forDigit(millis % 10, 10);
      millis /= 10;
    }
    return time;
  }
}
