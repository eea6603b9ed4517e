package io.curie.cli.verify;

import org.jspecify.annotations.Nullable;

/**
 * One finding of a verification.
 *
 * @param table the affected table, or null if the finding concerns a partition
 * @param key the affected record, or null if the finding concerns a definition or a count
 */
public record Difference(@Nullable String table, @Nullable String key, String description) {
  @Override
  public String toString() {
    return table == null
        ? description
        : table + (key == null ? "" : "/" + key) + ": " + description;
  }
}
