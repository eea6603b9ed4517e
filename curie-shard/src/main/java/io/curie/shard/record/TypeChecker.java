package io.curie.shard.record;

import com.google.common.collect.ImmutableSortedMap;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.RecordImport;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;

/**
 * Checks the values of a write against its table's field types. Its methods throw {@code
 * type_mismatch}. Only a gateway uses it, so no merge is ever refused.
 */
final class TypeChecker {
  private final NavigableMap<FieldPath, FieldType> types;

  TypeChecker(Map<FieldPath, FieldType> types) {
    this.types = ImmutableSortedMap.copyOf(types); // It does not copy a catalog's map.
  }

  /** Returns {@code update} with null for each empty input of a form that its type refuses. */
  Update checkUpdate(Update update) {
    if (update.isRestore()) {
      return update;
    }
    return new Update(
        update.edits().stream().map(this::checkEdit).toList(),
        update.keep(),
        update.context(),
        update.require(),
        update.overwrite(),
        update.isRestore(),
        update.eventTime());
  }

  void checkImport(RecordImport row) {
    if (!types.isEmpty()) {
      row.content()
          .fields()
          .forEach((path, values) -> values.forEach(value -> checkValue(path, value.value())));
    }
  }

  private FieldEdit checkEdit(FieldEdit edit) {
    switch (edit) {
      case FieldEdit.SetValue set -> checkValue(edit.path(), set.value());
      case FieldEdit.Put put -> checkValue(edit.path(), put.value().value());
      case FieldEdit.EditElements elements ->
          elements.added().forEach(element -> checkValue(edit.path(), element));
      case FieldEdit.Increment _, FieldEdit.IdempotentIncrement _ ->
          checkValue(edit.path(), Value.of(0));
      case FieldEdit.FormInput(FieldPath path, TypedValue input, List<FieldPath> setPaths) -> {
        Value value = replaceEmptyInputs(path, input.value());
        checkValue(path, value);
        return new FieldEdit.FormInput(path, new TypedValue(input.type(), value), setPaths);
      }
      case FieldEdit.Unset _, FieldEdit.Discard _, FieldEdit.DisplayType _ -> {}
    }
    return edit;
  }

  private void checkValue(FieldPath path, Value value) {
    Map.Entry<FieldPath, FieldType> declared = types.floorEntry(path);
    if (value instanceof Value.ArrayValue array && containsTypedField(path)) {
      for (Value element : array.elements()) {
        if (element instanceof Value.ArrayValue && types.containsKey(path)) {
          throw createTypeError(path, types.get(path));
        }
        checkValue(path, element);
      }
    } else if (declared != null && path.startsWith(declared.getKey())) {
      if (!path.equals(declared.getKey()) || !declared.getValue().acceptsValue(value)) {
        throw createTypeError(declared.getKey(), declared.getValue());
      }
    } else if (value instanceof Value.ObjectValue object && containsTypedField(path)) {
      object.members().forEach((name, member) -> checkValue(getChild(path, name), member));
    }
  }

  private Value replaceEmptyInputs(FieldPath path, Value value) {
    if (value instanceof Value.ObjectValue object && containsTypedField(path)) {
      Map<String, Value> members = new HashMap<>(object.members());
      members.replaceAll((name, member) -> replaceEmptyInputs(getChild(path, name), member));
      return new Value.ObjectValue(members);
    }
    if (value instanceof Value.ArrayValue array && containsTypedField(path)) {
      // An element of a set cannot be null, so only the inputs of a repeating group are replaced.
      return new Value.ArrayValue(
          array.elements().stream()
              .map(element -> element.isScalar() ? element : replaceEmptyInputs(path, element))
              .toList());
    }
    return value.equals(Value.of(""))
            && !types.getOrDefault(path, FieldType.STRING).acceptsValue(value)
        ? Value.NULL
        : value;
  }

  /** Returns whether {@code path} or one of its descendants has a type. */
  private boolean containsTypedField(FieldPath path) {
    FieldPath next = types.ceilingKey(path);
    return next != null && next.startsWith(path);
  }

  private static FieldPath getChild(FieldPath path, String name) {
    return new FieldPath(Stream.concat(path.segments().stream(), Stream.of(name)).toList());
  }

  private static CurieException createTypeError(FieldPath path, FieldType type) {
    return new CurieException(
        ErrorCode.TYPE_MISMATCH,
        "field %s must have the table's type %s".formatted(path, describeType(type)));
  }

  private static String describeType(FieldType type) {
    return type.getWireName()
        + switch (type) {
          case DATE -> ", such as 2027-01-31";
          case TIMESTAMP -> ", such as 2027-01-31T09:30:00Z";
          default -> "";
        };
  }
}
