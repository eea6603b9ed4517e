package io.curie.cli.transfer;

import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request.ImportRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a dry run would have written to the keys that occur in several rows. Thread-safe, if each
 * key has one thread at a time.
 */
final class DryRunHistory {
  /** Beyond this many imports or this record size, one replacement stands for them all. */
  private static final int MAX_IMPORT_COUNT = 8;

  private static final int MAX_RECORD_BYTES = 64 << 10;

  /** The {@code imports} of a record that has values at {@code storedPaths} in the table. */
  private record History(List<FieldPath> storedPaths, List<ImportRecord> imports) {}

  private final Map<String, History> historiesByKey = new ConcurrentHashMap<>();
  private Predicate<String> mayRepeat = _ -> true;

  void setRepeatedKeys(Set<String> keys) {
    mayRepeat = keys::contains;
  }

  /** Returns the imports to preview for {@code next}, which is the last of them. */
  List<ImportRecord> listImports(ImportRecord next) {
    History history = historiesByKey.get(next.key());
    return history == null
        ? List.of(next)
        : Stream.concat(history.imports().stream(), Stream.of(next)).toList();
  }

  void addImport(ImportRecord request, ImportPreview preview) {
    if (preview.after() == null || !mayRepeat.test(request.key())) {
      return;
    }
    History history = historiesByKey.get(request.key());
    List<FieldPath> storedPaths =
        history == null ? listStoredPaths(preview) : history.storedPaths();
    List<ImportRecord> imports = listImports(request);
    if (imports.size() > MAX_IMPORT_COUNT
        || (imports.size() > 1 && preview.after().length > MAX_RECORD_BYTES)) {
      var row =
          new RecordImport(
              RecordImport.Mode.REPLACE,
              RecordContent.fromBody(preview.after()),
              storedPaths,
              null);
      imports = List.of(new ImportRecord(request.table(), request.key(), row, null, null));
    }
    historiesByKey.put(request.key(), new History(storedPaths, imports));
  }

  private static List<FieldPath> listStoredPaths(ImportPreview preview) {
    return List.copyOf(FieldPaths.listAllPaths(preview.decodeBefore().fields()));
  }
}
