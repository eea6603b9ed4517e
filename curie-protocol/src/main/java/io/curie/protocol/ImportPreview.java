package io.curie.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link Request.ImportRecord} would do.
 *
 * @param path the field that causes a refusal, if {@code outcome} is about one
 * @param failure the error of the write; null if it would succeed
 * @param before the encoded {@link RecordBody}; null if the record is absent
 * @param after likewise; null if nothing would be written
 */
@Encoded
public record ImportPreview(
    Outcome outcome,
    @Nullable FieldPath path,
    Response.@Nullable Failure failure,
    byte @Nullable [] before,
    byte @Nullable [] after) {
  /** The effect of a row, or the cause of its refusal. The ordinal is the code on the wire. */
  public enum Outcome {
    CREATED,
    UPDATED,
    UNCHANGED,
    /** Updated, and a field that changed both in the row and in the record keeps both values. */
    CONFLICTED,
    /** The row has no new edit, and differs from the record. */
    OUTDATED,
    /** An update with the row's values would fail too. */
    FAILED,
    /** The field has another value, which the mode does not replace. */
    OTHER_VALUE,
    /** Writing the field would remove a value that the row does not name. */
    UNNAMED_VALUE,
    /** The row removes a member of this field, which is in conflict. */
    MEMBER_OF_CONFLICT,
    /** The row edits a counter that was replaced, or edited by another copy of the row. */
    CHANGED_COUNTER,
    /** The row resolves or edits a conflict that has changed since the export. */
    CHANGED_CONFLICT,
    /** The row removes a value that has changed since the export. */
    CHANGED_VALUE,
    /** The exported record was deleted, and its key may have been used again. */
    DELETED,
    /** The context is from another record, secret or branch. */
    INVALID_CONTEXT
  }

  /** Returns the record before the import, which is empty if it is absent. */
  public RecordContent decodeBefore() {
    return before == null ? RecordContent.EMPTY : RecordContent.fromBody(before);
  }
}
