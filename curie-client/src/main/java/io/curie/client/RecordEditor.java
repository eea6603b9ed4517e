package io.curie.client;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Edits a record that was read. It sends only the fields that changed, with the read's context, so
 * a concurrent edit of another field is untouched and one of the same field stays as a conflict.
 * Paths are dotted names and values are converted by {@link Value#from}. Not thread-safe.
 */
public final class RecordEditor {
  private final Table table;
  private final CurieRecord original;
  private final Update.Builder builder = Update.builder();

  RecordEditor(Table table, CurieRecord original) {
    this.table = table;
    this.original = original;
    builder.context(original.getContext());
  }

  /** Sets the field, unless the read saw exactly {@code value} there and no conflict to resolve. */
  public RecordEditor set(String path, @Nullable Object value) {
    FieldPath fieldPath = FieldPath.parse(path);
    Value newValue = Value.from(value);
    if (!newValue.equals(original.getFields().get(fieldPath)) || hasConflict(fieldPath)) {
      builder.set(fieldPath, newValue);
    }
    return this;
  }

  /** Calls {@link #set} for each entry, such as all inputs of a form. */
  public RecordEditor setAll(Map<String, ?> valuesByPath) {
    valuesByPath.forEach(this::set);
    return this;
  }

  public RecordEditor unset(String path) {
    builder.unset(path);
    return this;
  }

  public RecordEditor add(String path, Object... elements) {
    builder.add(path, elements);
    return this;
  }

  public RecordEditor remove(String path, Object... elements) {
    builder.remove(path, elements);
    return this;
  }

  public RecordEditor increment(String path, long amount) {
    builder.increment(path, amount);
    return this;
  }

  /** Confirms a record that survived a concurrent delete. */
  public RecordEditor keep() {
    builder.keep(true);
    return this;
  }

  /**
   * Makes the save fail with {@code precondition_failed} if the site changed the record meanwhile.
   */
  public RecordEditor requireUnchanged() {
    builder.require(Requirement.UNCHANGED);
    return this;
  }

  /**
   * Writes the edits and returns the version. With nothing to write, that is the read's version.
   */
  public byte[] save() {
    return table.getClient().await(this::saveAsync);
  }

  public CompletableFuture<byte[]> saveAsync() {
    Update update = builder.build();
    if (update.edits().isEmpty() && !update.keep() && update.require() == Requirement.NONE) {
      return CompletableFuture.completedFuture(original.getVersion());
    }
    return table.updateAsync(original.getKey(), update);
  }

  private boolean hasConflict(FieldPath path) {
    return original.getConflicts().keySet().stream()
        .anyMatch(conflict -> conflict.startsWith(path) || path.startsWith(conflict));
  }
}
