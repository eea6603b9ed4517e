package io.curie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a revert does to one record.
 *
 * @param changes empty if nothing of the job is left to undo
 * @param keptFields the job's fields that stay as they are, because another write has changed them
 * @param failure why the record was not reverted, or null
 */
@Encoded
public record RevertResult(
    String key,
    List<FieldChange> changes,
    boolean isDeleted,
    List<FieldPath> keptFields,
    Response.@Nullable Failure failure) {

  /** Returns whether the revert has written the record, or in a dry run would write it. */
  public boolean isChanged() {
    return isDeleted || !changes.isEmpty();
  }

  public static RevertResult ofFailure(String key, Response.Failure failure) {
    return new RevertResult(key, List.of(), /* isDeleted= */ false, List.of(), failure);
  }
}
