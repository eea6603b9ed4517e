package io.curie.cli.transfer;

import io.curie.cli.transfer.CsvHeader.Column;
import io.curie.cli.transfer.PostgresqlRows.Line;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the output of PostgreSQL's {@code COPY TO} with {@code HEADER}. A program wrote it, so each
 * cell is exact, and no row is taken for a title, a total or a note.
 */
final class PostgresqlReader implements RowReader {
  private static final String TRUNCATION_ERROR = "the input ended without a line end";

  private final PostgresqlRows rows;
  private final ColumnRules rules;
  private final CsvHeader header;
  private boolean requiresSavedKeys;
  private long rowCount;

  PostgresqlReader(TextInput input, Format format, ColumnRules rules, Consumer<String> remarks)
      throws IOException {
    this.rules = rules;
    rows = new PostgresqlRows(input, format, rules.getRowOptions());
    Line line = rows.readLine();
    if (line == null) {
      throw new IllegalArgumentException("the file is empty; run COPY with the option HEADER");
    }
    List<String> titles =
        line.cells().stream().map(cell -> Objects.requireNonNullElse(cell, "")).toList();
    checkTitles(titles, line.number());
    header = new CsvHeader(titles, rules);
    if (header.isExport()) {
      throw new IllegalArgumentException(
          "this file has the columns of an export; set --format csv");
    }
    remarks.accept("header in line " + line.number() + ": " + header.describeFields());
  }

  /** Without {@code HEADER} the first line is a record, which no message may quote. */
  private void checkTitles(List<String> titles, long lineNumber) {
    Collection<String> names =
        rules.getKeyNames().isEmpty() ? rules.getOptionsByName().keySet() : rules.getKeyNames();
    if (names.isEmpty()) {
      if (rules.getRowOptions().headerLineNumber() == null && !rows.hasRejectedRows()) {
        throw new IllegalArgumentException(
            "line 1 may be a header or a record; run COPY with the option HEADER, and set --header-row 1");
      }
    } else if (titles.stream()
        .map(title -> rules.parseTitle(title).name())
        .noneMatch(title -> names.stream().anyMatch(name -> ColumnNames.isSameName(title, name)))) {
      throw new IllegalArgumentException(
          "line %d has no column named %s; run COPY with the option HEADER, name the key column with --key, or correct --format or --separator"
              .formatted(lineNumber, String.join(" or ", names)));
    }
    if (titles.stream().anyMatch(title -> CsvText.stripPadding(title).isEmpty())) {
      throw new IllegalArgumentException("line " + lineNumber + " has a column without a name");
    }
  }

  @Override
  public boolean mayBeExport() {
    return false;
  }

  @Override
  public void requireSavedKeys() {
    requiresSavedKeys = true;
  }

  @Override
  public Row.@Nullable Unparsed readRow(long afterLineNumber) {
    while (true) {
      Line line = rows.readLine();
      if (line == null) {
        return null;
      }
      if (isBlank(line)) {
        continue;
      }
      rowCount++;
      if (line.number() > afterLineNumber) {
        String generatedKey = header.getKeyColumns().isEmpty() ? getGeneratedKey(line) : null;
        return new Row.Unparsed(
            line.number(),
            line.cells().stream().map(PostgresqlRows::formatCell).toList(),
            generatedKey,
            () -> parseRecord(line, generatedKey));
      }
    }
  }

  /** In a table of one column, an empty line is a row. */
  private boolean isBlank(Line line) {
    return header.getTitles().size() > 1
        && line.cells().size() == 1
        && Objects.requireNonNullElse(line.cells().getFirst(), "").isEmpty();
  }

  /** Returns an empty key if a rejected row may have lost its own. */
  private String getGeneratedKey(Line line) {
    if (header.getReservedIndex(ColumnRules.GENERATED_KEY_NAME) >= 0) {
      return getReservedCell(ColumnRules.GENERATED_KEY_NAME, line);
    }
    return requiresSavedKeys && !getReservedCell(ERROR_NAME, line).contains(NO_GENERATED_KEY_SUFFIX)
        ? ""
        : rules.generateKey(rowCount);
  }

  private String getReservedCell(String name, Line line) {
    int index = header.getReservedIndex(name);
    return index < 0 || index >= line.cells().size()
        ? ""
        : Objects.requireNonNullElse(line.cells().get(index), "");
  }

  private KeyedContent parseRecord(Line line, @Nullable String generatedKey) {
    checkShape(line);
    if (generatedKey != null && generatedKey.isEmpty()) {
      throw CurieException.invalidRequest(UNSAVED_KEY_ERROR);
    }
    String key =
        generatedKey == null ? header.parseKey(column -> parseCell(column, line)) : generatedKey;
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    for (Column column : header.getFieldColumns()) {
      TypedValue value = parseCell(column, line);
      if (value != null) {
        RecordContent.addLeaves(column.path(), value, fields);
      }
    }
    fields.values().removeIf(ColumnType::isEmptySet);
    FieldPaths.checkNesting(fields);
    return new KeyedContent(
        key,
        new RecordContent(fields, /* deletedConcurrently= */ false),
        /* base= */ null,
        /* cells= */ null,
        /* isResaved= */ false,
        /* isUnicode= */ true,
        Map.of(),
        Map.of(),
        header::explainAbsence);
  }

  private void checkShape(Line line) {
    // COPY ends each row with a line end, but an editor may drop the last one of rejected rows.
    if (rows.hasRejectedRows()
        ? getReservedCell(ERROR_NAME, line).contains(TRUNCATION_ERROR)
        : line.isUnterminated()) {
      throw CurieException.invalidRequest(
          "%s, so this row may be truncated; once it is complete, empty its %s in the file of rejected rows"
              .formatted(TRUNCATION_ERROR, ERROR_NAME));
    }
    List<String> titles = header.getTitles();
    if (line.cells().size() != titles.size()) {
      throw CurieException.invalidRequest(
          "the row has %d cells, but the header has %d"
              .formatted(line.cells().size(), titles.size()));
    }
    int keyIndex = header.getLabelIndex();
    if (!rules.getRowOptions().hasSingleHeader()
        && titles.get(keyIndex).equals(line.cells().get(keyIndex))) {
      throw CurieException.invalidRequest(
          "this row may be the header of a further file; remove it, or set --single-header if it is a record");
    }
  }

  private @Nullable TypedValue parseCell(Column column, Line line) {
    String cell = line.cells().get(column.index());
    return cell == null ? null : header.parseCell(column, cell);
  }

  @Override
  public String formatRejectsHeader() {
    String keyTitle = header.getKeyColumns().isEmpty() ? ColumnRules.GENERATED_KEY_NAME : null;
    return CsvText.formatRow(header.addError(header.getTitles(), keyTitle, ERROR_NAME));
  }

  @Override
  public String formatRejectedRow(Row row, String error) {
    String key = row.generatedKey() == null ? null : CsvText.quoteCell(row.generatedKey());
    return String.join(",", header.addError(row.source(), key, CsvText.quoteCell(error))) + "\r\n";
  }
}
