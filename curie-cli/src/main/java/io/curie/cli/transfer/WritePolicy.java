package io.curie.cli.transfer;

import io.curie.protocol.RecordImport.Mode;
import org.jspecify.annotations.Nullable;

/**
 * What a row may do to the values of an existing record.
 *
 * @param mode that of a row which was not exported from its record, or with {@code REPLACE}, of all
 * @param emptyCells null if the user did not choose
 */
public record WritePolicy(Mode mode, @Nullable EmptyCells emptyCells) {
  public static final WritePolicy DEFAULT = new WritePolicy(Mode.MERGE, null);

  /** What an empty cell does to an existing value. */
  public enum EmptyCells {
    CLEAR,
    KEEP
  }
}
