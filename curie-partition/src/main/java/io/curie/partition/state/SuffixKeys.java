package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.multiraft.LogSuffix;
import java.util.HashSet;
import java.util.Set;

/**
 * The keys that the commands of a {@link LogSuffix} write or stage.
 *
 * @param namesAllKeys whether some command may change any key
 * @param stagesDeltas whether the applied state may lack a delta that an epoch has admitted
 */
public record SuffixKeys(Set<RecordKey> keys, boolean namesAllKeys, boolean stagesDeltas) {
  public static SuffixKeys of(LogSuffix suffix) {
    Set<RecordKey> keys = new HashSet<>();
    boolean namesAllKeys = false;
    boolean stagesDeltas = false;
    for (byte[] command : suffix.commands()) {
      UnappliedKeys.Effect effect = UnappliedKeys.listKeys(command, keys::add);
      namesAllKeys |= effect == UnappliedKeys.Effect.ANY_KEY;
      stagesDeltas |= effect == UnappliedKeys.Effect.STAGING;
    }
    return new SuffixKeys(keys, namesAllKeys, stagesDeltas);
  }

  public boolean mayName(RecordKey key) {
    return namesAllKeys || keys.contains(key);
  }
}
