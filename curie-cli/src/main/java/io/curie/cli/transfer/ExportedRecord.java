package io.curie.cli.transfer;

import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.TypedValue;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A record of an export.
 *
 * @param data has the context, and the fields that the user's writing group shows
 * @param readOnlyFields the top-level fields that only the user's other groups show
 * @param widerContent the result of a read without a context, which has those fields
 */
record ExportedRecord(RecordData data, List<FieldPath> readOnlyFields, RecordContent widerContent) {
  static ExportedRecord create(RecordData data) {
    return new ExportedRecord(data, List.of(), RecordContent.EMPTY);
  }

  /** Adds those of {@code hiddenFields} that only {@code widerContent} has. */
  static ExportedRecord create(
      RecordData data, RecordContent widerContent, List<FieldPath> hiddenFields) {
    RecordContent content = data.decodeContent();
    List<FieldPath> readOnlyFields =
        hiddenFields.stream()
            .filter(field -> FieldPaths.getSubtree(content.fields(), field).isEmpty())
            .filter(field -> !FieldPaths.getSubtree(widerContent.fields(), field).isEmpty())
            .toList();
    return new ExportedRecord(data, readOnlyFields, widerContent);
  }

  RecordContent decodeContent() {
    RecordContent content = data.decodeContent();
    if (readOnlyFields.isEmpty()) {
      return content;
    }
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>(content.fields());
    NavigableSet<FieldPath> sharedPaths = new TreeSet<>(content.sharedPaths());
    for (FieldPath field : readOnlyFields) {
      fields.putAll(FieldPaths.getSubtree(widerContent.fields(), field));
      widerContent.sharedPaths().stream()
          .filter(path -> path.startsWith(field))
          .forEach(sharedPaths::add);
    }
    return new RecordContent(fields, content.deletedConcurrently(), sharedPaths);
  }

  /** Returns whether the fields are a state that the record had, and no mix of two. */
  boolean isSingleState() {
    return decodeContent().fields().equals(widerContent.fields());
  }
}
