package io.curie.cli.transfer;

import static io.curie.protocol.FieldPaths.findOverlap;
import static io.curie.protocol.FieldPaths.getSubtree;
import static io.curie.protocol.FieldPaths.listAllPaths;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.curie.cli.transfer.KeyedContent.Absence;
import io.curie.cli.transfer.WritePolicy.EmptyCells;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.RecordImport.Mode;
import io.curie.protocol.Request.ImportRecord;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Translates rows and the command's options into imports, and a site's refusals into advice. */
record ImportRequests(String table, Origin origin, WritePolicy policy) {
  private static final List<TypedValue> EMPTY_OBJECT =
      List.of(TypedValue.plain(new Value.ObjectValue(Map.of())));

  /** Throws {@link CurieException} if {@code row} is refused whatever its record holds. */
  void checkRow(KeyedContent row) {
    if (policy.mode() == Mode.REPLACE && ExportBase.UNTYPED.equals(row.base())) {
      throw CurieException.invalidRequest(
          "the output of scan or get does not show which fields are sets, counters or unselected; use `curie export` for --replace");
    }
    if (policy.mode() == Mode.REPLACE
        && row.base() != null
        && row.base().digests().hasUnknownHiddenFields()) {
      throw CurieException.invalidRequest(
          "the exporting site did not report its token's hidden fields, which --replace would remove; export again with an admin token, or from an upgraded site");
    }
    CellDigests.Matcher cells = findExportedCells(row);
    if (cells == null) {
      EditedCells.checkForeignRow(row);
    } else if (hasReadOnlyFields(row)) {
      SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>(row.content().fields());
      fields.putAll(row.unconvertedFields());
      for (FieldPath root :
          fields.keySet().stream().map(ImportRequests::getRoot).distinct().toList()) {
        if (isReadOnly(row, root) && !cells.hasConflictValues(getSubtree(fields, root))) {
          throw createReadOnlyError(root);
        }
      }
    }
  }

  private boolean hasReadOnlyFields(KeyedContent row) {
    return row.base() != null && row.base().digests().hasHiddenFields() && isEdit(row);
  }

  /** The site would take such a field for an edit, because the row's context has not read it. */
  private boolean isReadOnly(KeyedContent row, FieldPath path) {
    return hasReadOnlyFields(row) && requireNonNull(row.base()).digests().wasReadOnly(path);
  }

  private static FieldPath getRoot(FieldPath path) {
    return FieldPath.of(path.segments().getFirst());
  }

  private static CurieException createReadOnlyError(FieldPath path) {
    return CurieException.invalidRequest(
        "%s was changed in the file, but the exporting user could only read it; change it with `curie update`, and set --skip %1$s to import the other fields"
            .formatted(getRoot(path)));
  }

  /** Returns whether {@code row} is written as it is, if its record is absent. */
  boolean mayCreateUnread(KeyedContent row) {
    CellDigests.Matcher cells = findExportedCells(row);
    return !isEdit(row) && (cells == null || !EditedCells.hasEditedCell(row, cells));
  }

  /** Returns whether only the differences of {@code row} from its export are written. */
  boolean isEdit(KeyedContent row) {
    return (policy.mode() == Mode.MERGE || policy.mode() == Mode.OVERWRITE)
        && row.base() != null
        && row.base().isFrom(origin, row.key());
  }

  ImportRecord createCreation(String key, RecordContent content) {
    return new ImportRecord(table, key, new RecordImport(Mode.CREATE, content), null, null);
  }

  /** Returns the request of {@code row} as far as it does not depend on the record. */
  ImportRecord createDraft(KeyedContent row) {
    return createRequest(row, List.of());
  }

  /**
   * Checks the cells of {@code row}, and resolves the options' names among the {@code stored}
   * paths.
   *
   * @throws CurieException if the row is refused
   */
  ImportRecord createFinal(KeyedContent row, RecordContent stored) {
    CellDigests.Matcher cells = findExportedCells(row);
    KeyedContent checked = cells == null ? row : EditedCells.interpretRow(row, cells, stored);
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>(checked.content().fields());
    if (row.base() != null && !row.base().isMissing()) {
      // An object that lost its only exported member says nothing about its other members.
      fields
          .entrySet()
          .removeIf(
              field ->
                  field.getValue().equals(EMPTY_OBJECT)
                      && (policy.emptyCells() == EmptyCells.KEEP || !isCovered(row, field.getKey()))
                      && !findOverlap(stored.fields(), field.getKey()).isEmpty());
    }
    Set<FieldPath> rowPaths = listAllPaths(fields);
    // A value that is hidden, or in the way of the row's, goes only if the site replaces its field.
    List<FieldPath> absentPaths =
        listAllPaths(stored.fields()).stream()
            .filter(path -> !rowPaths.contains(path) && isCovered(row, path))
            .filter(
                path ->
                    !stored.fields().containsKey(path)
                        || !findOverlap(fields, path).isEmpty()
                        || isCleared(row, path))
            .toList();
    for (FieldPath path : absentPaths) {
      if (isReadOnly(row, path)
          && getSubtree(fields, getRoot(path)).isEmpty()
          && stored.fields().containsKey(path)) {
        throw createReadOnlyError(path);
      }
    }
    return createRequest(
        row.withContent(row.content().withFields(fields)),
        absentPaths.stream().filter(path -> !isReadOnly(row, path)).toList());
  }

