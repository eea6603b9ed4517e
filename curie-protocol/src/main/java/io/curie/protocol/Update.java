package io.curie.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to one record.
 *
 * @param edits sorted by path; no path equals or is nested in another
 * @param keep whether to confirm a record that survived a concurrent delete
 * @param context from an earlier read of the record; limits the update to replacing what it saw
 */
public record Update(
    List<FieldEdit> edits, boolean keep, byte @Nullable [] context, Requirement require) {
  private static final Comparator<FieldEdit> PATH_ORDER = Comparator.comparing(FieldEdit::path);
  private static final Requirement[] REQUIREMENTS = Requirement.values();

  // Explicit, because a compact constructor loses @Nullable on arrays in the class file.
  public Update(
      List<FieldEdit> edits, boolean keep, byte @Nullable [] context, Requirement require) {
    checkEntryCount(edits);
    FieldEdit[] sorted = edits.toArray(new FieldEdit[0]);
    Arrays.sort(sorted, PATH_ORDER);
    for (int index = 1; index < sorted.length; index++) {
      if (sorted[index].path().startsWith(sorted[index - 1].path())) {
        throw CurieException.invalidRequest(
            "update has two operations on the same path, or on a path and its descendant");
      }
    }
    this.edits = List.of(sorted);
    if (require == Requirement.UNCHANGED && context == null) {
      throw CurieException.invalidRequest("require=unchanged needs a context");
    }
    this.keep = keep;
    this.context = context;
    this.require = require;
  }

  private static void checkEntryCount(List<FieldEdit> edits) {
    long entryCount = 0;
    for (FieldEdit edit : edits) {
      if (edit instanceof FieldEdit.EditElements elements) {
        entryCount += elements.added().size() + elements.removed().size();
      } else {
        entryCount += edit instanceof FieldEdit.SetValue set ? countEntries(set.value()) : 1;
      }
    }
    if (entryCount > Limits.MAX_UPDATE_ENTRY_COUNT) {
      throw CurieException.tooLarge(
          "update has "
              + entryCount
              + " fields and set elements; the limit is "
              + Limits.MAX_UPDATE_ENTRY_COUNT);
    }
  }

  private static long countEntries(Value value) {
    long entryCount = 1;
    if (value instanceof Value.ObjectValue object) {
      for (Value member : object.members().values()) {
        entryCount += countEntries(member);
      }
    }
    return entryCount;
  }

  public static Builder builder() {
    return new Builder();
  }

  public void encode(ByteWriter writer) {
    writer.writeList(edits, FieldEdit::encode).writeBoolean(keep);
    Codecs.writeNullableBytes(context, writer);
    Codecs.writeEnum(require, writer);
  }

  public static Update decode(ByteReader reader) {
    return new Update(
        reader.readList(FieldEdit::decode),
        reader.readBoolean(),
        Codecs.readNullableBytes(reader),
        Codecs.readEnum(REQUIREMENTS, reader));
  }

  /**
   * Collects edits. A {@code String} path is a dotted name for {@link FieldPath#parse}, and an
   * {@code Object} value is converted by {@link Value#from}.
   */
  public static final class Builder {
    private final List<FieldEdit> edits = new ArrayList<>();
    private final Map<FieldPath, Elements> elementsByPath = new HashMap<>();
    private boolean keep;
    private byte @Nullable [] context;
    private Requirement require = Requirement.NONE;

    private record Elements(List<Value> added, List<Value> removed) {}

    private Builder() {}

    public Builder set(String path, @Nullable Object value) {
      return set(FieldPath.parse(path), Value.from(value));
    }

    public Builder set(FieldPath path, Value value) {
      edits.add(new FieldEdit.SetValue(path, value));
      return this;
    }

    public Builder unset(String path) {
      return unset(FieldPath.parse(path));
    }

    public Builder unset(FieldPath path) {
      edits.add(new FieldEdit.Unset(path));
      return this;
    }

    public Builder add(String path, Object... elements) {
      return add(FieldPath.parse(path), Value.from(Arrays.asList(elements)).asList());
    }

    public Builder add(FieldPath path, List<? extends Value> elements) {
      getElements(path).added().addAll(elements);
      return this;
    }

    public Builder remove(String path, Object... elements) {
      return remove(FieldPath.parse(path), Value.from(Arrays.asList(elements)).asList());
    }

    public Builder remove(FieldPath path, List<? extends Value> elements) {
      getElements(path).removed().addAll(elements);
      return this;
    }

    public Builder increment(String path, long amount) {
      return increment(FieldPath.parse(path), amount);
    }

    public Builder increment(FieldPath path, long amount) {
      edits.add(new FieldEdit.Increment(path, amount));
      return this;
    }

    public Builder keep(boolean keep) {
      this.keep = keep;
      return this;
    }

    public Builder context(byte @Nullable [] context) {
      this.context = context;
      return this;
    }

    public Builder require(Requirement require) {
      this.require = require;
      return this;
    }

    public Update build() {
      List<FieldEdit> allEdits = new ArrayList<>(edits);
      elementsByPath.forEach(
          (path, elements) ->
              allEdits.add(new FieldEdit.EditElements(path, elements.added(), elements.removed())));
      return new Update(allEdits, keep, context, require);
    }

    private Elements getElements(FieldPath path) {
      return elementsByPath.computeIfAbsent(
          path, unused -> new Elements(new ArrayList<>(), new ArrayList<>()));
    }
  }
}
