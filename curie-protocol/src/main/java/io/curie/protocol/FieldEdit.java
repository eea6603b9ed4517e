package io.curie.protocol;

import io.curie.protocol.Encoded.Signed;
import io.curie.protocol.Encoded.Tag;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What an {@link Update} does to one field. */
@Encoded
public sealed interface FieldEdit {
  FieldPath path();

  /** Writes a register, or replaces a whole nested map if {@code value} is an object. */
  @Tag(1)
  record SetValue(FieldPath path, Value value) implements FieldEdit {

    public SetValue {
      checkDepth(value, path.segments().size());
    }

    /** Each object or array that encloses a value, the record included, is a level of nesting. */
    private static void checkDepth(Value value, int depth) {
      if (value instanceof Value.ArrayValue array) {
        Limits.checkNestingDepth(depth + 1);
        array.elements().forEach(element -> checkDepth(element, depth + 1));
      } else if (value instanceof Value.ObjectValue object) {
        Limits.checkNestingDepth(depth + 1);
        object.members().forEach((name, member) -> checkDepth(member, depth + 1));
      }
    }
  }

  /** Removes a field of any type. */
  @Tag(2)
  record Unset(FieldPath path) implements FieldEdit {}

  /** Adds and removes elements of a set: strings or numbers, all distinct by value. */
  @Tag(3)
  record EditElements(FieldPath path, List<Value> added, List<Value> removed) implements FieldEdit {

    public EditElements {
      added = List.copyOf(added);
      removed = List.copyOf(removed);
      Set<String> strings = new HashSet<>();
      Set<BigDecimal> numbers = new HashSet<>();
      for (Value element : added) {
        checkDistinct(element, strings, numbers);
      }
      for (Value element : removed) {
        checkDistinct(element, strings, numbers);
      }
    }

    private static void checkDistinct(Value element, Set<String> strings, Set<BigDecimal> numbers) {
      boolean isDistinct;
      if (element instanceof Value.StringValue string) {
        isDistinct = strings.add(string.value());
      } else if (element instanceof Value.NumberValue number) {
        isDistinct = numbers.add(number.toBigDecimal().stripTrailingZeros());
      } else {
        throw CurieException.invalidRequest(
            "elements of add and remove must be strings or numbers");
      }
      if (!isDistinct) {
        throw CurieException.invalidRequest("add and remove name the same element of a set twice");
      }
    }
  }

  /** Adds {@code amount}, which may be negative, to a counter. */
  @Tag(4)
  record Increment(FieldPath path, @Signed long amount) implements FieldEdit {}

  /**
   * Like an {@link Increment}, but concurrent ones with equal {@code id} and {@code amount} count
   * once. The record and its contexts keep each one until the counter is removed or replaced.
   */
  @Tag(8)
  record IdempotentIncrement(FieldPath path, @Signed long amount, @Signed long id)
      implements FieldEdit {}

  /**
   * Writes a whole value of any type, as a copy of a record does; see {@link RecordContent}.
   *
   * @param isConcurrent whether the write observed nothing: it replaces no value, and is displayed
   *     before the field's other values of its type. Otherwise it replaces the field.
   */
  @Tag(5)
  record Put(FieldPath path, TypedValue value, boolean isConcurrent) implements FieldEdit {

    public Put {
      if (value.type() == TypedValue.Type.PLAIN) {
        SetValue.checkDepth(value.value(), path.segments().size());
      }
    }

    /** Returns whether {@code edits} is not empty and replaces nothing. */
    public static boolean areAllConcurrent(List<FieldEdit> edits) {
      for (FieldEdit edit : edits) {
        if (!(edit instanceof Put put && put.isConcurrent)) {
          return false;
        }
      }
      return !edits.isEmpty();
    }
  }

  /**
   * Makes a conflict of types display its set, counter or register, as the source of a copy does.
   * Only an update that restores a record may have it.
   */
  @Tag(10)
  record DisplayType(FieldPath path, TypedValue.Type type) implements FieldEdit {}

  /**
   * One input of a form. Only its difference from what the update's context read is written: the
   * changed members of an object, the added and removed elements of a set, a counter's increment.
   *
   * @param value its type applies only if the field is absent
   * @param setPaths the arrays inside {@code value} that become sets if they are absent
   */
  @Tag({6, 9})
  record FormInput(FieldPath path, TypedValue value, List<FieldPath> setPaths)
      implements FieldEdit {

    public FormInput {
      setPaths = List.copyOf(setPaths);
      if (value.type() == TypedValue.Type.PLAIN) {
        SetValue.checkDepth(value.value(), path.segments().size());
      }
    }

    public FormInput(FieldPath path, TypedValue value) {
      this(path, value, List.of());
    }

    int getTag() {
      return setPaths.isEmpty() ? 6 : 9;
    }

    void encodeFields(ByteWriter writer) {
      FieldPathCodec.encode(path, writer);
      TypedValueCodec.encode(value, writer);
      if (!setPaths.isEmpty()) {
        writer.writeList(setPaths, FieldPathCodec::encode);
      }
    }

    static FormInput decodeFields(ByteReader reader, int tag) {
      return new FormInput(
          FieldPathCodec.decode(reader),
          TypedValueCodec.decode(reader),
          tag == 6 ? List.of() : reader.readList(FieldPathCodec::decode));
    }

    /** Returns whether {@code value} is how a form shows an absent field. */
    public static boolean isBlank(Value value) {
      return value instanceof Value.NullValue
          || (value instanceof Value.StringValue text && text.value().isEmpty())
          || (value instanceof Value.ArrayValue array && array.elements().isEmpty())
          || (value instanceof Value.ObjectValue object && object.members().isEmpty());
    }
  }

  /**
   * Removes values of a field in conflict, as far as the update's context observed them.
   *
   * @param ids from {@link RecordBody.Candidate#id}; those that name no value are ignored
   */
  @Tag(7)
  record Discard(FieldPath path, List<String> ids) implements FieldEdit {

    public Discard {
      ids = List.copyOf(ids);
    }
  }
}
