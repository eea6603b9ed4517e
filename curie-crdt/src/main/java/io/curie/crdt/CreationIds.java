package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells a record from an earlier one with its key. A creation writes an existence entry, which
 * edits leave alone and a delete removes.
 */
public final class CreationIds {
  private CreationIds() {}

  /**
   * Returns an id for each concurrent creation of {@code record}, and none if it survived a delete.
   * An id omits the actor, which a rejoin can change.
   */
  public static List<Integer> listIds(CrdtRecord record) {
    List<Integer> ids = new ArrayList<>(1);
    for (Entry entry : record.openReader().list(EntryKey.EXISTENCE_KEY)) {
      if (entry.valueLength() == 0 && ids.size() < Actor.MAX_SITE_COUNT) {
        long timeHash = Summary.mixBits(entry.stamp().timestampMillis());
        ids.add(Long.hashCode(Summary.mixBits(timeHash + entry.getDot().sequence())));
      }
    }
    return ids;
  }
}
