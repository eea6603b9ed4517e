package io.curie.server.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Bounds the text that each credential adds to the log through forbidden requests and reads of long
 * keys that return nothing, which would otherwise displace older events.
 */
final class KeyQuota {
  /** Each event may have this many characters of keys, whatever its credential has used. */
  static final int FREE_CHAR_COUNT = 64;

  private static final int PERIOD_CHAR_COUNT = 256 << 10;
  private static final long PERIOD_MILLIS = Duration.ofHours(1).toMillis();

  private final Map<String, Integer> usedCharCounts = new HashMap<>();
  private long period;

  /** Returns {@code event} without the keys that exceed the quota. */
  AuditEvent limitKeys(AuditEvent event, IntPredicate isUnreadIndex) {
    List<String> keys = event.keys();
    boolean isForbidden = event.isForbidden();
    for (int index = 0; index < keys.size(); index++) {
      if (isForbidden || keys.get(index).length() > FREE_CHAR_COUNT) {
        return chargeKeys(
            event,
            keyIndex ->
                isForbidden
                    || (keys.get(keyIndex).length() > FREE_CHAR_COUNT
                        && isUnreadIndex.test(keyIndex)));
      }
    }
    return event;
  }

  private AuditEvent chargeKeys(AuditEvent event, IntPredicate isCharged) {
    if (event.timeMillis() / PERIOD_MILLIS != period) {
      period = event.timeMillis() / PERIOD_MILLIS;
      usedCharCounts.clear();
    }
    int maxCharCount =
        FREE_CHAR_COUNT + PERIOD_CHAR_COUNT - usedCharCounts.getOrDefault(event.credential(), 0);
    int charCount = 0;
    List<String> keptKeys = new ArrayList<>();
    for (int index = 0; index < event.keys().size(); index++) {
      String key = event.keys().get(index);
      int charge = isCharged.test(index) ? key.length() : 0;
      if (charCount + charge <= maxCharCount) {
        charCount += charge;
        keptKeys.add(key);
      }
    }
    usedCharCounts.merge(
        event.credential(), Math.max(0, charCount - FREE_CHAR_COUNT), Integer::sum);
    return event.retainKeys(keptKeys);
  }
}
