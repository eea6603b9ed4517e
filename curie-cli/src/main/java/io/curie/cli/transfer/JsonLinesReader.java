package io.curie.cli.transfer;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads one object per line: an exported record, or a flat object with a key member. */
final class JsonLinesReader implements RowReader {
  private static final String ERROR_PREFIX = "{\"" + ERROR_NAME + "\":\"line ";

  private final TextInput input;
  private final @Nullable String keyName;
  private final Map<FieldPath, ColumnType> types = new TreeMap<>();
  private long lineNumber;

  JsonLinesReader(TextInput input, ImportOptions options) {
    this.input = input;
    keyName = options.keyName();
    options.parseTypes().forEach((name, type) -> types.put(FieldPath.parse(name), type));
  }

  @Override
  public Row.@Nullable Unparsed readRow(long afterLineNumber) throws IOException {
    while (true) {
      String line = input.getReader().readLine();
      if (line == null) {
        return null;
      }
      List<String> source = List.of(line);
      input.finishRow(++lineNumber, source);
      if (lineNumber == 1 && (line.strip().startsWith("[") || line.strip().equals("{"))) {
        throw new IllegalArgumentException(
            "line 1 is not a whole JSON object; JSON Lines has one object per line. Convert an"
                + " array with jq -c '.[]', and indented objects with jq -c .");
      }
      if (lineNumber > afterLineNumber && !line.isBlank() && !line.startsWith(ERROR_PREFIX)) {
        return new Row.Unparsed(lineNumber, source, () -> parseRecord(RecordJson.parseValue(line)));
      }
    }
  }

  @Override
  public String formatRejectsHeader() {
    return "";
  }

  /** The error has its own line, because the row may not be JSON. */
  @Override
  public String formatRejectedRow(Row row, String error) {
    String errorLine = RecordJson.formatValue(Value.from(Map.of(ERROR_NAME, error)));
    return errorLine + "\n" + row.source().getFirst() + "\n";
  }

  private KeyedContent parseRecord(Value object) {
    Map<String, Value> members = new HashMap<>(RecordJson.toMembers("the line", object));
    String name = keyName == null ? RecordJson.KEY : keyName;
    String key =
        switch (members.remove(name)) {
          case Value.StringValue string -> string.value();
          case Value.NumberValue number -> number.text();
          case null, default ->
              throw CurieException.invalidRequest(
                  "the member %s is missing, or is not a string or number; name the key with --key"
                      .formatted(name));
        };
    RecordContent content =
        keyName == null && members.containsKey(RecordJson.FIELDS)
            ? RecordJson.parse(object)
            : new RecordContent(RecordJson.listLeaves(members), false);
    return new KeyedContent(key, types.isEmpty() ? content : applyTypes(content));
  }

  private RecordContent applyTypes(RecordContent content) {
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>(content.fields());
    types.forEach(
        (path, type) -> {
          List<TypedValue> values = fields.get(path);
          if (values != null && values.size() == 1) {
            try {
              fields.put(path, List.of(type.convert(values.getFirst().value())));
            } catch (CurieException e) {
              throw CurieException.invalidRequest("field " + path + ": " + e.getMessage());
            }
          }
        });
    fields.values().removeIf(ColumnType::isEmptySet);
    return new RecordContent(fields, content.deletedConcurrently());
  }
}
