package io.curie.multiraft;

import io.curie.protocol.ByteWriter;
import io.curie.raft.LogUpdate;
import io.curie.runtime.Environment;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import io.curie.storage.wal.WriteAheadLog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link ShardState} durable, through log records and periodic checkpoints. */
final class ShardLog {
  private record Waiter(long position, Runnable callback) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardLog.class);
  private static final long CHECKPOINT_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  /** The heap for write buffers, as a multiple of the size that starts a checkpoint. */
  private static final int BUFFER_BUDGET_FACTOR = 3;

  private static final int MAX_URGENT_RESERVE_BYTES = 1 << 20;
  private static final int MIN_BUFFER_DIVISOR = 8;
  private static final int RESERVE_BUFFER_DIVISOR = 16;

  /** This many write buffers start a checkpoint, because each read passes through all of them. */
  private static final int TARGET_BUFFER_COUNT = 64;

  private static final byte[] ENDPOINT_KEY = {'g', 'e'};

  /** Exists while replicas are unconfirmed because of {@link #hasUncertainTail}. */
  private static final byte[] UNCERTAIN_TAIL_KEY = {'g', 't'};

  final ShardState state;
  final CommitPacer commitPacer;

  private final Environment environment;
  private final WriteAheadLog log;
  private final Store store;
  private final LogSummarizer summarizer = new LogSummarizer();
  private final long maxUnsyncedBytes;
  private final long maxLogBytes;
  private final List<Runnable> checkpointCallbacks = new ArrayList<>();
  private final Queue<Waiter> durabilityWaiters = new ArrayDeque<>();
  private @Nullable GapReplay gapReplay;
  private long entryCount;
  private long structurePosition;
  private long durableCheckpointPosition;
  private long checkpointNanos;
  private long storeStallNanos = Long.MIN_VALUE;
  private boolean isCheckpointRunning;
  private boolean hadSpace = true;

  ShardLog(Environment environment, WriteAheadLog log, Store store) {
    commitPacer = new CommitPacer(log, environment.clock(), environment.scheduler());
    this.environment = environment;
    this.log = log;
    this.store = store;
    state = ShardState.load(store);
    maxUnsyncedBytes = environment.tuning().getMemory().getMaxUnsyncedLogBytes();
    maxLogBytes = BUFFER_BUDGET_FACTOR * environment.tuning().getMemory().getWriteBufferBytes();
    log.setMaxUnsyncedBytes(maxUnsyncedBytes);
    log.setSummarizer(
        () -> ShardRecordCodec.encode(summarizer.summarizeFrame(), new ByteWriter()).toByteArray());
  }

  /**
   * Replays the log onto the last checkpoint. Returns false if records of unknown effect are lost.
   */
  boolean recover(UnaryOperator<ShardRecord> trimmer, Runnable durabilityListener) {
    log.setDurabilityListener(
        () -> {
          durabilityListener.run();
          completeWaiters();
        });
    checkpointNanos = environment.clock().getMonotonicNanos();
    durableCheckpointPosition = state.checkpointPosition;
    if (log.recover(
        state.checkpointPosition,
        reader -> state.apply(trimmer.apply(ShardRecordCodec.decode(reader))))) {
      return true;
    }
    gapReplay = new GapReplay(log, state, store, trimmer, environment.tuning().retainedLogBytes());
    if (!gapReplay.replayRecords()) {
      return false;
    }
    LOGGER.error(
        "The write-ahead log of {} has corrupt frames; its peers will replace their entries",
        environment.address());
    requestCheckpoint(() -> {});
    return true;
  }

  /** Reads the records of {@link #recover} again. */
  void readRecoveredRecords(Consumer<ShardRecord> visitor) {
    log.readRecoveredRecords(reader -> visitor.accept(ShardRecordCodec.decode(reader)));
  }

  /**
   * Stores {@code location} with the next checkpoint, and returns whether the previous process had
   * another one. Before format version 3, at most its first line was stored, so {@code isCopy}
   * stands for the rest.
   */
  boolean updateLocation(String location, boolean isCopy) {
    byte[] previous = store.get(StoreTable.METADATA, ENDPOINT_KEY);
    byte[] current = location.getBytes(StandardCharsets.UTF_8);
    if (Arrays.equals(previous, current)) {
      return false;
    }
    store.put(StoreTable.METADATA, ENDPOINT_KEY, current);
    requestCheckpoint(() -> {});
    return isCopy
        || (previous != null
            && !location.startsWith(new String(previous, StandardCharsets.UTF_8) + "\n"));
  }

  DetachedUpdates getDetachedUpdates(int groupId) {
    return new DetachedUpdates(store, groupId);
  }

  /** Completes the {@link DetachedUpdates} of a stopped shard whose disk is full. */
  void bufferDeferredUpdates() {
    if (gapReplay != null && gapReplay.hasDeferredUpdates()) {
      gapReplay.bufferDeferredUpdates();
    }
  }

  boolean hasUncertainTail() {
    return log.hasUncertainTail();
  }

  /**
   * Remembers {@link #hasUncertainTail} across restarts, as long as a replica {@code
   * isUnconfirmed}.
   */
  void saveUncertainTail(boolean isUnconfirmed) {
    if (isUnconfirmed && hasUncertainTail()) {
      store.put(StoreTable.METADATA, UNCERTAIN_TAIL_KEY, new byte[0]);
      requestCheckpoint(() -> {});
    } else if (!isUnconfirmed && hadUncertainTail()) {
      store.delete(StoreTable.METADATA, UNCERTAIN_TAIL_KEY);
    }
  }

  boolean hadUncertainTail() {
    return store.get(StoreTable.METADATA, UNCERTAIN_TAIL_KEY) != null;
  }

  /** Logs a change that Raft has already made to a replica's state, and returns its position. */
  long appendUpdate(int groupId, LogUpdate update, long previousTerm) {
    entryCount += update.entries().size();
    return writeRecord(new ShardRecord.ReplicaUpdate(groupId, update, previousTerm));
  }

  long getEntryCount() {
    return entryCount;
  }

  /** Logs and applies {@code record}. */
  void append(ShardRecord record) {
    writeRecord(record);
    state.apply(record);
  }

  private long writeRecord(ShardRecord record) {
    ShardRecord summary =
        log.isFrameEmpty() ? summarizer.createSummary(log.getEndPosition()) : null;
    if (summary != null) {
      log.append(writer -> ShardRecordCodec.encode(summary, writer));
    }
    long position = log.append(writer -> ShardRecordCodec.encode(record, writer));
    summarizer.addRecord(record, position);
    return position;
  }

  /** Logs and applies a record that must be durable before any further message is sent. */
  void appendStructural(ShardRecord record) {
    append(record);
    structurePosition = log.getEndPosition();
  }

  boolean isStructureDurable() {
    return log.getDurablePosition() >= structurePosition;
  }

  /**
   * Starts a generation after {@code lostGeneration}, which is 0 if unknown. Only the first record
   * of a process is one without {@code isAfterDataLoss}.
   */
  void startGeneration(boolean isAfterDataLoss, long lostGeneration) {
    long wallMillis = environment.clock().getWallMillis();
    long next = state.lineage.chooseGeneration(lostGeneration, wallMillis, environment.random());
    var start = new ShardRecord.GenerationStart(next, log.getEndPosition(), isAfterDataLoss);
    if (!isAfterDataLoss) {
      log.appendRecoveredSummary();
    }
    appendStructural(start);
  }

  long getEndPosition() {
    return log.getEndPosition();
  }

  long getDurablePosition() {
    return log.getDurablePosition();
  }

  /** Runs {@code callback} once all records so far are durable, which may be during this call. */
  void awaitDurability(Runnable callback) {
    durabilityWaiters.add(new Waiter(log.getEndPosition(), callback));
    completeWaiters();
  }

  private void completeWaiters() {
    while (!durabilityWaiters.isEmpty()
        && durabilityWaiters.element().position <= log.getDurablePosition()) {
      durabilityWaiters.remove().callback.run();
    }
  }

  boolean hasSpace() {
    return log.hasSpace() && !store.isOutOfSpace();
  }

  long getSpareBytes() {
    return log.getSpareBytes();
  }

  /** Returns whether followers should accept no entries, so that {@link #hasSpace} stays true. */
  boolean isSyncLagging() {
    return log.getEndPosition() - log.getDurablePosition() > maxUnsyncedBytes / 3;
  }

  /** Returns whether the disk is full, and a larger checkpoint could exceed its reserve. */
  boolean isReserveCheckpointDue() {
    return !hasSpace()
        && store.getBufferedBytes()
            >= environment.tuning().checkpointBytes() / RESERVE_BUFFER_DIVISOR;
  }

  boolean hasReserve() {
    return log.hasReserve() && !store.isOutOfSpace();
  }

  /** Lets the replicas survive the loss of any number of the frames so far, after the next one. */
  void summarizeLog() {
    summarizer.extendNextSummary(durableCheckpointPosition);
  }

  void checkSpace() {
    log.tick();
    if (gapReplay != null && gapReplay.hasDeferredUpdates() && hasSpace()) {
      gapReplay.copyDeferredUpdates();
    }
    if (hadSpace != hasSpace()) {
      hadSpace = !hadSpace;
      LOGGER.warn(
          "The disk of {} {}", environment.address(), hadSpace ? "has space again" : "is full");
    }
  }

  /** Returns whether writes to the store should wait for a checkpoint to finish. */
  boolean isStoreCongested() {
    return areBuffersFull() || store.getBufferCount() > BUFFER_BUDGET_FACTOR * TARGET_BUFFER_COUNT;
  }

  /**
   * Returns whether a congested store still takes entries; see {@link GroupReplica#isApplyUrgent}.
   */
  boolean hasUrgentReserve() {
    long reserveBytes = Math.min(MAX_URGENT_RESERVE_BYTES, getTargetBufferBytes());
    return store.getBufferedBytes() <= BUFFER_BUDGET_FACTOR * getTargetBufferBytes() + reserveBytes;
  }

  /** Notes that committed entries wait because the store {@link #isStoreCongested}. */
  void recordStoreStall() {
    storeStallNanos = environment.clock().getMonotonicNanos();
  }

  long getStoreStallNanos() {
    return storeStallNanos;
  }

  boolean areBuffersFull() {
    return store.getBufferedBytes() > BUFFER_BUDGET_FACTOR * getTargetBufferBytes();
  }

  /** Returns whether the room that is left before congestion should be kept for live writes. */
  boolean isStoreBehind() {
    return store.getBufferedBytes() > BUFFER_BUDGET_FACTOR * getTargetBufferBytes() * 2 / 3;
  }

  /** Returns whether the store will soon be congested, unless a checkpoint ends. */
  boolean isCheckpointOverdue() {
    long overdueBytes = (isCheckpointRunning ? 1 : 2) * environment.tuning().checkpointBytes();
    return isStoreBehind()
        || store.getBufferCount() > 2 * TARGET_BUFFER_COUNT
        || getLogBytes() > overdueBytes;
  }

  /**
   * Returns whether the log should take no more commands until the running checkpoint ends.
   * Applying goes on, for reads.
   */
  boolean isLogCongested() {
    // A full disk stops the log by itself, and must still take the entries of an election.
    return isCheckpointRunning && getLogBytes() > maxLogBytes && hasSpace();
  }

  /** Returns the size of the log since the start of the last checkpoint. */
  private long getLogBytes() {
    return log.getEndPosition() - state.checkpointPosition;
  }

  /**
   * Buffers shrink by what snapshots retain, or each long transfer would add a full one to the
   * heap.
   */
  private long getTargetBufferBytes() {
    long fullBytes = environment.tuning().checkpointBytes();
    return Math.max(
        fullBytes - store.getRetainedBytes() / BUFFER_BUDGET_FACTOR,
        fullBytes / MIN_BUFFER_DIVISOR);
  }

  void flush() {
    commitPacer.flush();
    if (isCheckpointRunning && isCheckpointOverdue()) {
      store.expediteCheckpoint();
    }
  }

  void requestCheckpoint(Runnable onDurable) {
    checkpointCallbacks.add(onDurable);
    store.setCheckpointAwaited(true);
  }

  boolean isCheckpointDue() {
    if (gapReplay != null && gapReplay.hasDeferredUpdates()) {
      return false;
    }
    // Recovery takes a checkpoint without any log for damage, so the log's first record goes first.
    if (isCheckpointRunning || !isStructureDurable()) {
      return false;
    }
    long logBytes = getLogBytes();
    long bufferedBytes = store.getBufferedBytes();
    long ageNanos = environment.clock().getMonotonicNanos() - checkpointNanos;
    return !checkpointCallbacks.isEmpty()
        || logBytes >= environment.tuning().checkpointBytes()
        || bufferedBytes >= getTargetBufferBytes()
        || (isReserveCheckpointDue() && hasReserve())
        || store.getBufferCount() >= TARGET_BUFFER_COUNT
        || (logBytes + bufferedBytes > 0 && ageNanos >= CHECKPOINT_INTERVAL_NANOS);
  }

  /**
   * Checkpoints the store, to which the state machines have just been saved, and then truncates the
   * log and runs {@code onDurable}.
   */
  void checkpoint(IntToLongFunction baseIndexes, Runnable onDurable) {
    List<Runnable> callbacks = List.copyOf(checkpointCallbacks);
    checkpointCallbacks.clear();
    store.setCheckpointAwaited(!callbacks.isEmpty());
    isCheckpointRunning = true;
    checkpointNanos = environment.clock().getMonotonicNanos();
    state.checkpointPosition = log.getEndPosition();
    state.save(store, baseIndexes);
    store.checkpoint(
        () ->
            environment
                .scheduler()
                .defer(
                    () -> {
                      isCheckpointRunning = false;
                      durableCheckpointPosition = state.checkpointPosition;
                      log.truncate(state.checkpointPosition);
                      callbacks.forEach(Runnable::run);
                      onDurable.run();
                    }));
  }
}
