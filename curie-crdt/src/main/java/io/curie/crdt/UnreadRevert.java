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
record UnreadRevert(EntryReader reader, VersionVector readDots) {
  /** Returns null unless a revert has added entries to {@code record} since {@code context}. */
  static @Nullable UnreadRevert find(CrdtRecord record, @Nullable ReadContext context) {
    if (context == null || context.getFrontier().covers(record.getFrontier())) {
      return null;
    }
    var revert = new UnreadRevert(record.openReader(), context.getFrontier());
    return revert.hasUnreadEntry(EntryKey.EXISTENCE_KEY, Existence::isRevert) ? revert : null;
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
          case FieldEdit.Increment _, FieldEdit.IdempotentIncrement _ -> false;
          case FieldEdit.Unset _, FieldEdit.Discard _ -> hasUnreadEntry(path, _ -> true);
          case FieldEdit.SetValue set -> hasUnreplacedEntry(path, set.value());
          case FieldEdit.Put put ->
              !put.isConcurrent() && hasUnreplacedEntry(path, put.value().value());
          case FieldEdit.FormInput input ->
              hasUnreadEntry(path, _ -> true) && !assigner.isUnchanged(path, input.value().value());
          case FieldEdit.EditElements elements ->
              hasUnreadElement(delta.createElements(path, elements.removed()));
        };
    if (isDefeated) {
      throw createError();
    }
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
                        || !isSelected.test(entry)));
    return first != null && first.startsWith(prefix);
  }
}
