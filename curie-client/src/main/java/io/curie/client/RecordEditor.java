package io.curie.client;

import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Edits a record that was read. It sends only the edited fields, with the read's context, so a
 * concurrent edit of another field is untouched and one of the same field stays as a conflict.
 * Paths are dotted names and values are converted by {@link Value#from}. Not thread-safe.
 */
public final class RecordEditor {
  private final Table table;
  private final CurieRecord original;
  private final Update.Builder builder = Update.builder();
  private final NavigableSet<FieldPath> editedPaths = new TreeSet<>();

  RecordEditor(Table table, CurieRecord original) {
    this.table = table;
    this.original = original;
    builder.context(original.getContext());
  }

  /**
   * Writes the field, even if the read saw {@code value} there, so a concurrent edit of it becomes
   * a conflict. Save the inputs of a form with {@link #setAll}.
   */
  public RecordEditor set(String path, @Nullable Object value) {
    markEdited(path);
    builder.set(path, value);
    return this;
  }

  /**
   * Saves the inputs of a form. Only what differs from the read is written: the changed members of
   * an object, the added and removed elements of a set, a counter's increment. Fields keep their
   * types, and an unchanged field keeps its conflicts.
   */
  public RecordEditor setAll(Map<String, ?> valuesByPath) {
    Map<String, ?> changed = new HashMap<>(valuesByPath);
    changed
        .entrySet()
        .removeIf(
            input ->
                original.getField(input.getKey()).equals(Optional.of(Value.from(input.getValue())))
                    && !isEdited(FieldPath.parse(input.getKey())));
    changed.keySet().forEach(this::markEdited);
    builder.form(changed);
    return this;
  }

  /**
   * Resolves the conflict in a field by discarding the values other than {@code kept} that the read
   * listed. The save fails with {@code precondition_failed} if no value would remain.
   *
   * @throws IllegalArgumentException unless the read listed {@code kept} for {@code path}
   */
  public RecordEditor resolve(FieldPath path, RecordBody.Candidate kept) {
    List<RecordBody.Candidate> others =
        new ArrayList<>(original.getConflicts().getOrDefault(path, List.of()));
    if (!others.remove(kept)) {
      throw new IllegalArgumentException("kept is not a conflicting value of the field at path");
    }
    editedPaths.add(path);
    builder.discard(path, others.stream().map(RecordBody.Candidate::id).toList());
    return this;
  }

  public RecordEditor resolve(String path, RecordBody.Candidate kept) {
    return resolve(FieldPath.parse(path), kept);
  }

  public RecordEditor unset(String path) {
    markEdited(path);
    builder.unset(path);
    return this;
  }

  public RecordEditor add(String path, Object... elements) {
    markEdited(path);
    builder.add(path, elements);
    return this;
  }

  public RecordEditor remove(String path, Object... elements) {
    markEdited(path);
    builder.remove(path, elements);
    return this;
  }

  public RecordEditor increment(String path, long amount) {
    markEdited(path);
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

  Request.RecordWrite toOperation() {
    return new Request.UpdateRecord(table.getName(), original.getKey(), builder.build(), null);
  }

  private void markEdited(String path) {
    editedPaths.add(FieldPath.parse(path));
  }

  /** Omitting a value that overlaps an earlier edit would save that edit instead of failing. */
  private boolean isEdited(FieldPath path) {
    FieldPath previous = editedPaths.floor(path);
    FieldPath next = editedPaths.ceiling(path);
    return (previous != null && path.startsWith(previous))
        || (next != null && next.startsWith(path));
  }
}
