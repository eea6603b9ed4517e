package io.curie.cli.transfer;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A record to write.
 *
 * @param base null unless the row was exported
 * @param cells the text of each field's cell; null unless the row is from a CSV file
 * @param isResaved whether a program has saved this row of a CSV export, as its quotes show
 * @param isUnicode whether the file shows that no encoding has dropped whole texts from it
 * @param originalPaths the path in the file of each field that {@code --rename} has moved
 * @param unconvertedFields what fields of an exported row would be without declared types and
 *     missing markers
 * @param absences tells why {@code content} has no value at a path
 */
public record KeyedContent(
    String key,
    RecordContent content,
    @Nullable ExportBase base,
    @Nullable Map<FieldPath, String> cells,
    boolean isResaved,
    boolean isUnicode,
    Map<FieldPath, FieldPath> originalPaths,
    Map<FieldPath, List<TypedValue>> unconvertedFields,
    Function<FieldPath, Absence> absences) {

  /** The reason why a row has no value for a field. */
  enum Absence {
    /** The row states that there is none. */
    EMPTY,
    /** The file does not mention the field. */
    UNMENTIONED,
    /** The field has no column, and the cell that holds such fields is empty. */
    EMPTY_EXTRA,
    /** The user excluded the field from the import. */
    SKIPPED
  }

  public KeyedContent {
    Limits.checkKey(key);
  }

  public KeyedContent(String key, RecordContent content) {
    this(key, content, null, null, false, true, Map.of(), Map.of(), _ -> Absence.UNMENTIONED);
  }

  KeyedContent withContent(RecordContent newContent) {
    return new KeyedContent(
        key,
        newContent,
        base,
        cells,
        isResaved,
        isUnicode,
        originalPaths,
        unconvertedFields,
        absences);
  }
}
