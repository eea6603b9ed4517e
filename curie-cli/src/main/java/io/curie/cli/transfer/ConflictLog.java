package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.curie.crdt.ContextAuthenticator;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write-ahead log of the updates that add values to a row's conflicts. By its values alone, a
 * partly written conflict equals a whole one that a user has resolved.
 */
interface ConflictLog {
  /**
   * The two states in which a crash can leave a row unfinished.
   *
   * @param stateTag of the record before the update; any write changes it
   * @param nextContentHash of the record after the update, or null if that finishes the row
   */
  record Entry(long stateTag, @Nullable Long nextContentHash) {
    static Entry create(RecordData stored, List<FieldEdit> edits, boolean isLast) {
      RecordContent next = null;
      if (!isLast) {
        var simulation = new RecordSimulation(stored.decodeContent());
        if (edits.stream().anyMatch(FieldEdit.Unset.class::isInstance)) {
          simulation.applyUpdate(new Update(edits, false, null, Requirement.NONE), false);
        } else {
          simulation.addValues(edits);
        }
        next = simulation.getContent();
      }
      return new Entry(getStateTag(stored.context()), next == null ? null : hashContent(next));
    }

    /** Returns whether the row is unfinished, and only the import has written its record. */
    boolean matchesRecord(RecordContent stored, byte[] context) {
      return stateTag == getStateTag(context)
          || (nextContentHash != null && nextContentHash == hashContent(stored));
    }

    private static long getStateTag(byte[] context) {
      return Longs.fromByteArray(ContextAuthenticator.getStateTag(context));
    }

    private static long hashContent(RecordContent content) {
      return Hashing.sha256().hashString(RecordJson.format(null, content, null), UTF_8).asLong();
    }
  }

  /** Returns the last entry of {@code key}. Without one, nobody has seen the row's conflicts. */
  @Nullable Entry findEntry(String key);

  /** Stores {@code entriesByKey} durably. Call it before their updates are sent. */
  void saveEntries(Map<String, Entry> entriesByKey) throws IOException;
}
