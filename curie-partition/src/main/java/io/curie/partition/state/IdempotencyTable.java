package io.curie.partition.state;

import io.curie.partition.state.OutcomeGroup.Outcome;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of recent writes, by {@link WriteId}. Part of the replicated state. Records expire
 * by period, with one range deletion, so each lives for one to two periods.
 *
 * <p>Row in {@link StoreTable#IDEMPOTENCY}: partition, period, {@link WriteId.Group}; the value is
 * an {@link OutcomeGroup}. A group moves to the current period when it is used.
 */
final class IdempotencyTable {
  private static final int MAX_OPEN_GROUP_COUNT = 256;
  static final Outcome KEY_REUSED =
      new Outcome(
          0,
          new Failure(
              ErrorCode.IDEMPOTENCY_KEY_REUSED,
              "Idempotency-Key was used for a different request"));

  @Encoded
  record Saved(
      long period, boolean hasCurrentRecords, boolean hasPreviousRecords, long version2EndPeriod) {}

  private final Store store;
  private final int partition;

  /** The recently used groups, least recent first. They supersede their rows. */
  private final SequencedMap<WriteId.Group, OutcomeGroup> openGroups =
      new LinkedHashMap<>(16, 0.75f, true);

  private long period;
  private boolean hasCurrentRecords;
  private boolean hasPreviousRecords;

  /**
   * The first period in which the outcomes of format versions 1 and 2 have expired. It affects no
   * command's result, and may differ between replicas.
   */
  private long version2EndPeriod;

  IdempotencyTable(Store store, int partition, @Nullable Saved saved) {
    this.store = store;
    this.partition = partition;
    if (saved != null) {
      period = saved.period();
      hasCurrentRecords = saved.hasCurrentRecords();
      hasPreviousRecords = saved.hasPreviousRecords();
      // An empty table does not rotate, so its saved end may lie ahead although all have expired.
      int livePeriodCount = hasCurrentRecords ? 2 : hasPreviousRecords ? 1 : 0;
      version2EndPeriod = Math.min(saved.version2EndPeriod(), period + livePeriodCount);
    }
  }

  /** Records that the current period may have outcomes of format version 1 or 2. */
  void markVersion2Outcomes() {
    version2EndPeriod = period + 2;
  }

  /**
   * Returns whether the write {@code id} may repeat an operation of a bulk that format version 1 or
   * 2 applied. Those stored its outcome under a hash of its position, where no retry finds it.
   */
  boolean mayRepeatVersion2Bulk(WriteId id) {
    if (period >= version2EndPeriod) {
      return false;
    }
    return Stream.of(id, id.findVersion4Id())
        .filter(Objects::nonNull)
        .map(storedId -> readGroup(storedId.group()).find(storedId.slot()))
        .noneMatch(outcome -> outcome != null && outcome.bodyDigest() == id.bodyDigest());
  }

  Saved save() {
    closeGroups(0);
    return new Saved(period, hasCurrentRecords, hasPreviousRecords, version2EndPeriod);
  }

  boolean isEmpty() {
    return openGroups.isEmpty() && !hasCurrentRecords && !hasPreviousRecords;
  }

  /**
   * Returns the outcomes of {@code group}. They may be changed until the next call of any method.
   */
  OutcomeGroup openGroup(WriteId.Group group) {
    OutcomeGroup outcomes = openGroups.get(group);
    if (outcomes == null) {
      // A source that has moved on would otherwise leave all its groups to one checkpoint's stall.
      closeGroup(new WriteId.Group(group.high(), group.low(), group.block() - 1));
      closeGroups(MAX_OPEN_GROUP_COUNT - 1);
      outcomes = readGroup(group);
      openGroups.put(group, outcomes);
    }
    return outcomes;
  }

  /** Returns the outcomes of {@code group} for reading, without extending their lifetime. */
  private OutcomeGroup readGroup(WriteId.Group group) {
    OutcomeGroup outcomes = openGroups.get(group);
    if (outcomes != null) {
      return outcomes;
    }
    byte[] row = store.get(StoreTable.IDEMPOTENCY, getRowKey(period, group));
    if (row == null && hasPreviousRecords) {
      row = store.get(StoreTable.IDEMPOTENCY, getRowKey(period - 1, group));
    }
    return row == null ? new OutcomeGroup() : OutcomeGroup.fromBytes(row);
  }

  /** Changes no replicated state, so one replica may call it for a write that is not logged. */
  boolean hasOutcome(WriteId id) {
    return findOutcome(resolveId(id, () -> false, this::readGroup), this::readGroup) != null;
  }

  /**
   * Returns the outcome of an earlier attempt of the write {@code id}, a refusal if another write
   * has used its key, or null if it must be evaluated.
   */
  @Nullable Outcome findOutcome(WriteId id) {
    return findOutcome(id, this::openGroup);
  }

  private static @Nullable Outcome findOutcome(
      WriteId id, Function<WriteId.Group, OutcomeGroup> groupLoader) {
    WriteId version2Id = id.version2Id();
    if (version2Id != null) {
      Outcome outcome = groupLoader.apply(version2Id.group()).find(version2Id.slot());
      if (outcome != null && outcome.bodyDigest() == version2Id.bodyDigest()) {
        return outcome;
      } else if (outcome != null && !version2Id.group().equals(id.group())) {
        return KEY_REUSED;
      }
    }
    OutcomeGroup outcomes = groupLoader.apply(id.group());
    boolean isReused =
        outcomes.hasOtherDigest(id.bodyDigest())
            && (version2Id == null || outcomes.hasOtherDigest(version2Id.bodyDigest()));
    return isReused ? KEY_REUSED : outcomes.find(id.slot());
  }

  /**
   * Returns the id to pass to {@link #findOutcome} for the write {@code id}: the one under which an
   * earlier attempt has its outcome, or else {@code id}.
   *
   * @param isRecordAccessible whether a restricted caller may learn of other callers' writes
   */
  WriteId resolveId(WriteId id, BooleanSupplier isRecordAccessible) {
    return resolveId(id, isRecordAccessible, this::openGroup);
  }

  private WriteId resolveId(
      WriteId id,
      BooleanSupplier isRecordAccessible,
      Function<WriteId.Group, OutcomeGroup> groupLoader) {
    WriteId version4Id = id.findVersion4Id();
    if (version4Id == null || findOutcome(id, groupLoader) != null) {
      return id;
    }
    // A serial key has no digest, and its source can equal the hash.
    if (readGroup(version4Id.group()).hasOtherDigest(0)
        && findOutcome(version4Id, groupLoader) != null) {
      return version4Id;
    }
    WriteId unscopedId = id.findUnscopedId();
    return unscopedId != null
            && findOutcome(unscopedId, groupLoader) != null
            && isRecordAccessible.getAsBoolean()
        ? unscopedId
        : id;
  }

  /**
   * Records the outcome of the write {@code id}. If a restricted caller's write was applied, a
   * retry with another token finds that too.
   *
   * @param version is stored only for an applied write with a named key
   */
  void addOutcome(WriteId id, Outcome outcome, Supplier<WriteVersion> version) {
    openGroup(id.group()).add(id.slot(), outcome);
    if (id.isNamed() && outcome.failure() == null) {
      openGroup(id.group()).addVersion(id.slot(), version.get());
      WriteId unscopedId = id.findUnscopedId();
      if (unscopedId != null && findOutcome(unscopedId) == null) {
        addOutcome(unscopedId, outcome, version);
      }
    }
  }

  /** Starts to load the rows that {@link #resolveId} will read; see {@link Store#load}. */
  void loadOutcome(WriteId id) {
    loadGroup(id.group());
    WriteId version4Id = id.findVersion4Id();
    if (version4Id != null) {
      loadGroup(version4Id.group());
    }
    WriteId unscopedId = id.findUnscopedId();
    if (unscopedId != null) {
      loadGroup(unscopedId.group());
    }
  }

  private void loadGroup(WriteId.Group group) {
    if (!openGroups.containsKey(group)) {
      byte[] rowKey = getRowKey(period, group);
      store.load(
          StoreTable.IDEMPOTENCY,
          hasPreviousRecords ? List.of(rowKey, getRowKey(period - 1, group)) : List.of(rowKey),
          () -> {});
    }
  }

  void rotate() {
    closeGroups(0);
    if (hasPreviousRecords) {
      store.deletePrefix(StoreTable.IDEMPOTENCY, startRowKey(period - 1).toByteArray());
    }
    period++;
    hasPreviousRecords = hasCurrentRecords;
    hasCurrentRecords = false;
  }

  /** Stores the least recently used groups, until {@code remainingCount} are open. */
  private void closeGroups(int remainingCount) {
    while (openGroups.size() > remainingCount) {
      closeGroup(openGroups.firstEntry().getKey());
    }
  }

  private void closeGroup(WriteId.Group group) {
    OutcomeGroup outcomes = openGroups.remove(group);
    if (outcomes != null && !outcomes.isEmpty()) {
      store.put(StoreTable.IDEMPOTENCY, getRowKey(period, group), outcomes.toBytes());
      hasCurrentRecords = true;
    }
  }

  private byte[] getRowKey(long keyPeriod, WriteId.Group group) {
    ByteWriter writer = startRowKey(keyPeriod);
    group.encode(writer);
    return writer.toByteArray();
  }

  private ByteWriter startRowKey(long keyPeriod) {
    return new ByteWriter().writeShort(partition).writeVarLong(keyPeriod);
  }
}
