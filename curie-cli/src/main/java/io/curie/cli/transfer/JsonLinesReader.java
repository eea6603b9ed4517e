package io.curie.cli.transfer;

import com.google.common.collect.Maps;
import io.curie.cli.transfer.KeyedContent.Absence;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one object per line: an exported record, or a flat object with a key member. */
final class JsonLinesReader implements RowReader {
  private static final String ERROR_PREFIX = "{\"" + ERROR_NAME + "\":\"line ";

  private final TextInput input;
  private final ColumnRules rules;
  private final MemberMapper mapper;
  private final boolean usesBaseline;
  private long lineNumber;
  private long rowCount;

  /** The error line before the next row, if the file holds rejected rows. */
  private @Nullable String errorLine;

  JsonLinesReader(TextInput input, ColumnRules rules) {
    this.input = input;
    this.rules = rules;
    mapper = new MemberMapper(rules);
    usesBaseline = !rules.getRule(RowBaseline.NAME).isSkipped();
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
      if (isErrorLine(line)) {
        errorLine = line;
      } else if (!line.isBlank()) {
        String generatedKey = rules.getKeyNames().isEmpty() ? generateKey() : null;
        if (lineNumber > afterLineNumber) {
          return new Row.Unparsed(
              lineNumber,
              source,
              generatedKey,
              () -> parseRecord(RecordJson.parseValue(line), generatedKey));
        }
      }
    }
  }

  @Override
  public List<String> listUnusedNames() {
    return mapper.listUnusedNames();
  }

  @Override
  public String formatRejectsHeader() {
    return "";
  }

  /** The error has its own line, because the row may not be JSON. */
  @Override
  public String formatRejectedRow(Row row, String error) {
    Map<String, String> members = new HashMap<>(Map.of(ERROR_NAME, error));
    if (row.generatedKey() != null) {
      members.put(ColumnRules.GENERATED_KEY_NAME, row.generatedKey());
    }
    return RecordJson.formatValue(Value.from(members)) + "\n" + row.source().getFirst() + "\n";
  }

  /** Returns whether {@link #formatRejectedRow} has written {@code line} above a row. */
  private static boolean isErrorLine(String line) {
    try {
      return line.startsWith(ERROR_PREFIX)
          && Set.of(ERROR_NAME, ColumnRules.GENERATED_KEY_NAME)
              .containsAll(RecordJson.parseValue(line).asMap().keySet());
    } catch (CurieException _) {
      return false; // It is rejected as a row.
    }
  }

  private String generateKey() {
    Value savedKey =
        errorLine == null
            ? null
            : RecordJson.parseValue(errorLine).asMap().get(ColumnRules.GENERATED_KEY_NAME);
    errorLine = null;
    rowCount++;
    return savedKey == null ? rules.generateKey(rowCount) : savedKey.asString();
  }

  private KeyedContent parseRecord(Value object, @Nullable String generatedKey) {
    Map<String, Value> members = new HashMap<>(RecordJson.toMembers("the line", object));
    String key = generatedKey == null ? extractKey(members) : generatedKey;
    boolean isExport =
        members.containsKey(RecordJson.FIELDS)
            && (rules.hasDefaultKey() || members.containsKey(RowBaseline.NAME));
    Set<FieldPath> missingPaths = new HashSet<>();
    RecordContent original =
        isExport
            ? RecordJson.parse(object)
            : new RecordContent(RecordJson.listLeaves(members), false);
    RecordContent content = mapper.mapFields(original, missingPaths::add);
    RowBaseline baseline = isExport && usesBaseline ? parseBaseline(members) : null;
    boolean isWholeRecord = baseline != null && !baseline.isMissing();
    return new KeyedContent(
        key,
        content,
        baseline,
        /* cells= */ null,
        /* isResaved= */ false,
        isWholeRecord && rules.changesFields()
            ? Maps.filterKeys(original.fields(), path -> !mapper.isSkippedOrRenamed(path))
            : Map.of(),
        path -> {
          if (!missingPaths.contains(path) && mapper.isSkippedOrRenamed(path)) {
            return Absence.SKIPPED;
          }
          return isWholeRecord || FieldPaths.startsWithAny(path, missingPaths)
              ? Absence.EMPTY
              : Absence.UNMENTIONED;
        });
  }

  private static RowBaseline parseBaseline(Map<String, Value> members) {
    Value member = members.get(RowBaseline.NAME);
    if (member != null) {
      return RowBaseline.parse(member.asString());
    }
    return members.containsKey(RecordJson.CONTEXT) ? RowBaseline.UNTYPED : RowBaseline.MISSING;
  }

  /** Returns the key. A single key member is removed; those of a composite key stay as fields. */
  private String extractKey(Map<String, Value> members) {
    List<Value> parts = new ArrayList<>();
    for (String name : rules.getKeyNames()) {
      String spelling =
          members.containsKey(name)
              ? name
              : members.keySet().stream()
                  .filter(other -> ColumnNames.isSameName(other, name))
                  .findFirst()
                  .orElse(name);
      Value part = members.get(spelling);
      String text =
          switch (part) {
            case Value.StringValue string -> string.value();
            case Value.NumberValue number -> number.text();
            case null, default -> "";
          };
      if (part == null || text.isEmpty() || mapper.isMissing(FieldPath.of(spelling), part)) {
        throw CurieException.invalidRequest(
            "the member %s is missing, empty, or not a string or number; name the key with --key, or set --generate-keys"
                .formatted(name));
      }
      if (rules.getKeyNames().size() == 1) {
        members.remove(spelling);
        return text;
      }
      parts.add(
          Objects.requireNonNull(
                  mapper.convertValue(FieldPath.of(spelling), TypedValue.plain(part)))
              .value());
    }
    return ColumnRules.joinKeyParts(parts);
  }
}
