package io.curie.shard.overload;

import com.google.common.base.Utf8;
import io.curie.crdt.Restriction;
import io.curie.protocol.Condition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures what a request becomes, in time linear in its body, so that it can be refused before any
 * replica sees it. Each value becomes an object, and each field or set element becomes an entry
 * that repeats its full path.
 */
public final class RequestSize {
  /** The expanded size of the operations of one bulk that are in flight together. */
  public static final long BULK_WINDOW_BYTES = 4 << 20;

  private static final long OBJECT_BYTES = 48;

  /** Covers the exports of merged counters, and keeps sums far below the longest number. */
  private static final int MAX_COUNTER_LENGTH = 40;

  private final Request request;
  private long decodedBytes = 2 * OBJECT_BYTES;
  private long entryPathBytes;
  private List<RequestSize> operationSizes = List.of();
  private boolean hasOversizedCounter;
  private long restrictionBytes;
  private int partitionCount = 1;

  private RequestSize(Request request) {
    this.request = request;
  }

  /** Measures {@code request}, which must be {@linkplain Request#unwrap unwrapped}. */
  public static RequestSize of(Request request) {
    var size = new RequestSize(request);
    size.addRequest();
    return size;
  }

  /**
   * Also measures the copies of a token's {@code restriction}. They take memory, but count toward
   * no limit of the request itself.
   */
  public static RequestSize of(Request request, Restriction restriction, int partitionCount) {
    RequestSize size = of(request);
    size.restrictionBytes = restriction.isEmpty() ? 0 : restriction.getEncodedBytes();
    size.partitionCount = partitionCount;
    return size;
  }

  /** Returns what the operation at {@code index} takes of {@link #BULK_WINDOW_BYTES}. */
  public long getWindowBytes(int index) {
    return getOperationSize(index).getExpandedBytes() + restrictionBytes;
  }

  /** Returns the size of a bulk's operation at {@code index}. */
  public RequestSize getOperationSize(int index) {
    return operationSizes.get(index);
  }

  public long getExpandedBytes() {
    return decodedBytes + entryPathBytes;
  }

  /** Returns the most that the request occupies at one time. */
  public long getInFlightBytes() {
    int operationCount = operationSizes.size();
    return switch (request) {
      // Each partition of a batch gets one copy of the restriction, all at the same time.
      case Request.Bulk bulk when bulk.isAtomic() ->
          getExpandedBytes() + restrictionBytes * Math.min(operationCount, partitionCount);
      case Request.Bulk _, Request.PreviewImports _ ->
          decodedBytes
              + Math.min(entryPathBytes + restrictionBytes * operationCount, BULK_WINDOW_BYTES);
      default -> getExpandedBytes() + restrictionBytes;
    };
  }

  /** Returns null if the request is within its limit. */
  public @Nullable Failure findViolation() {
    if (hasOversizedCounter) {
      return new Failure(
          ErrorCode.INVALID_REQUEST,
          "a counter has more than " + MAX_COUNTER_LENGTH + " characters");
    }
    return switch (request) {
      case Request.RecordWrite _ -> findViolation("update", Limits.MAX_EXPANDED_UPDATE_BYTES);
      case Request.Bulk bulk when bulk.isAtomic() -> findBatchViolation();
      case Request.Bulk _, Request.PreviewImports _ ->
          findViolation("bulk", Limits.MAX_EXPANDED_BULK_BYTES);
      case Request.MultiGet get ->
          // The keys are divided among the shards, but each shard gets all fields.
          of(new Request.Scan(get.table(), 1, null, get.fields())).findViolation();
      default -> findViolation("where and fields", Limits.MAX_EXPANDED_SELECTION_BYTES);
    };
  }

  private @Nullable Failure findBatchViolation() {
    for (int index = 0; index < operationSizes.size(); index++) {
      Failure violation = operationSizes.get(index).findViolation();
      if (violation != null) {
        return Failure.of(violation.toException().withOperationIndex(index));
      }
    }
    return findViolation("atomic bulk", Limits.MAX_EXPANDED_BATCH_BYTES);
  }

  private @Nullable Failure findViolation(String subject, long maxBytes) {
    return getExpandedBytes() <= maxBytes
        ? null
        : new Failure(
            ErrorCode.TOO_LARGE,
            "expanded size of %s is %d bytes, with %d for each value and the full path of each field and set element; the maximum is %d"
                .formatted(subject, getExpandedBytes(), OBJECT_BYTES, maxBytes));
  }

  private void addRequest() {
    switch (request) {
      case Request.UpdateRecord update -> {
        addWrite(update.key(), update.update().context());
        update.update().edits().forEach(this::addEdit);
      }
      case Request.DeleteRecord delete -> addWrite(delete.key(), delete.context());
      case Request.Bulk bulk -> bulk.operations().forEach(this::addOperation);
      case Request.ImportRecord write -> {
        addWrite(write.key(), write.context());
        addImport(write.row());
      }
      case Request.PreviewImports preview -> preview.imports().forEach(this::addOperation);
      case Request.Get get -> addFields(get.fields());
      case Request.MultiGet get -> {
        get.keys().forEach(key -> decodedBytes += 3 * OBJECT_BYTES + 2L * key.length());
        addFields(get.fields());
      }
      case Request.Scan scan -> addFields(scan.fields());
      case Request.Query query -> {
        addWhere(query.where());
        addFields(query.fields());
      }
      case Request.Count count -> {
        addWhere(count.where());
        count.groupings().forEach(grouping -> grouping.bounds().forEach(this::addValue));
        if (count.aggregatedField() != null) {
          addPath(count.aggregatedField());
        }
      }
      case Request.ListConflicts(_, _, _, FieldPath field) when field != null -> addPath(field);
      case Request.PutIndex index -> addFields(index.fields());
      default -> {}
    }
  }

