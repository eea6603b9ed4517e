package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.multiraft.UnappliedCommands;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * The keys that a replica's committed entries name, while those wait behind a large change or for a
 * congested store. A read of any other key has the same result before and after them, unless a
 * change to that key is staged already.
 */
public final class UnappliedKeys {
  /** What a command does to the keys that it names. */
  enum Effect {
    /** It changes at most those, at once. */
    CHANGE,
    /** It stages their changes, which an epoch may have admitted already. */
    STAGING,
    /** It may change other keys too. */
    ANY_KEY
  }

  private static final int BUCKET_BITS = 16;

  /** Bounds the decoding in one call. Later calls continue it. */
  private static final int MAX_STEP_BYTES = 1 << 20;

  /** Stands for the cost of an entry that is not decoded. */
  private static final int MIN_ENTRY_BYTES = 128;

  private BitSet buckets = new BitSet(0);

  /** The entries up to this index are in {@link #buckets}, or applied. */
  private long scannedIndex;

  /** The last scanned entry that may change any key. */
  private long blockingIndex;

  /** Returns false only if none of {@code commands} writes or stages a change to {@code key}. */
  public boolean mayName(UnappliedCommands commands, RecordKey key) {
    if (scannedIndex <= commands.appliedIndex()) {
      scannedIndex = commands.appliedIndex();
      buckets = new BitSet(0);
    }
    for (long stepBytes = 0; scannedIndex < commands.lastIndex() && stepBytes < MAX_STEP_BYTES; ) {
      byte[] command = commands.getCommand(++scannedIndex);
      stepBytes += MIN_ENTRY_BYTES;
      if (command != null) {
        stepBytes += Command.Write.isEncodedIn(command) ? 0 : command.length;
        if (listKeys(command, this::addKey) == Effect.ANY_KEY) {
          blockingIndex = scannedIndex;
        }
      }
    }
    return scannedIndex < commands.lastIndex()
        || blockingIndex > commands.appliedIndex()
        || buckets.get(getBucket(key));
  }

  /** Passes the keys that {@code command} names to {@code consumer}. */
  static Effect listKeys(byte[] command, Consumer<RecordKey> consumer) {
    if (Command.Write.isEncodedIn(command)) {
      consumer.accept(Command.Write.readKey(command));
      return Effect.CHANGE;
    }
    return switch (Command.fromBytes(command)) {
      case Command.StageDeltas _ -> {
        Command.StageDeltas.readKeys(command).keys().forEach(consumer);
        yield Effect.STAGING;
      }
      case Command.PruneFloors prune -> {
        prune.keys().forEach(consumer);
        yield Effect.CHANGE;
      }
      // An admission changes only staged keys.
      case Command.Advance _,
          Command.PruneBacklog _,
          Command.RotateIdempotency _,
          Command.MarkFeed _,
          Command.Scrub _ ->
          Effect.CHANGE;
      default -> Effect.ANY_KEY;
    };
  }

  private void addKey(RecordKey key) {
    buckets.set(getBucket(key));
  }

  private static int getBucket(RecordKey key) {
    return (key.hashCode() * 0x9E3779B1) >>> (Integer.SIZE - BUCKET_BITS);
  }
}