  /** Returns why {@code row} is not written, or null if its {@code preview} allows that. */
  @Nullable String findRefusal(KeyedContent row, ImportPreview preview) {
    FieldPath path = preview.path();
    return switch (preview.outcome()) {
      case CREATED, UNCHANGED, CONFLICTED, OUTDATED -> null;
      case UPDATED -> lacksBase(row) ? describeMissingBase("the row") : null;
      case FAILED -> formatFailure(requireNonNull(preview.failure()));
      case OTHER_VALUE ->
          lacksBase(row)
              ? describeMissingBase(String.valueOf(path))
              : "the key already exists with another value of %s; correct the key, edit a new export, or set --overwrite to replace it unread"
                  .formatted(path);
      case UNNAMED_VALUE ->
          "the row would remove values of %s that are skipped or were not exported; import all of %1$s, or resolve its conflict first"
              .formatted(path);
      case MEMBER_OF_CONFLICT ->
          "the row removes a member of %s, but %1$s is in conflict; resolve that first"
              .formatted(path);
      case CHANGED_COUNTER -> describeDoubleChange("counter", path);
      case CHANGED_CONFLICT -> describeDoubleChange("conflict", path);
      case CHANGED_VALUE ->
          "%s was cleared in the file but changed in the table; edit a new export, or set --skip %1$s to import the other fields"
              .formatted(path);
      case DELETED ->
          "the record was deleted since the export"
              + (preview.before() == null
                  ? "; to create it again, set --replace"
                  : ", and its key may now name another one; edit a new export");
      case INVALID_CONTEXT ->
          "the export's context is no longer valid, as after a rotation of the secret, or a site's rollback or loss; edit a new export";
    };
  }

  static String formatFailure(Response.Failure failure) {
    return failure.code().getWireName() + ": " + failure.message();
  }

  private ImportRecord createRequest(KeyedContent row, List<FieldPath> absentPaths) {
    if (!isEdit(row)) {
      Mode mode = lacksBase(row) ? Mode.MERGE : policy.mode();
      return new ImportRecord(
          table, row.key(), new RecordImport(mode, row.content(), absentPaths, null), null, null);
    }
    ExportBase base = requireNonNull(row.base());
    SortedMap<FieldPath, List<TypedValue>> unconverted = new TreeMap<>(row.unconvertedFields());
    unconverted.entrySet().removeIf(row.content().fields().entrySet()::contains);
    RecordContent content = row.content();
    if (hasReadOnlyFields(row)) {
      unconverted.keySet().removeIf(path -> isReadOnly(row, path));
      content =
          content.withFields(Maps.filterKeys(content.fields(), path -> !isReadOnly(row, path)));
    }
    var export =
        new RecordImport.Export(
            base.exportId(), listUneditedConflicts(row), new RecordContent(unconverted, false));
    var edit = new RecordImport(Mode.EDIT, content, absentPaths, export);
    return new ImportRecord(table, row.key(), edit, base.context(), null);
  }

  private List<FieldPath> listUneditedConflicts(KeyedContent row) {
    CellDigests.Matcher cells =
        row.content().estimateStepCount() == 1 ? null : findExportedCells(row);
    if (cells == null) {
      return List.of();
    }
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>(row.content().fields());
    fields.putAll(row.unconvertedFields());
    return FieldPaths.listRoots(fields).stream()
        .filter(root -> !isReadOnly(row, root))
        .filter(
            root -> cells.hasConflict(root) && cells.hasConflictValues(getSubtree(fields, root)))
        .toList();
  }

  private CellDigests.@Nullable Matcher findExportedCells(KeyedContent row) {
    return row.base() == null ? null : row.base().digests().findMatcher(origin, row.key());
  }

  private static boolean isCovered(KeyedContent row, FieldPath path) {
    return row.absences().apply(path) != Absence.SKIPPED
        && (row.base() == null || row.base().isSelected(path));
  }

  private boolean isCleared(KeyedContent row, FieldPath path) {
    if (policy.mode() == Mode.REPLACE) {
      return true;
    }
    Absence absence = row.absences().apply(path);
    if ((absence != Absence.EMPTY && !wasExtraField(row, path))
        || policy.emptyCells() == EmptyCells.KEEP) {
      return false;
    }
    // A user who empties that cell to resolve a conflict may not have seen its other fields.
    if (absence == Absence.EMPTY_EXTRA && isEdit(row)) {
      throw CurieException.invalidRequest(
          "%s is empty, but held the field %s; copy it from the export, set --empty keep, or write {\"fields\":{}} there to remove its fields"
              .formatted(CsvHeader.EXTRA_NAME, path));
    }
    if (isEdit(row) || policy.mode() != Mode.OVERWRITE) {
      return isEdit(row);
    }
    if (lacksBase(row)) {
      throw CurieException.invalidRequest(describeMissingBase(path.toString()));
    }
    if (policy.emptyCells() == null) {
      throw CurieException.invalidRequest(
          "%s is empty in the row, but has a value in the table; set --empty clear to remove such values, or --empty keep"
              .formatted(path));
    }
    return true;
  }

  /** A removed column clears no field, but a member that was removed from {@code _extra} does. */
  private boolean wasExtraField(KeyedContent row, FieldPath path) {
    CellDigests.Matcher cells = findExportedCells(row);
    return cells != null && cells.wasExtraField(path) && !row.originalPaths().containsValue(path);
  }

  private boolean lacksBase(KeyedContent row) {
    return policy.mode() != Mode.REPLACE && row.base() != null && row.base().isMissing();
  }

  private static String describeMissingBase(String subject) {
    return ("%s differs from the table, and without %s the export does not show which of them is newer;"
            + " export again, or revert later edits with --overwrite --skip %2$s")
        .formatted(subject, ExportBase.NAME);
  }

  private static String describeDoubleChange(String fieldKind, @Nullable FieldPath path) {
    return ("the %s %s changed both in the file and in the table, so this row was not written;"
            + " edit a new export, or set --skip %2$s to import the other fields")
        .formatted(fieldKind, path);
  }
}
