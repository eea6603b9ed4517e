package io.curie.cli.verify;

import org.jspecify.annotations.Nullable;

/**
 * One finding of a verification.
 *
 * @param key the affected record, or null if the finding concerns a definition or a count
 */
public record Difference(String table, @Nullable String key, String description) {
  @Override
  public String toString() {
    return table + (key == null ? "" : "/" + key) + ": " + description;
  }
}
