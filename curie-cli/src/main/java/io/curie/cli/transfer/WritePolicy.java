package io.curie.cli.transfer;

import org.jspecify.annotations.Nullable;

/**
 * What a row may do to the values of an existing record.
 *
 * @param emptyCells null if the user did not choose
 */
public record WritePolicy(Mode mode, @Nullable EmptyCells emptyCells) {
  public static final WritePolicy DEFAULT = new WritePolicy(Mode.MERGE, null);
  public static final WritePolicy RESTORE = new WritePolicy(Mode.RESTORE, null);

  /** The values that a row replaces. */
  public enum Mode {
    /** Only those that its baseline shows it to have seen. */
    MERGE,
    /** Also any value of its fields, unless it was exported from that record. */
    OVERWRITE,
    /** All: the record becomes equal to the row. */
    REPLACE,
    /** None, and it adds none: an existing record must equal the row. For generated keys. */
    CREATE,
    /** None, but a record that exceeds the size limits is written in several updates. */
    RESTORE
  }

  /** What an empty cell does to an existing value. */
  public enum EmptyCells {
    CLEAR,
    KEEP
  }
}
