package io.curie.partition.state;

import io.curie.crdt.Actor;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Finds the dots that named several writes before a rejoin renamed all but one of them. */
public final class ForkPoints {
  private ForkPoints() {}

  /** Returns, by each actor that has such dots, a sequence up to which it has none. */
  public static Map<Integer, Long> readCommonSequences(
      int partition,
      int partitionCount,
      VersionVector sequences,
      Function<RecordKey, CrdtRecord> reader) {
    Map<Integer, Long> sequencesByActor = new HashMap<>();
    if (Actor.selectSalvageActors(sequences).size() == 0) {
      return sequencesByActor;
    }
    for (int index = 0; index < sequences.size(); index++) {
      // The cluster may have no delta of an incarnation but those of its salvages.
      int actor = Actor.getOriginalActor(sequences.getActor(index));
      List<Integer> successors =
          Actor.streamSalvageActors(actor).filter(each -> sequences.get(each) > 0).boxed().toList();
      if (successors.isEmpty()) {
        continue;
      }
      var metadata = new PartitionMetadata(partition, partitionCount, sequences);
      for (int page = 0; ; page++) {
        RecordKey key = BranchHistory.getKey(actor, page, partition, partitionCount);
        CrdtRecord record = reader.apply(key);
        if (record.isEmpty()) {
          break;
        }
        var _ = metadata.addRecord(key, record);
      }
      BranchHistory history = metadata.getHistory(actor);
      long commonSequence = sequences.get(actor);
      for (int successor : successors) {
        BranchHistory salvaged = metadata.getSalvagedHistory(actor, successor);
        commonSequence =
            history.reachesFork(salvaged)
                ? Math.min(commonSequence, history.findLastCommonSequence(salvaged))
                : 0;
      }
      if (commonSequence < sequences.get(actor) || successors.size() > 1) {
        sequencesByActor.put(actor, commonSequence);
      }
    }
    return sequencesByActor;
  }
}
