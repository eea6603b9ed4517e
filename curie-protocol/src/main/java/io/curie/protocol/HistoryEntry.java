package io.curie.protocol;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One write to a record.
 *
 * @param id identifies the entry within its record, in all sites; later entries have lower ids
 * @param timeMillis the wall time of the node that accepted the write
 * @param token the name of the write's token
 * @param job the write's job, or for {@link Operation#REVERT} the job that it undid
 * @param valuesOmitted whether the values were too large to keep, so that {@code changes} is empty
 */
@Encoded
public record HistoryEntry(
    String id,
    long timeMillis,
    String site,
    String token,
    @Nullable String user,
    @Nullable String job,
    Operation operation,
    List<FieldChange> changes,
    boolean valuesOmitted) {

  /** The ordinals are part of the disk and wire formats. */
  public enum Operation {
    CREATE,
    UPDATE,
    DELETE,
    REVERT;

    public String getWireName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
