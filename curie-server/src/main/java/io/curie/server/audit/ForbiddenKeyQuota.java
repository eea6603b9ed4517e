package io.curie.server.audit;

import io.curie.protocol.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the text that each credential adds to the log through forbidden requests, which would
 * otherwise displace older events.
 */
final class ForbiddenKeyQuota {
  /** Each event may have this many characters of keys, whatever its credential has used. */
  private static final int FREE_CHAR_COUNT = 64;

  private static final int PERIOD_CHAR_COUNT = 256 << 10;
  private static final long PERIOD_MILLIS = Duration.ofHours(1).toMillis();

  private final Map<String, Integer> usedCharCounts = new HashMap<>();
  private long period;

  /** Returns {@code event} without the keys that exceed the quota. */
  AuditEvent limitKeys(AuditEvent event) {
    if (!event.result().equals(ErrorCode.FORBIDDEN.getWireName())) {
      return event;
    }
    if (event.timeMillis() / PERIOD_MILLIS != period) {
      period = event.timeMillis() / PERIOD_MILLIS;
      usedCharCounts.clear();
    }
    int maxCharCount =
        FREE_CHAR_COUNT + PERIOD_CHAR_COUNT - usedCharCounts.getOrDefault(event.credential(), 0);
    int charCount = 0;
    int keyCount = 0;
    for (String key : event.keys()) {
      if (charCount + key.length() > maxCharCount) {
        break;
      }
      charCount += key.length();
      keyCount++;
    }
    usedCharCounts.merge(
        event.credential(), Math.max(0, charCount - FREE_CHAR_COUNT), Integer::sum);
    return event.truncateKeys(keyCount);
  }
}
