package io.curie.shard;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.Request;
import io.curie.protocol.Value;
import java.util.Collection;

/** Estimates the memory that a request holds, without encoding it. */
final class RequestSizes {
  private static final long OBJECT_BYTES = 48;
  private static final long KEY_BYTES = 128;

  private RequestSizes() {}

  static long estimateBytes(Request request) {
    return switch (request) {
      case Request.UpdateRecord update -> {
        long bytes = KEY_BYTES;
        for (FieldEdit edit : update.update().edits()) {
          bytes += estimateBytes(edit);
        }
        yield bytes;
      }

      case Request.Bulk bulk ->
          bulk.operations().stream().mapToLong(RequestSizes::estimateBytes).sum();
      case Request.MultiGet multiGet ->
          multiGet.keys().stream().mapToLong(key -> KEY_BYTES + 2L * key.length()).sum();

      default -> KEY_BYTES;
    };
  }

  private static long estimateBytes(FieldEdit edit) {
    return switch (edit) {
      case FieldEdit.SetValue set -> OBJECT_BYTES + estimateBytes(set.value());
      case FieldEdit.EditElements elements ->
          estimateBytes(elements.added()) + estimateBytes(elements.removed());
      case FieldEdit.Put put -> OBJECT_BYTES + estimateBytes(put.value().value());
      case FieldEdit.FormInput input -> OBJECT_BYTES + estimateBytes(input.value().value());
      case FieldEdit.Discard discard ->
          OBJECT_BYTES + discard.ids().stream().mapToLong(id -> OBJECT_BYTES + id.length()).sum();
      case FieldEdit.Unset _, FieldEdit.Increment _ -> OBJECT_BYTES;
    };
  }

  private static long estimateBytes(Value value) {
    return switch (value) {
      case Value.StringValue string -> OBJECT_BYTES + string.value().length();
      case Value.ArrayValue array -> estimateBytes(array.elements());
      case Value.ObjectValue object -> estimateBytes(object.members().values());
      default -> OBJECT_BYTES;
    };
  }

  private static long estimateBytes(Collection<Value> values) {
    long bytes = OBJECT_BYTES;
    for (Value value : values) {
      bytes += estimateBytes(value);
    }
    return bytes;
  }
}
