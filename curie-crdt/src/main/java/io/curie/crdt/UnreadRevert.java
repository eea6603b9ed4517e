package io.curie.crdt;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.Value;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the writes that a revert after their read would defeat. A revert restores values under
 * new dots, which an older context cannot remove. Only a record with an {@link Existence#REVERT}
 * entry is affected, and no log before format version 5 creates one.
 */
record UnreadRevert(EntryReader reader, VersionVector readDots, RevertDots revertDots) {
  /** Returns null unless a revert has added entries to {@code record} since {@code context}. */
  static @Nullable UnreadRevert find(CrdtRecord record, @Nullable ReadContext context) {
    if (context == null || context.getFrontier().covers(record.getFrontier())) {
      return null;
    }
    EntryReader reader = record.openReader();
    VersionVector readDots = context.getFrontier();
    return RevertDots.listEntries(reader).stream()
            .allMatch(revert -> revert.getDot().isCoveredBy(readDots))
        ? null
        : new UnreadRevert(reader, readDots, new RevertDots(reader));
  }

  static CurieException createError() {
    return new CurieException(
        ErrorCode.PRECONDITION_FAILED,
        "a revert has changed values that this write would replace or remove; read the record again");
  }

  /** Increments and adds merge with any value, and a register's new value gives a conflict. */
  void checkEdit(FieldEdit edit, ValueAssigner assigner, DeltaBuilder delta) {
    byte[] path = EntryKey.encodePath(edit.path());
    boolean isDefeated =
        switch (edit) {
          case FieldEdit.Increment _, FieldEdit.IdempotentIncrement _, FieldEdit.DisplayType _ ->
              false;
          case FieldEdit.Unset _, FieldEdit.Discard _ -> hasUnreadEntry(path, _ -> true);
          case FieldEdit.SetValue set -> hasUnreplacedEntry(path, set.value());
          case FieldEdit.Put put ->
              !put.isConcurrent() && hasUnreplacedEntry(path, put.value().value());
          case FieldEdit.FormInput input ->
              changesUnreadEntry(path, input.value().value(), assigner);
          case FieldEdit.EditElements elements ->
              hasUnreadElement(delta.createElements(path, elements.removed()));
        };
    if (isDefeated) {
      throw createError();
    }
  }

  /** A form edits an object member by member, and removes the displayed members that it omits. */
  private boolean changesUnreadEntry(byte[] path, Value input, ValueAssigner assigner) {
    if (!hasUnreadEntry(path, _ -> true) || assigner.ignoresInput(path, input)) {
      return false;
    }
    if (!(input instanceof Value.ObjectValue object)
        || !assigner.wasUnambiguousMap(path)
        || hasUnreadEntry(path, entry -> entry.getKindAt(path.length) != EntryKey.CHILD)) {
      return true;
    }
    return assigner.listOmittedMembers(path, object.members()).stream()
            .anyMatch(member -> hasUnreadEntry(member, _ -> true))
        || object.members().entrySet().stream()
            .anyMatch(
                member ->
                    changesUnreadEntry(
                        EntryKey.appendName(path, member.getKey()), member.getValue(), assigner));
  }

  private boolean hasUnreplacedEntry(byte[] path, Value value) {
    return hasUnreadEntry(
        path,
        entry ->
            value instanceof Value.ObjectValue
                || entry.getKindAt(path.length) != EntryKey.REGISTER);
  }

  private boolean hasUnreadElement(List<Entry> elements) {
    return elements.stream()
        .anyMatch(element -> hasUnreadEntry(element.copyPrefix(element.keyLength()), _ -> true));
  }

  private boolean hasUnreadEntry(byte[] prefix, Predicate<Entry> isSelected) {
    Entry first =
        reader.scan(
            prefix,
            entry ->
                entry.startsWith(prefix)
                    && (entry.isFloor()
                        || entry.getDot().isCoveredBy(readDots)
                        || revertDots.findRevert(entry) == null
                        || !isSelected.test(entry)));
    return first != null && first.startsWith(prefix);
  }
}
