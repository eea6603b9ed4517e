package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.DeltaRun;
import io.curie.partition.stream.StreamEntry;
import io.curie.protocol.ByteReader;
import io.curie.records.MergeResult;
import io.curie.records.RecordStore;

/**
 * Requests purges. A change to an erased record has no effect, but brings field data into the logs.
 */
record PurgeTrigger(RecordStore records, int partition, ReplicaListener listener) {
  void purgeIfErased(RecordKey key, CrdtRecord record) {
    reportKey(key, record.isErased());
  }

  void purgeIfErased(RecordKey key, MergeResult result) {
    reportKey(key, result.isErased());
  }

  void purgeIfErased(RecordKey key) {
    purgeIfErased(key, records.get(partition, key));
  }

  /** Requests a purge if {@code command}, which is logged but never applied, may need one. */
  void discardCommand(Command command) {
    switch (command) {
      case Command.Write(WriteCommand write, _) -> purgeIfErased(write.key());
      case Command.Batch(BatchCommand.Prepare(BatchIntent intent)) ->
          intent.listKeys().forEach(this::purgeIfErased);
      case Command.StageDeltas(DeltaRun run, _) -> discardDeltasOutside(run, 0, 0);
      case Command.StageRows _, Command.StageVersion1Rows _ -> listener.onErasedData();
      case Command.AddHistory add -> add.listKeys().forEach(this::purgeIfErased);
      default -> {}
    }
  }

  /** Handles the deltas of {@code run} outside ({@code afterSequence}, {@code lastSequence}]. */
  void discardDeltasOutside(DeltaRun run, long afterSequence, long lastSequence) {
    long sequence = run.firstSequence();
    for (byte[] entry : run.entries()) {
      if (sequence <= afterSequence || sequence > lastSequence) {
        purgeIfErased(StreamEntry.readKey(new ByteReader(entry)));
      }
      sequence++;
    }
  }

  private void reportKey(RecordKey key, boolean isErased) {
    if (isErased) {
      listener.onErasedKeyChanged(key);
    } else {
      listener.onKeyLogged(key);
    }
  }
}
