package io.curie.partition.state;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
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
   * @param isVersion4 whether it writes neither {@link RestartedCommit#FINGERPRINTS} nor a delta
   *     for a home without changes, as before format version 5
   */
  @Tag({6, Commit.VERSION_4_TAG})
  record Commit(WriteId attempt, boolean isDecided, boolean isVersion4) implements BatchCommand {
    private static final int VERSION_4_TAG = 1;

    public Commit(WriteId attempt, boolean isDecided) {
      this(attempt, isDecided, /* isVersion4= */ false);
    }

    int getTag() {
      return isVersion4 ? VERSION_4_TAG : BatchCommandCodec.COMMIT_TAG;
    }

    void encodeFields(ByteWriter writer) {
      attempt.encode(writer);
      writer.writeBoolean(isDecided);
    }

    static Commit decodeFields(ByteReader reader, int tag) {
      return new Commit(WriteId.decode(reader), reader.readBoolean(), tag == VERSION_4_TAG);
    }
  }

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
