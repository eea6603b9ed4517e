package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.DeltaLog;
import io.curie.partition.stream.DeltaRun;
import io.curie.records.RecordStore;
import java.util.ArrayList;
import java.util.List;

/** Loads the rows that a partition's log entries will read, while those are being committed. */
final class CommandLoader {
  /**
   * Behind this many deltas, staged or in a gap, a loaded record would be evicted before its
   * admission.
   */
  private static final int MAX_LOADED_DELTA_COUNT = 256;

  /** Bounds the step that loads an admission, for each actor. */
  private static final int MAX_ADMITTED_KEY_COUNT = 8192;

  private final RecordStore records;
  private final int partition;
  private final DeltaLog deltas;
  private final IdempotencyTable idempotency;
  private final DecodedCommands decodedCommands;

  /** The deltas whose records were loaded for an admission. */
  private VersionVector loadedSequences = VersionVector.EMPTY;

  CommandLoader(
      RecordStore records,
      int partition,
      DeltaLog deltas,
      IdempotencyTable idempotency,
      DecodedCommands decodedCommands) {
    this.decodedCommands = decodedCommands;
    this.records = records;
    this.partition = partition;
    this.deltas = deltas;
    this.idempotency = idempotency;
  }

  /** Runs {@code onLoaded} when the encoded {@code command} need not wait for the disk. */
  void load(byte[] command, Runnable onLoaded) {
    if (Command.Write.isEncodedIn(command)) {
      loadWrite(command, onLoaded);
      return;
    }
    if (Command.StageDeltas.isEncodedIn(command)) {
      loadAhead(Command.StageDeltas.readKeys(command));
      onLoaded.run();
      return;
    }
    switch (decodedCommands.decodeAhead(command)) {
      case Command.Advance advance ->
          records.loadForUpdate(partition, pollAdmittedKeys(advance.epoch().vector()), onLoaded);
      case Command.Batch(BatchCommand.Prepare(BatchIntent intent)) ->
          records.loadForUpdate(partition, intent.listKeys(), onLoaded);
      case Command.PruneFloors prune -> records.loadForUpdate(partition, prune.keys(), onLoaded);
      case Command.StageRows stage ->
          records.loadForUpdate(partition, stage.chunk().listUnplannedKeys(), onLoaded);
      case Command.AddHistory add -> records.load(partition, add.listKeys(), onLoaded);
      default -> onLoaded.run();
    }
  }

  /** The outcome is loaded only with a record, so a write to a cached one is not decoded here. */
  private void loadWrite(byte[] command, Runnable onLoaded) {
    RecordKey key = Command.Write.readKey(command);
    if (records.isInMemoryForUpdate(partition, key)) {
      onLoaded.run();
      return;
    }
    // Decoding a larger write twice takes longer than reading its outcome on average.
    if (command.length <= DecodedCommands.MAX_COMMAND_BYTES) {
      idempotency.loadOutcome(((Command.Write) decodedCommands.decodeAhead(command)).write().id());
    }
    records.loadForUpdate(partition, List.of(key), onLoaded);
  }

  /** Staging reads no record, so only the admission waits for this. */
  private void loadAhead(DeltaRun.Keys run) {
    int actor = run.actor();
    // Asking about an unknown actor would create its log, outside the order of the commands.
    long stagedCount =
        deltas.getActors().contains(actor)
            ? deltas.getReceivedSequence(actor) - deltas.getAppliedSequences().get(actor)
            : 0;
    if (stagedCount < MAX_LOADED_DELTA_COUNT) {
      List<RecordKey> missingKeys = records.listKeysOnDisk(partition, run.keys());
      long loadedSequence =
          Math.max(loadedSequences.get(actor), deltas.getAppliedSequences().get(actor));
      if (missingKeys.isEmpty() && run.firstSequence() == loadedSequence + 1) {
        // The admission need not list these keys again.
        loadedSequences = loadedSequences.with(actor, loadedSequence + run.keys().size());
      }
      records.loadForUpdate(partition, missingKeys, () -> {});
    }
  }

  private List<RecordKey> pollAdmittedKeys(VersionVector epochs) {
    VersionVector start = loadedSequences.max(deltas.getAppliedSequences());
    loadedSequences = start;
    for (int actor : deltas.getActors()) {
      long sequence = start.get(actor);
      long stagedSequence =
          Math.min(deltas.getStagedSequence(actor), sequence + MAX_ADMITTED_KEY_COUNT);
      while (sequence < stagedSequence
          && deltas.getEpoch(actor, sequence + 1) <= epochs.get(actor)) {
        sequence++;
      }
      loadedSequences = loadedSequences.with(actor, sequence);
    }
    List<RecordKey> keys = new ArrayList<>();
    deltas.forEachChange(start, loadedSequences, (key, _) -> keys.add(key));
    return keys;
  }
}