  private void addOperation(Request.RecordWrite operation) {
    RequestSize size = of(operation);
    if (operationSizes.isEmpty()) {
      operationSizes = new ArrayList<>();
    }
    operationSizes.add(size);
    decodedBytes += size.decodedBytes;
    // An operation above its own limit fails alone, without being expanded.
    entryPathBytes += size.findViolation() == null ? size.entryPathBytes : 0;
  }

  private void addWrite(String key, byte @Nullable [] context) {
    decodedBytes += key.length() + (context == null ? 0 : context.length);
  }

  private void addImport(RecordImport row) {
    addContent(row.content());
    addFields(row.absentPaths());
    if (row.export() != null) {
      addFields(row.export().uneditedConflicts());
      addContent(row.export().unconverted());
    }
  }

  private void addContent(RecordContent content) {
    content.sharedPaths().forEach(this::addPath);
    content
        .fields()
        .forEach(
            (path, values) -> {
              long pathBytes = addPath(path);
              values.forEach(value -> addTypedField(pathBytes, value));
            });
  }

  private void addEdit(FieldEdit edit) {
    long pathBytes = addPath(edit.path());
    switch (edit) {
      case FieldEdit.SetValue set -> addField(pathBytes, set.value());
      case FieldEdit.Put put -> addTypedField(pathBytes, put.value());
      case FieldEdit.FormInput input -> {
        addTypedField(pathBytes, input.value());
        input.setPaths().forEach(this::addPath);
      }
      case FieldEdit.EditElements elements -> {
        addElements(pathBytes, elements.added());
        addElements(pathBytes, elements.removed());
      }
      case FieldEdit.Discard discard ->
          discard.ids().forEach(id -> decodedBytes += OBJECT_BYTES + id.length());
      case FieldEdit.Unset _,
          FieldEdit.Increment _,
          FieldEdit.IdempotentIncrement _,
          FieldEdit.DisplayType _ -> {}
    }
  }

  private void addTypedField(long pathBytes, TypedValue typed) {
    hasOversizedCounter |=
        typed.type() == TypedValue.Type.COUNTER
            && typed.value() instanceof Value.NumberValue number
            && number.text().length() > MAX_COUNTER_LENGTH;
    if (typed.type() == TypedValue.Type.SET) {
      addElements(pathBytes, typed.value().asList());
    } else {
      addField(pathBytes, typed.value());
    }
  }

  private void addField(long pathBytes, Value value) {
    entryPathBytes += pathBytes;
    if (value instanceof Value.ObjectValue object) {
      decodedBytes += OBJECT_BYTES;
      object.members().forEach((name, member) -> addField(pathBytes + addName(name), member));
    } else {
      addValue(value);
    }
  }

  private void addElements(long pathBytes, List<Value> elements) {
    entryPathBytes += pathBytes * elements.size();
    elements.forEach(this::addValue);
  }

  private void addValue(Value value) {
    decodedBytes += OBJECT_BYTES;
    switch (value) {
      case Value.StringValue string -> decodedBytes += string.value().length();
      case Value.NumberValue number -> decodedBytes += number.text().length();
      case Value.ArrayValue array -> array.elements().forEach(this::addValue);
      case Value.ObjectValue object -> {
        object.members().keySet().forEach(this::addName);
        object.members().values().forEach(this::addValue);
      }
      default -> {}
    }
  }

  private void addWhere(Where where) {
    addConditions(where.conditions().values());
    addConditions(where.filter().values());
    where.filter().keySet().forEach(this::addPath);
  }

  private void addConditions(Collection<Condition> conditions) {
    for (Condition condition : conditions) {
      switch (condition) {
        case Condition.Equal equal -> addValue(equal.value());
        case Condition.In in -> in.values().forEach(this::addValue);
        case Condition.NotEqual other -> addValue(other.value());
        case Condition.Prefix prefix -> addValue(Value.of(prefix.text()));
        case Condition.InGroup group -> group.bounds().forEach(this::addValue);
        case Condition.Exists _, Condition.Similar _ -> {}
        case Condition.Range range -> {
          addBound(range.lower());
          addBound(range.upper());
        }
      }
    }
  }

  private void addBound(Condition.@Nullable Bound bound) {
    if (bound != null) {
      addValue(bound.value());
    }
  }

  private void addFields(@Nullable List<FieldPath> fields) {
    if (fields != null) {
      fields.forEach(this::addPath);
    }
  }

  /** Returns the length of {@code path} in an entry. */
  private long addPath(FieldPath path) {
    decodedBytes += OBJECT_BYTES;
    long pathBytes = 0;
    for (String name : path.segments()) {
      pathBytes += addName(name);
    }
    return pathBytes;
  }

  /** Returns the length of {@code name} in an entry. */
  private int addName(String name) {
    int nameBytes = Utf8.encodedLength(name) + 2;
    decodedBytes += nameBytes;
    return nameBytes;
  }
}
