package io.curie.partition.state;

import io.curie.protocol.CurieException;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Tag;

/** A step of an atomic batch's two-phase commit. Each may be repeated. */
@Encoded
public sealed interface BatchCommand {
  /** Checks the intent's writes and locks their keys. */
  @Tag(0)
  record Prepare(BatchIntent intent) implements BatchCommand {}

  /**
   * Applies the writes of an intent, if it still exists.
   *
   * @param isDecided whether some partition has committed the attempt. Otherwise the command fails
   *     if the attempt is aborted here, or with {@link BatchTable#RESTARTED}.
   */
  @Tag(1)
  record Commit(WriteId attempt, boolean isDecided) implements BatchCommand {}

  /** Drops an intent, and refuses a later {@link Prepare}. */
  @Tag(2)
  record Abort(WriteId attempt) implements BatchCommand {}

  /** Succeeds if the partition has prepared or committed the attempt, and otherwise aborts it. */
  @Tag(3)
  record Probe(WriteId attempt) implements BatchCommand {}

  /** Drops the home's {@link BatchManifest}. */
  @Tag(4)
  record Forget(WriteId attempt) implements BatchCommand {}

  /** Makes {@code error} the outcome of a batch in its home, unless it has one. */
  @Tag(5)
  record Refuse(WriteId batchId, CurieException error) implements BatchCommand {}
}
