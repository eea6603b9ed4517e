package io.curie.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One client write, over all its attempts, with bounds on what it observed. An update adds its id
 * to the record's {@link Schema#TRACE}, so every read names the updates that it reflects.
 */
final class Write {
  enum Kind {
    UPDATE,
    DELETE,
    ERASE
  }

  /** Whether the table has safe writes, and how the write meets them. */
  enum Safety {
    UNSAFE_TABLE,
    SAFE,
    OVERWRITE
  }

  /** A read whose context a later write can use. */
  record Context(byte[] token, Set<Write> trace, RecordBody body) {}

  final int id;
  final int site;
  final int wipeCount;
  final String key;
  final Kind kind;
  final List<FieldEdit> edits;

  /** What the request holds: {@link #edits}, or a form that must have the same effect. */
  private final List<FieldEdit> requestEdits;

  /** The value of {@link Schema#NOTE} that this write keeps by discarding the others. */
  final @Nullable Value keptNote;

  /** The counters whose increment is sent as the new number in a form. */
  final Set<FieldPath> formCounters;

  /** Whether this update is sent as an imported row that creates its record. */
  final boolean isImport;

  /** Whether this update has {@code keep}. */
  final boolean keepsRecord;

  final Requirement requirement;
  final @Nullable Context context;
  private final Safety safety;
  final long startNanos;

  /** What was visible in the site when the write started. */
  final Facts causes;

  /** Once the write has succeeded, what its site had heard by then; see {@link #mayObserve}. */
  long @Nullable [] heardNanos;

  /** The ids of the updates in every trace that has this one, or null until a read has shown it. */
  @Nullable BitSet commonTrace;

  boolean isRejected;

  /** Whether its outcome was only on disks that are lost. */
  boolean mayBeLost;

  /** Whether its batch ran in the image of a rollback, so that it can have two dots. */
  boolean isInImage;

  /** What a client chooses about a write. */
  record Content(
      String key,
      Kind kind,
      List<FieldEdit> edits,
      Requirement requirement,
      @Nullable Context context) {}

  Write(int id, int site, Content content, Safety safety, Facts causes, SimulatedCluster cluster) {
    this.id = id;
    this.site = site;
    this.safety = safety;
    this.causes = causes;
    key = content.key();
    kind = content.kind();
    requirement = content.requirement();
    context = content.context();
    Form form =
        context != null && kind == Kind.UPDATE && id % 3 == 0
            ? new Form(id, context.body(), content.edits())
            : null;
    isImport = requirement == Requirement.ABSENT && id % 2 == 1;
    keepsRecord = kind == Kind.UPDATE && !isImport && id % 7 == 0;
    if (isImport) {
      edits = content.edits().stream().filter(edit -> findImportedValue(edit) != null).toList();
    } else {
      edits = form == null ? content.edits() : form.expectedEdits;
    }
    keptNote = form == null ? null : form.keptNote;
    formCounters = form == null ? Set.of() : form.counters;
    requestEdits = form == null ? content.edits() : form.inputs;
    wipeCount = cluster.getWipeCount(site);
    startNanos = cluster.getEvents().getNowNanos();
  }

  /** Returns false if the write must fail instead of replacing or removing a value. */
  boolean mayReplace() {
    return safety != Safety.SAFE || context != null || kind == Kind.ERASE;
  }

  Request.RecordWrite toRequest(@Nullable IdempotencyKey idempotencyKey) {
    byte[] token = context == null ? null : context.token();
    boolean overwrite = safety == Safety.OVERWRITE;
    return switch (kind) {
      case DELETE ->
          new Request.DeleteRecord(
              Schema.TABLE, key, token, requirement, overwrite, idempotencyKey);
      case ERASE -> new Request.EraseRecord(Schema.TABLE, key, idempotencyKey);
      case UPDATE -> {
        if (isImport) {
          yield new Request.ImportRecord(Schema.TABLE, key, createRow(), null, idempotencyKey);
        }
        List<FieldEdit> allEdits = new ArrayList<>(requestEdits);
        allEdits.add(createTraceEdit());
        allEdits.add(Schema.REGION_EDIT);
        var update = new Update(allEdits, keepsRecord, token, requirement, overwrite, false);
        yield new Request.UpdateRecord(Schema.TABLE, key, update, idempotencyKey);
      }
    };
  }

  RecordImport createRow() {
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    for (FieldEdit edit : Iterables.concat(edits, List.of(createTraceEdit(), Schema.REGION_EDIT))) {
      fields.put(edit.path(), List.of(requireNonNull(findImportedValue(edit))));
    }
    return new RecordImport(
        RecordImport.Mode.CREATE, new RecordContent(fields, /* deletedConcurrently= */ false));
  }

  /** Returns null unless a row can have the same effect as {@code edit} under concurrent writes. */
  private static @Nullable TypedValue findImportedValue(FieldEdit edit) {
    return switch (edit) {
      case FieldEdit.SetValue set
          when set.value().isScalar() && !set.path().startsWith(Schema.LAB) ->
          TypedValue.plain(set.value());
      case FieldEdit.EditElements elements when !elements.added().isEmpty() ->
          new TypedValue(TypedValue.Type.SET, Value.from(elements.added()));
      default -> null;
    };
  }

  FieldEdit createTraceEdit() {
    return new FieldEdit.EditElements(Schema.TRACE, List.of(Value.of(id)), List.of());
  }

  /** Returns whether this write certainly observed {@code earlier}. */
  boolean mustObserve(Write earlier) {
    return context == null ? causes.isApplied(earlier) : context.trace().contains(earlier);
  }

  /** Returns false if the context, or the lack of any message, rules out the observation. */
  boolean mayObserve(Write other) {
    if (kind == Kind.ERASE) {
      return true;
    }
    return context == null ? mayFollow(other) : context.trace().contains(other);
  }

  /** Returns false if this write's site cannot have applied {@code other} before it. */
  boolean mayFollow(Write other) {
    return !other.causes.isApplied(this) && (heardNanos == null || other.isKnownTo(heardNanos));
  }

  /** Returns whether a site that has heard up to {@code siteHeardNanos} can know of this write. */
  boolean isKnownTo(long[] siteHeardNanos) {
    return startNanos <= siteHeardNanos[site];
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Write write && write.id == id;
  }

  @Override
  public int hashCode() {
    return id;
  }

  @Override
  public String toString() {
    return "w" + id;
  }
}
