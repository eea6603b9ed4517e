package io.curie.cli.transfer;

import com.google.common.collect.Maps;
import io.curie.cli.transfer.KeyedContent.Absence;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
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
  private static final String QUOTED_ERROR_NAME = "\"" + ERROR_NAME + "\"";
  private static final String MISSING_KEY_ERROR =
      "is missing, empty, or not a string or number; name the key with --key, or set --generate-keys";

  private final TextInput input;
  private final ColumnRules rules;
  private final MemberMapper mapper;
  private final boolean usesBase;
  private long lineNumber;
  private long rowCount;

  private boolean requiresSavedKeys;

  /** Whether an error line so far has had a generated key. */
  private boolean hasSavedKeys;

  /** The members of the error line before the next row; empty without one. */
  private Map<String, Value> errorMembers = Map.of();

  JsonLinesReader(TextInput input, ColumnRules rules) {
    if (!rules.getRowOptions().equals(RowOptions.DEFAULT)) {
      throw new IllegalArgumentException(
          "--separator, --header-row, --skip-footer and --single-header apply only to CSV");
    }
    this.input = input;
    this.rules = rules;
    mapper = new MemberMapper(rules);
    usesBase = !rules.getRule(ExportBase.NAME).isSkipped();
  }

  @Override
  public void requireSavedKeys() {
    requiresSavedKeys = true;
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
      Map<String, Value> members = parseErrorLine(line);
      if (!members.isEmpty()) {
        errorMembers = members;
        hasSavedKeys |= members.containsKey(ColumnRules.GENERATED_KEY_NAME);
        requiresSavedKeys |= hasSavedKeys || line.contains(UNSAVED_KEY_ERROR);
      } else if (!line.isBlank()) {
        String generatedKey = rules.getKeyNames().isEmpty() ? generateKey() : null;
        // A row that is rejected again keeps its saved key, even if this import ignores it.
        String retainedKey =
            generatedKey == null ? findErrorMember(ColumnRules.GENERATED_KEY_NAME) : generatedKey;
        if (retainedKey == null && rules.getKeyNames().isEmpty()) {
          retainedKey = ""; // As in CSV: its number in a later file may be another row's key.
        }
        errorMembers = Map.of();
        if (lineNumber > afterLineNumber) {
          return new Row.Unparsed(
              lineNumber,
              source,
              retainedKey,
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

  /** Returns no members unless {@link #formatRejectedRow} has written {@code line} above a row. */
  private Map<String, Value> parseErrorLine(String line) {
    if (!line.contains(QUOTED_ERROR_NAME)) {
      return Map.of();
    }
    try {
      Map<String, Value> members = RecordJson.toMembers("the line", RecordJson.parseValue(line));
      boolean hasSavedKey =
          rules.getKeyNames().isEmpty() && members.containsKey(ColumnRules.GENERATED_KEY_NAME);
      boolean isErrorLine =
          Set.of(ERROR_NAME, ColumnRules.GENERATED_KEY_NAME).containsAll(members.keySet())
              && (hasSavedKey
                  || (members.get(ERROR_NAME) instanceof Value.StringValue error
                      && error.value().startsWith("line ")));
      return isErrorLine ? members : Map.of();
    } catch (CurieException _) {
      return Map.of(); // It is rejected as a row.
    }
  }

  /** Returns null for a rejected row that may have lost its saved key. */
  private @Nullable String generateKey() {
    String savedKey = findErrorMember(ColumnRules.GENERATED_KEY_NAME);
    rowCount++;
    if (savedKey != null) {
      return savedKey.isEmpty() ? null : savedKey;
    }
    String error = findErrorMember(ERROR_NAME);
    boolean hadNoGeneratedKey =
        !hasSavedKeys && error != null && error.contains(NO_GENERATED_KEY_SUFFIX);
    return requiresSavedKeys && !hadNoGeneratedKey ? null : rules.generateKey(rowCount);
  }

  private @Nullable String findErrorMember(String name) {
    return errorMembers.get(name) instanceof Value.StringValue text ? text.value() : null;
  }

  private KeyedContent parseRecord(Value object, @Nullable String generatedKey) {
    if (generatedKey == null && rules.getKeyNames().isEmpty()) {
      throw CurieException.invalidRequest(UNSAVED_KEY_ERROR);
    }
    Map<String, Value> members = new HashMap<>(RecordJson.toMembers("the line", object));
    String key = generatedKey == null ? extractKey(members) : generatedKey;
    boolean isExport =
        members.containsKey(RecordJson.FIELDS)
            && (rules.hasDefaultKey() || members.containsKey(ExportBase.NAME));
    Set<FieldPath> missingPaths = new HashSet<>();
    RecordContent original =
        isExport
            ? RecordJson.parse(object)
            : new RecordContent(RecordJson.listLeaves(members), false);
    RecordContent content = mapper.mapFields(original, missingPaths::add);
    ExportBase base = isExport && usesBase ? parseBase(members) : null;
    boolean isWholeRecord = base != null && !base.isMissing();
    return new KeyedContent(
        key,
        content,
        base,
        /* cells= */ null,
        /* isResaved= */ false,
        /* isUnicode= */ true,
        mapper.mapOriginalPaths(original),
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

  private static ExportBase parseBase(Map<String, Value> members) {
    Value member = members.get(ExportBase.NAME);
    if (member != null) {
      return ExportBase.parse(member.asString());
    }
    return members.containsKey(RecordJson.CONTEXT) ? ExportBase.UNTYPED : ExportBase.MISSING;
  }

  /** Returns the only member that matches {@code name}, or {@code name} if none does. */
  private String findKeySpelling(String name, Set<String> memberNames) {
    List<ColumnRules.NameMatch> matches =
        memberNames.stream()
            .filter(other -> ColumnNames.isSameName(other, name))
            .sorted()
            .map(other -> new ColumnRules.NameMatch("--key", ColumnNames.getMatchKey(name), other))
            .toList();
    String ambiguity = rules.findAmbiguity(matches);
    if (ambiguity != null) {
      throw CurieException.invalidRequest(ambiguity);
    }
    return matches.isEmpty() ? name : matches.getFirst().spelling();
  }

  /** Returns the key. A single key member is removed; those of a composite key stay as fields. */
  private String extractKey(Map<String, Value> members) {
    List<Value> parts = new ArrayList<>();
    for (String name : rules.getKeyNames()) {
      String spelling = members.containsKey(name) ? name : findKeySpelling(name, members.keySet());
      Value part = members.get(spelling);
      String text =
          switch (part) {
            case Value.StringValue string -> string.value();
            case Value.NumberValue number -> number.text();
            case null, default -> "";
          };
      if (part == null || text.isEmpty() || mapper.isMissing(FieldPath.of(spelling), part)) {
        throw CurieException.invalidRequest("the member " + name + " " + MISSING_KEY_ERROR);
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
