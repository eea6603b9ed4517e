package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rules of a {@link Mutation.Timed}. Logs are replayed through them, so they must never change.
 */
final class EventTimes {
  /** A value from the future would hide and refuse all others until then. */
  private static final Duration MAX_LEAD = Duration.ofMinutes(30);

  private EventTimes() {}

  /**
   * Returns {@code wallStamp} with the event time of {@code mutation}.
   *
   * @throws CurieException if that time is in the future, or if a write without a context would
   *     replace a later event's value
   */
  static Stamp createStamp(
      CrdtRecord record, Mutation.Timed mutation, boolean followsRead, Stamp wallStamp) {
    long timeMillis = mutation.eventTimeMillis();
    if (timeMillis > wallStamp.timestampMillis() + MAX_LEAD.toMillis()) {
      throw CurieException.invalidRequest(
          "event_time is more than %d minutes in the future; check its time zone"
              .formatted(MAX_LEAD.toMinutes()));
    }
    for (FieldEdit edit : mutation.edit().edits()) {
      if (!followsRead
          && (Mutation.isAssignment(edit) || edit instanceof FieldEdit.Unset)
          && hasLaterEvent(record.openReader(), EntryKey.encodePath(edit.path()), timeMillis)) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "a field of the update has a value with a later event_time");
      }
    }
    return new Stamp(wallStamp.dot(), timeMillis | Stamp.EVENT_TIME_BIT);
  }

  /** A later object also supersedes the members that it lacks. */
  private static boolean hasLaterEvent(EntryReader reader, byte[] path, long timeMillis) {
    List<Entry> entries = new ArrayList<>(reader.list(path));
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      entries.addAll(
          reader.list(EntryKey.appendKind(Arrays.copyOf(path, length), EntryKey.MARKER)));
    }
    return entries.stream()
        .anyMatch(
            entry ->
                !entry.isFloor()
                    && entry.stamp().hasEventTime()
                    && entry.stamp().getTimeMillis() > timeMillis);
  }
}
