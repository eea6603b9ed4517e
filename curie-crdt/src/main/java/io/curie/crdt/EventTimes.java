package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link Mutation.Timed}. Logs are replayed through them, so they must never change.
 */
final class EventTimes {
  private EventTimes() {}

  /**
   * Returns {@code wallStamp} with the event time of {@code mutation}.
   *
   * @throws CurieException if that time is in the future, or if a write without a context would
   *     replace or change a later event's value
   */
  static Stamp createStamp(
      CrdtRecord record, Mutation.Timed mutation, boolean followsRead, Stamp wallStamp) {
    long timeMillis = mutation.eventTimeMillis();
    if (timeMillis > wallStamp.timestampMillis() + Mutation.Timed.MAX_LEAD.toMillis()) {
      throw CurieException.invalidRequest(
          "event_time is more than %d minutes in the future; check its time zone"
              .formatted(Mutation.Timed.MAX_LEAD.toMinutes()));
    }
    boolean isVersion4 = mutation.edit().rules().isBeforeVersion5();
    long flags = Stamp.EVENT_TIME_BIT | (isVersion4 ? 0 : Stamp.ORDERS_TYPES_BIT);
    var stamp = new Stamp(wallStamp.dot(), timeMillis | flags);
    if (!followsRead) {
      EntryReader reader = record.openReader();
      for (FieldEdit edit : mutation.edit().edits()) {
        List<Entry> entries =
            isVersion4
                ? listVersion4Entries(reader, edit)
                : listAffectedEntries(record, reader, edit);
        if (RestoredAmount.omitCancelledTimes(entries).stream()
                .anyMatch(entry -> !entry.isFloor() && entry.stamp().hasLaterEventThan(stamp))
            || (!mutation.edit().rules().isBeforeVersion6()
                && hasLaterIncrement(entries, timeMillis))) {
          throw createLateError();
        }
      }
    }
    return stamp;
  }

  /** Returns the latest of the {@code entries} that have a later event than {@code stamp}. */
  static @Nullable Entry findLatest(List<Entry> entries, Stamp stamp) {
    Entry latest = null;
    for (Entry entry : entries) {
      if (entry.stamp().hasLaterEventThan(stamp)
          && (latest == null || entry.stamp().compareTo(latest.stamp()) > 0)) {
        latest = entry;
      }
    }
    return latest;
  }

  /** A run of messages has the stamp of its last increment, which need not be its latest. */
  private static boolean hasLaterIncrement(List<Entry> entries, long timeMillis) {
    List<Entry> counters =
        entries.stream().filter(entry -> entry.getKind() == EntryKey.COUNTER).sorted().toList();
    return counters.stream()
        .filter(entry -> IncrementTimes.hasTimes(entry) && entry.stamp().hasEventTime())
        .flatMap(
            total ->
                Subtraction.listRemainingSegments(
                    total, Entries.selectPrefix(counters, Slot.getKey(total)))
                    .stream())
        .anyMatch(segment -> segment.lastMillis() > timeMillis);
  }

  /**
   * Returns the edits of {@code mutation} without the elements that a later message has removed.
   *
   * @throws CurieException if nothing remains, or if a whole value has such an element
   */
  static Mutation.Edit omitSupersededAdds(CrdtRecord record, Mutation.Timed mutation) {
    Mutation.Edit update = mutation.edit();
    if (!record.hasOrphanFloors() || update.rules().isBeforeVersion5()) {
      return update;
    }
    long timeMillis = mutation.eventTimeMillis();
    List<FieldEdit> edits = new ArrayList<>();
    for (FieldEdit edit : update.edits()) {
      byte[] path = EntryKey.encodePath(edit.path());
      if (edit instanceof FieldEdit.EditElements elements) {
        List<Value> added = new ArrayList<>(elements.added());
        added.removeIf(ElementTombstones.matchRemoved(record, path, timeMillis));
        if (!added.isEmpty() || !elements.removed().isEmpty() || elements.added().isEmpty()) {
          edits.add(new FieldEdit.EditElements(edit.path(), added, elements.removed()));
        }
        continue;
      }
      if (edit instanceof FieldEdit.SetValue set) {
        checkHasNoRemovedElement(record, path, set.value(), timeMillis);
      } else if (edit instanceof FieldEdit.FormInput input) {
        checkHasNoRemovedElement(record, path, input.value().value(), timeMillis);
      }
      edits.add(edit);
    }
    if (edits.isEmpty() && !update.edits().isEmpty()) {
      throw createLateError();
    }
    return new Mutation.Edit(
        edits, update.keep(), update.require(), update.protection(), update.rules());
  }

