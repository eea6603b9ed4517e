package io.curie.multiraft;

import io.curie.runtime.work.WorkClass;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group, constructed from what the store holds for it. That is nothing
 * for a new group, and arbitrary remains of a state while {@link Group#hasState} is false.
 *
 * @param <R> the result of a command
 */
public interface StateMachine<R> {
  /**
   * Loads what {@code command} will read from the disk, without changing the state. The command is
   * not applied before {@code onLoaded} has run, which may be during this call.
   */
  default void load(byte[] command, Runnable onLoaded) {
    onLoaded.run();
  }

  /**
   * Precedes the {@link #apply} of {@code command}, except in a replay or a salvage. If it returns
   * false, the state machine has work to do first, and runs {@code onPrepared} after this call. The
   * call is then repeated.
   */
  default boolean prepareCommand(byte[] command, Runnable onPrepared) {
    return true;
  }

  /** Returns the class that the time to apply {@code command} is charged to. */
  default WorkClass getWorkClass(byte[] command) {
    return WorkClass.LOG_APPLY;
  }

  /** Applies a committed command. Every replica applies the same commands in the same order. */
  R apply(byte[] command);

  /**
   * Reports an uncommitted command that has left this replica's log, but not its files. {@code
   * command} is empty if a replay has omitted its data.
   */
  default void onCommandTruncated(byte[] command) {}

  /** Reports a command after a gap in the log, once a stop has applied all those before the gap. */
  default void onCommandDetached(byte[] command) {}

  /** Reports a gap of {@code entryCount} entries before the next {@link #onCommandDetached}. */
  default void onEntriesLost(long entryCount) {}

  /**
   * Returns whether the last command has left work for {@link #continueCommand}. Saved states and
   * snapshots include that work. Meanwhile only commands that {@link #mayOvertake} are applied.
   * Read barriers do complete, so the state machine must account for that work in its reads.
   */
  default boolean hasUnfinishedCommand() {
    return false;
  }

  /**
   * Returns whether applying {@code command} before the rest of the unfinished one gives the same
   * result and state as applying it afterward. Such a command leaves no work of its own.
   */
  default boolean mayOvertake(byte[] command) {
    return false;
  }

  /** Does a part of the unfinished command's work, and further parts while {@code hasTime}. */
  default void continueCommand(BooleanSupplier hasTime) {}

  /**
   * Like {@link #continueCommand(BooleanSupplier)}, but may wait as {@link #prepareCommand} does.
   */
  default boolean continueCommand(BooleanSupplier hasTime, Runnable onPrepared) {
    continueCommand(hasTime);
    return true;
  }

  /**
   * Reports a change of {@link Group#isLeader}. Before it reports true, every entry that any leader
   * proposed earlier has been applied or can never commit.
   */
  void onLeadershipChanged(boolean isLeader);

  /**
   * Writes the in-memory state to the store. Called before each checkpoint and {@link
   * #openSnapshot}, but only while {@link Group#hasState}.
   */
  void saveState();

  /**
   * Returns what the leader tells each {@link BarrierListener}, on any replica; 0 is nothing.
   * Within a leadership, a tag must stay valid until the host's {@code expiredReadTag} reaches it.
   */
  default long getReadTag() {
    return 0;
  }

  /** Returns the number of writes in the state, by the state machine's own count. */
  default long getSequence() {
    return 0;
  }

  /** Opens a stable copy of the current state. */
  SnapshotSource openSnapshot();

  /** Deletes a bounded part of the state, and returns true when nothing is left. */
  boolean clearStep();

  /** Frees the disk space of the durably cleared state, and then runs {@code onDone}. */
  default void reclaimSpace(Runnable onDone) {
    onDone.run();
  }

  /**
   * Adds the next chunk of a snapshot to the cleared state. Clearing may start again instead.
   *
   * @return null, or a chunk with the part that this step has left
   */
  byte @Nullable [] installChunk(byte[] chunk);

  /** Reloads the in-memory state after the last chunk. */
  void finishInstall();

  /** Releases a destroyed replica, once it is cleared or before its successor is created. */
  void close();
}
