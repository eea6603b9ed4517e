package io.curie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of an import, which applies to its record whole or not at all.
 *
 * @param absentPaths the paths at which the row has no value on purpose. A displayed field among
 *     them is removed. A row is refused if it would remove a value at a path that is neither among
 *     these nor in {@code content}.
 * @param export present if and only if {@code mode} is {@link Mode#EDIT}
 */
@Encoded
public record RecordImport(
    Mode mode, RecordContent content, List<FieldPath> absentPaths, @Nullable Export export) {
  /** What a row does to an existing record. The ordinal is the mode's code on the wire. */
  public enum Mode {
    /** Nothing: the record must be absent. */
    CREATE,
    /** Adds the fields that the record lacks, if no other field of the row differs. */
    MERGE,
    /** Replaces the values that differ. */
    OVERWRITE,
    /**
     * Also replaces types, the conflicts of enclosing objects, and {@code deleted_concurrently}.
     */
    REPLACE,
    /** Like a form, writes what differs from the read of its context. The record must exist. */
    EDIT
  }

  /**
   * What the context of an exported row does not tell.
   *
   * @param id is shared by the copies of the row, whose edit of a counter counts once
   * @param uneditedConflicts the conflicts whose values are all as they were exported
   * @param unconverted what fields were before the importer converted or dropped them. A field is
   *     unedited if the read displayed that value.
   */
  @Encoded
  public record Export(
      @Encoded.Fixed long id, List<FieldPath> uneditedConflicts, RecordContent unconverted) {}

  public RecordImport {
    absentPaths = List.copyOf(absentPaths);
    FieldPaths.checkNesting(content.fields());
    if ((mode == Mode.EDIT) != (export != null)) {
      throw CurieException.invalidRequest("mode edit needs export, and no other mode accepts it");
    }
  }

  /** Creates a row that removes no field. */
  public RecordImport(Mode mode, RecordContent content) {
    this(mode, content, List.of(), null);
  }
}
