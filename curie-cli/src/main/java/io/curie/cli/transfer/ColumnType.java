package io.curie.cli.transfer;

import com.google.common.base.Splitter;
import io.curie.protocol.CurieException;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The declared type of a column. Its parser throws {@link CurieException} with the cause and the
 * fix, but without the cell, which is patient data.
 */
record ColumnType(String name, Function<String, TypedValue> parser) {
  static final String NAMES =
      "string, number, number(.), number(,), boolean, date, date(PATTERN), set, set(SEPARATOR),"
          + " counter, json";

  static final String POSTGRESQL_NAMES =
      "string, number, boolean, date, date(PATTERN), counter, json, set, set(TYPE), array, array(TYPE)";

  /** Ends the error for a cell that may be a marker such as {@code NA}. */
  static final String MISSING_HINT = "; name a marker for no value with --missing";

  static final ColumnType STRING = createPlain("string", Value::of);

  private static final Pattern DECLARATION = Pattern.compile("([A-Za-z]+)(?:\\((.+)\\))?");

  /** Returns the type that {@code declaration} names, or null if it names none. */
  static @Nullable ColumnType find(String declaration, @Nullable Integer firstYear) {
    Matcher matcher = DECLARATION.matcher(declaration.strip());
    if (!matcher.matches()) {
      return null;
    }
    String name = matcher.group(1).toLowerCase(Locale.ROOT);
    String argument = matcher.group(2);
    return switch (name) {
      case "string" -> argument == null ? STRING : null;
      case "boolean" -> argument == null ? createPlain(name, ColumnType::parseBoolean) : null;
      case "json" -> argument == null ? createPlain(name, RecordJson::parseValue) : null;
      case "number" -> createPlain(name, new NumberParser(name, argument)::parse);
      case "date" -> createPlain(name, new DateParser(argument, firstYear)::parse);
      case "set" -> create(name, TypedValue.Type.SET, text -> parseSet(text, argument));
      case "counter" ->
          create(name, TypedValue.Type.COUNTER, new NumberParser(name, argument)::parse);
      default -> null;
    };
  }

  /**
   * Like {@link #find}, for a cell that PostgreSQL has printed. Its decimal mark is a point, and
   * the argument of a set or array is the type of the elements.
   */
  static @Nullable ColumnType findForPostgresql(String declaration, @Nullable Integer firstYear) {
    Matcher matcher = DECLARATION.matcher(declaration.strip());
    if (!matcher.matches()) {
      return null;
    }
    String name = matcher.group(1).toLowerCase(Locale.ROOT);
    String argument = matcher.group(2);
    if (!name.equals("set") && !name.equals("array")) {
      boolean isNumeric = name.equals("number") || name.equals("counter");
      return find(isNumeric && argument == null ? name + "(.)" : declaration, firstYear);
    }
    ColumnType elementType = argument == null ? STRING : findForPostgresql(argument, firstYear);
    if (elementType == null || List.of("set", "array", "counter").contains(elementType.name())) {
      return null;
    }
    Function<String, Value> parser =
        text ->
            PostgresqlArray.parseArray(
                text, element -> elementType.parser().apply(element).value());
    return name.equals("array")
        ? createPlain(name, parser)
        : create(name, TypedValue.Type.SET, parser.andThen(ColumnType::checkSetElements));
  }

  private static Value checkSetElements(Value array) {
    for (Value element : array.asList()) {
      if (element instanceof Value.NullValue || element instanceof Value.ArrayValue) {
        throw CurieException.invalidRequest(
            "the array has a NULL or a further dimension; declare the type array instead of set");
      }
    }
    return array;
  }

  /** Returns the name of the type that can hold {@code value} in a cell. */
  static String getName(TypedValue value) {
    return switch (value.type()) {
      case SET -> "set";
      case COUNTER -> "counter";
      case PLAIN ->
          switch (value.value()) {
            case Value.StringValue _ -> "string";
            case Value.NumberValue _ -> "number";
            case Value.BooleanValue _ -> "boolean";
            default -> "json";
          };
    };
  }

  /** An empty set is an absent field. */
  static boolean isEmptySet(List<TypedValue> values) {
    TypedValue value = values.getFirst();
    return value.type() == TypedValue.Type.SET && value.value().asList().isEmpty();
  }

  /** An export writes no comma, and a spreadsheet may mean it as a decimal mark. */
  ColumnType rejectCommas() {
    return new ColumnType(
        name,
        text -> {
          if (text.contains(",")) {
            throw CurieException.invalidRequest(
                "the comma may be a decimal mark or a thousands separator; load that column as text, or set its --type to number(,) for 1.234,5 or number(.) for 1,234.5");
          }
          return parser.apply(text);
        });
  }

  /** Applies this type to a member of a JSON object. A string is parsed like a cell. */
  TypedValue convert(Value value) {
    if (name.equals("json") || value instanceof Value.NullValue) {
      return TypedValue.plain(value);
    }
    return switch (value) {
      case Value.StringValue string -> parser.apply(string.value());
      case Value.NumberValue _ when name.equals("number") -> TypedValue.plain(value);
      case Value.NumberValue _ when name.equals("counter") ->
          new TypedValue(TypedValue.Type.COUNTER, value);
      default -> parser.apply(RecordJson.formatValue(value));
    };
  }

  private static ColumnType createPlain(String name, Function<String, Value> parser) {
    return create(name, TypedValue.Type.PLAIN, parser);
  }

  private static ColumnType create(
      String name, TypedValue.Type type, Function<String, Value> parser) {
    return new ColumnType(name, text -> new TypedValue(type, parser.apply(text)));
  }

  private static Value parseBoolean(String text) {
    return switch (CsvText.stripPadding(text).toLowerCase(Locale.ROOT)) {
      case "true", "yes", "y", "t", "1" -> Value.TRUE;
      case "false", "no", "n", "f", "0" -> Value.FALSE;
      default ->
          throw CurieException.invalidRequest(
              "not a boolean; write true/false, yes/no or 1/0" + MISSING_HINT);
    };
  }

  private static Value parseSet(String text, @Nullable String separator) {
    if (text.startsWith("[")) {
      return RecordJson.parseValue(text);
    }
    if ((separator == null || separator.equals(",")) && PostgresqlArray.isArray(text)) {
      throw CurieException.invalidRequest(
          "this may be a PostgreSQL array; import the original file with --format postgresql-csv, or declare set(|) if the braces belong to one element");
    }
    if (separator == null && (text.contains(",") || text.contains(";"))) {
      throw CurieException.invalidRequest(
          "a comma or semicolon may separate elements; declare the type set(,), set(;) or set(|)");
    }
    Splitter splitter = Splitter.on(separator == null ? "|" : separator);
    return Value.from(splitter.trimResults().omitEmptyStrings().splitToList(text));
  }
}
