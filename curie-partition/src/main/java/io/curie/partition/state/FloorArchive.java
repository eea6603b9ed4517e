package io.curie.partition.state;

import com.google.common.collect.Lists;
import io.curie.crdt.PrunedFloor;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.runtime.Environment;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Saves the amounts of a retired actor's floors before a leader prunes them. If the actor returns
 * with further increments, its salvage must subtract what was removed.
 */
public final class FloorArchive {
  public static final InternalRecords<PrunedFloor> RECORDS =
      new InternalRecords<>(
          "_floors", FieldPath.parse("floors"), PrunedFloor::encode, PrunedFloor::decode);

  public static final int FLOORS_PER_RECORD = 1024;

  private final Environment environment;
  private final int partition;
  private final BiConsumer<WriteCommand, Consumer<ApplyResult>> writer;
  private boolean isWriting;

  public FloorArchive(
      Environment environment,
      int partition,
      BiConsumer<WriteCommand, Consumer<ApplyResult>> writer) {
    this.environment = environment;
    this.partition = partition;
    this.writer = writer;
  }

  /**
   * Runs {@code onSaved} once {@code floors} are committed. It never runs if a write fails, or if
   * an earlier call is still in progress.
   */
  public void saveFloors(List<PrunedFloor> floors, Runnable onSaved) {
    if (!isWriting) {
      writeNextRecord(Lists.partition(floors, FLOORS_PER_RECORD).iterator(), onSaved);
    }
  }

  private void writeNextRecord(Iterator<List<PrunedFloor>> batches, Runnable onSaved) {
    isWriting = batches.hasNext();
    if (!isWriting) {
      onSaved.run();
      return;
    }
    var id = new UUID(environment.random().nextLong(), environment.random().nextLong());
    var command =
        new WriteCommand(
            RECORDS.findKey(id.toString(), partition, environment.cluster().partitionCount()),
            RECORDS.createMutation(batches.next()),
            null,
            WriteId.of(new IdempotencyKey.Serial(id, 0), 0));
    writer.accept(
        command,
        result -> {
          isWriting = false;
          if (result instanceof ApplyResult.Applied) {
            writeNextRecord(batches, onSaved);
          }
        });
  }
}
