package io.curie.protocol;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to one record.
 *
 * @param edits sorted by path; no path equals or is nested in another, except that concurrent
 *     {@link FieldEdit.Put}s may refill a field that a preceding edit unsets
 * @param keep whether to confirm a record that survived a concurrent delete
 * @param context from an earlier read of the record; limits the update to replacing what it saw
 * @param overwrite whether an update without a context may replace existing values
 * @param isRestore whether the record may grow past its size limit, as the original of a copy did
 *     by a merge; this needs role admin
 * @param eventTime unless null, when its source made this change. It replaces the wall time in
 *     choosing the displayed value, and has whole milliseconds.
 */
public record Update(
    List<FieldEdit> edits,
    boolean keep,
    byte @Nullable [] context,
    Requirement require,
    boolean overwrite,
    boolean isRestore,
    @Nullable Instant eventTime) {
  private static final int KEEP_FLAG = 1;
  private static final int OVERWRITE_FLAG = 2;
  private static final int RESTORE_FLAG = 4;
  private static final int EVENT_TIME_FLAG = 8;
  private static final Instant MAX_EVENT_TIME = Instant.parse("3000-01-01T00:00:00Z");

  /**
   * Is added to the requirement of an update with a flag other than {@link #KEEP_FLAG}. Version
   * 0.1.0 then refuses the update, instead of reading that flag as {@code keep}.
   */
  static final int NEWER_FLAGS_BIT = 0x40;

  private static final Comparator<FieldEdit> PATH_ORDER = Comparator.comparing(FieldEdit::path);
  private static final List<Requirement> REQUIREMENTS = List.of(Requirement.values());

  // Explicit, because a compact constructor loses @Nullable on arrays in the class file.
  public Update(
      List<FieldEdit> edits,
      boolean keep,
      byte @Nullable [] context,
      Requirement require,
      boolean overwrite,
      boolean isRestore,
      @Nullable Instant eventTime) {
    checkEntryCount(edits);
    if (eventTime != null
        && (eventTime.isBefore(Instant.EPOCH) || !eventTime.isBefore(MAX_EVENT_TIME))) {
      throw CurieException.invalidRequest("event_time must be in the years 1970 to 2999");
    }
    this.eventTime = eventTime == null ? null : Instant.ofEpochMilli(eventTime.toEpochMilli());
    this.edits = sortEdits(edits);
    checkContext(context, require, overwrite);
    if (context == null) {
      for (FieldEdit edit : edits) {
        if (edit instanceof FieldEdit.Discard) {
          throw CurieException.invalidRequest("discard needs a context");
        }
      }
    }
    this.keep = keep;
    this.context = context;
    this.require = require;
    this.overwrite = overwrite;
    this.isRestore = isRestore;
  }

  public Update(
      List<FieldEdit> edits,
      boolean keep,
      byte @Nullable [] context,
      Requirement require,
      boolean overwrite,
      boolean isRestore) {
    this(edits, keep, context, require, overwrite, isRestore, null);
  }

  /** Creates an update that does not ask to overwrite. */
  public Update(
      List<FieldEdit> edits, boolean keep, byte @Nullable [] context, Requirement require) {
    this(edits, keep, context, require, false, false);
  }

  /** Returns whether {@code write} has an update with {@link #isRestore}. */
  public static boolean isRestoreWrite(Request.RecordWrite write) {
    return write instanceof Request.UpdateRecord request && request.update().isRestore();
  }

  public Update asRestore() {
    return new Update(edits, keep, context, require, overwrite, true, eventTime);
  }

  /**
   * Returns {@code edits} in the order of their paths.
   *
   * @throws CurieException if their paths overlap
   */
  private static List<FieldEdit> sortEdits(List<FieldEdit> edits) {
    FieldEdit[] sorted = edits.toArray(new FieldEdit[0]);
    Arrays.sort(sorted, PATH_ORDER);
    FieldEdit unset = null;
    FieldEdit previous = null;
    for (FieldEdit edit : sorted) {
      boolean mayRefill = edit instanceof FieldEdit.Put put && put.isConcurrent();
      if ((previous != null && edit.path().startsWith(previous.path()))
          || (unset != null && !mayRefill && edit.path().startsWith(unset.path()))) {
        throw CurieException.invalidRequest(
            "update has two operations on the same path, or on a path and its descendant");
      }
      if (edit instanceof FieldEdit.Unset) {
        unset = edit;
      } else {
        previous = edit;
      }
    }
    return List.of(sorted);
  }

  static void checkContext(byte @Nullable [] context, Requirement require, boolean overwrite) {
    if (require == Requirement.UNCHANGED && context == null) {
      throw CurieException.invalidRequest("require=unchanged needs a context");
    }
    if (overwrite && context != null) {
      throw CurieException.invalidRequest("overwrite cannot be combined with a context or an ETag");
    }
  }

  private static void checkEntryCount(List<FieldEdit> edits) {
    long entryCount = 0;
    for (FieldEdit edit : edits) {
      if (edit instanceof FieldEdit.EditElements elements) {
        entryCount += elements.added().size() + elements.removed().size();
        continue;
      }
      if (edit instanceof FieldEdit.FormInput input) {
        entryCount += Math.max(countEntries(input.value()), input.setPaths().size());
      } else if (edit instanceof FieldEdit.Put put) {
        entryCount += countEntries(put.value());
      } else if (edit instanceof FieldEdit.Discard discard) {
        entryCount += 1 + discard.ids().size();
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

  private static long countEntries(TypedValue typed) {
    return typed.type() == TypedValue.Type.SET
        ? typed.value().asList().size()
        : countEntries(typed.value());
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
    writer.writeList(edits, FieldEditCodec::encode);
    writer.writeByte(
        (keep ? KEEP_FLAG : 0)
            | (overwrite ? OVERWRITE_FLAG : 0)
            | (isRestore ? RESTORE_FLAG : 0)
            | (eventTime != null ? EVENT_TIME_FLAG : 0));
    if (eventTime != null) {
      writer.writeVarLong(eventTime.toEpochMilli());
    }
    writer.writeNullable(context, (bytes, output) -> output.writeBytes(bytes));
    writer.writeByte(
        REQUIREMENTS.indexOf(require)
            | (overwrite || isRestore || eventTime != null ? NEWER_FLAGS_BIT : 0));
  }

  public static Update decode(ByteReader reader) {
    List<FieldEdit> edits = reader.readList(FieldEditCodec::decode);
    int flags = reader.readByte();
    if (flags > (KEEP_FLAG | OVERWRITE_FLAG | RESTORE_FLAG | EVENT_TIME_FLAG)) {
      throw new MalformedDataException("update has an unknown flag");
    }
    Instant eventTime =
        (flags & EVENT_TIME_FLAG) == 0 ? null : Instant.ofEpochMilli(reader.readVarLong());
    byte[] context = reader.readNullable(ByteReader::readBytes);
    int requirementIndex = reader.readByte() & ~NEWER_FLAGS_BIT;
    if (requirementIndex >= REQUIREMENTS.size()) {
      throw MalformedDataException.unknownTag("Requirement", requirementIndex);
    }
    return new Update(
        edits,
        (flags & KEEP_FLAG) != 0,
        context,
        REQUIREMENTS.get(requirementIndex),
        (flags & OVERWRITE_FLAG) != 0,
        (flags & RESTORE_FLAG) != 0,
        eventTime);
  }

  /**
   * Collects edits. A {@code String} path is a dotted name for {@link FieldPath#parse}, and an
   * {@code Object} value is converted by {@link Value#from}.
   */
  public static final class Builder {
    private final List<FieldEdit> edits = new ArrayList<>();
    private final Map<FieldPath, Elements> elementsByPath = new HashMap<>();
    private boolean keep;
    private @Nullable Instant eventTime;
    private boolean overwrite;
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

    /**
     * Adds the inputs of a form, of which only the differences from the {@link #context}'s read are
     * written. A {@link Set} creates a set if its field is absent, also inside a {@link Map}.
     */
    public Builder form(Map<String, ?> inputsByPath) {
      inputsByPath.forEach(
          (name, input) -> {
            FieldPath path = FieldPath.parse(name);
            var type = input instanceof Set<?> ? TypedValue.Type.SET : TypedValue.Type.PLAIN;
            var value = new TypedValue(type, Value.from(input));
            List<FieldPath> setPaths = new ArrayList<>();
            collectSetPaths(path.segments(), input, setPaths);
            // A retry must have the same bytes, whatever the order of its maps.
            setPaths.sort(null);
            edits.add(new FieldEdit.FormInput(path, value, setPaths));
          });
      return this;
    }

    /** A {@link Set} with other elements than strings and numbers can only be an array. */
    private static void collectSetPaths(
        List<String> path, @Nullable Object input, List<FieldPath> setPaths) {
      if (!(input instanceof Map<?, ?> map)) {
        return;
      }
      for (Map.Entry<?, ?> member : map.entrySet()) {
        List<String> memberPath = new ArrayList<>(path);
        memberPath.add(Value.from(member.getKey()).asString());
        collectSetPaths(memberPath, member.getValue(), setPaths);
        if (member.getValue() instanceof Set<?> set
            && set.stream()
                .map(Value::from)
                .allMatch(
                    each ->
                        each instanceof Value.StringValue || each instanceof Value.NumberValue)) {
          setPaths.add(new FieldPath(memberPath));
        }
      }
    }

    public Builder formInput(FieldPath path, TypedValue value) {
      edits.add(new FieldEdit.FormInput(path, value));
      return this;
    }

    /** Discards the conflicting values with these {@code ids}; needs their read's context. */
    public Builder discard(FieldPath path, List<String> ids) {
      edits.add(new FieldEdit.Discard(path, ids));
      return this;
    }

    /** Lets an update without a context replace whatever the site holds. */
    public Builder overwrite(boolean overwrite) {
      this.overwrite = overwrite;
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

    /** See {@link Update#eventTime}. */
    public Builder eventTime(@Nullable Instant time) {
      eventTime = time;
      return this;
    }

    public Update build() {
      List<FieldEdit> allEdits = new ArrayList<>(edits);
      elementsByPath.forEach(
          (path, elements) ->
              allEdits.add(new FieldEdit.EditElements(path, elements.added(), elements.removed())));
      return new Update(allEdits, keep, context, require, overwrite, false, eventTime);
    }

    private Elements getElements(FieldPath path) {
      return elementsByPath.computeIfAbsent(
          path, key -> new Elements(new ArrayList<>(), new ArrayList<>()));
    }
  }
}
