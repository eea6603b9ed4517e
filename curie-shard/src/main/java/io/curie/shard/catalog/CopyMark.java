package io.curie.shard.catalog;

import io.curie.protocol.Value;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * States that {@code table} has received records of {@code source}, directly or from a copy.
 *
 * @param backupDigest identifies the backup that was read; null if {@link #omitsOrigins}
 */
public record CopyMark(String table, String source, @Nullable String backupDigest, State state) {
  /** Of concurrent states, the greatest applies. */
  public enum State {
    /** The table was empty in all sites after the copy, and was created again. */
    FORMER,
    FINISHED,
    /** The table may receive further records. */
    RUNNING;

    static State parse(List<Value> items) {
      return items.isEmpty()
          ? FINISHED
          : valueOf(items.getFirst().asString().toUpperCase(Locale.ROOT));
    }

    public Value toDefinition() {
      return Value.from(this == FINISHED ? List.of() : List.of(name().toLowerCase(Locale.ROOT)));
    }
  }

  /**
   * Returns whether {@code table} may lack marks for the tables that {@code source} had copied.
   * Release 0.3.0 wrote none, and a salvage without the catalog does not name them.
   */
  boolean omitsOrigins() {
    return backupDigest == null;
  }

  /** Returns the key of the {@link FormerWrites} that precede the state {@link State#FORMER}. */
  public String getWritesKey() {
    return Catalog.getFormerWritesKey(table) + "/" + source;
  }

  public String getKey() {
    return "copy/" + table + "/" + source + (backupDigest == null ? "" : "/" + backupDigest);
  }
}