  private static void checkHasNoRemovedElement(
      CrdtRecord record, byte[] path, Value value, long timeMillis) {
    if (value instanceof Value.ObjectValue object) {
      object
          .members()
          .forEach(
              (name, member) ->
                  checkHasNoRemovedElement(
                      record, EntryKey.appendName(path, name), member, timeMillis));
    } else if (ValueAssigner.canHold(EntryKey.ELEMENT, value)
        && value.asList().stream()
            .anyMatch(ElementTombstones.matchRemoved(record, path, timeMillis))) {
      throw createLateError();
    }
  }

  private static CurieException createLateError() {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED, "a field of the update has a value with a later event_time");
  }

  /**
   * Returns the entries that {@code edit} would remove, or whose writes would have removed its
   * effect if they had followed it. So a later object also supersedes the members that it lacks.
   */
  private static List<Entry> listAffectedEntries(
      CrdtRecord record, EntryReader reader, FieldEdit edit) {
    byte[] path = EntryKey.encodePath(edit.path());
    List<Entry> entries = new ArrayList<>();
    for (byte[] ancestor : listAncestors(path)) {
      addOtherKinds(reader, ancestor, EntryKey.CHILD, entries);
      addDiscardedBlanks(record, EntryKey.appendKind(ancestor, EntryKey.REGISTER), entries);
    }
    addDiscardedBlanks(record, path, entries);
    switch (edit) {
      case FieldEdit.EditElements elements -> {
        addOtherKinds(reader, path, EntryKey.ELEMENT, entries);
        byte[] prefix = EntryKey.appendKind(path, EntryKey.ELEMENT);
        for (Value element : elements.removed()) {
          entries.addAll(reader.list(EntryKey.concatenate(prefix, TermCodec.encode(element))));
        }
      }
      case FieldEdit.Increment _, FieldEdit.IdempotentIncrement _ -> {
        addOtherKinds(reader, path, EntryKey.COUNTER, entries);
        entries.addAll(
            Entries.filter(
                reader.list(Counters.createAssignmentPrefix(path)),
                entry -> !Counters.isBase(entry)));
      }
      default -> entries.addAll(reader.list(path));
    }
    return entries;
  }

  private static void addDiscardedBlanks(CrdtRecord record, byte[] prefix, List<Entry> entries) {
    entries.addAll(
        Entries.filter(record.getSuppressedEntries().list(prefix), TimedBlanks::isTimedBlank));
  }

  private static void addOtherKinds(
      EntryReader reader, byte[] path, int excludedKind, List<Entry> entries) {
    for (int kind = EntryKey.MARKER; kind <= EntryKey.REGISTER; kind++) {
      if (kind != excludedKind) {
        entries.addAll(reader.list(EntryKey.appendKind(path, kind)));
      }
    }
  }

  private static List<Entry> listVersion4Entries(EntryReader reader, FieldEdit edit) {
    if (!Mutation.isAssignment(edit) && !(edit instanceof FieldEdit.Unset)) {
      return List.of();
    }
    byte[] path = EntryKey.encodePath(edit.path());
    List<Entry> entries = new ArrayList<>(reader.list(path));
    for (byte[] ancestor : listAncestors(path)) {
      entries.addAll(reader.list(EntryKey.appendKind(ancestor, EntryKey.MARKER)));
    }
    return entries;
  }

  private static List<byte[]> listAncestors(byte[] path) {
    List<byte[]> ancestors = new ArrayList<>();
    for (int length = EntryKey.skipName(path, 0);
        length < path.length;
        length = EntryKey.skipName(path, length)) {
      ancestors.add(Arrays.copyOf(path, length));
    }
    return ancestors;
  }
}
