package io.curie.partition.stream;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import io.curie.crdt.Delta;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.SequenceLog;
import io.curie.storage.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of every actor in one partition, by sequence number. Part of the replicated state.
 *
 * <p>For each actor, the entries up to the <em>applied</em> sequence are the backlog for other
 * sites. Those that follow without a gap are <em>staged</em>: durable, invisible and ready for
 * admission. While a catch-up fills a gap, the entries beyond it are <em>received</em> only.
 */
public final class DeltaLog implements DeltaLogView {
  private static final int KEY_BUCKET_COUNT = 4096;

  /** More entries than this occupy most buckets anyway. */
  private static final int MAX_RECOUNTED_ENTRY_COUNT = KEY_BUCKET_COUNT;

  /** The stored fields. Each actor's entries have their own rows. */
  @Encoded
  public record Saved(
      VersionVector appliedSequences,
      VersionVector gapEnd,
      List<@Fixed Integer> actors,
      List<BranchTip> tipsBeyondGap) {}

  private final Store store;
  private final int partition;
  private final int chunkBytes;
  private final TreeMap<Integer, SequenceLog> logs = new TreeMap<>();
  private VersionVector appliedSequences = VersionVector.EMPTY;

  /** The sequences of the first pin of the catch-up in transfer. */
  private VersionVector gapEnd = VersionVector.EMPTY;

  private final Map<Integer, BranchTip> tipsBeyondGap = new TreeMap<>();

  /** Staged entries per key hash. Only the entries beyond {@link #uncounted} are included. */
  private final int[] unappliedCounts = new int[KEY_BUCKET_COUNT];

  private final Map<Integer, StagedKeys> stagedKeysByActor = new TreeMap<>();

  /** A sample of the entries that follow {@link #gapEnd}. It is not saved. */
  private KeySketch keysBeyondGap = new KeySketch();

  private UnaryOperator<VersionVector> truncationLimit = UnaryOperator.identity();
  private long entryCountBeyondGap;
  private long unappliedCount;
  private long truncationCount;
  private VersionVector uncounted = VersionVector.EMPTY;

  /** Whether {@link #uncounted} has entries that are not applied. */
  private boolean hasUncounted;

  /** The epoch of each actor's first staged entry, which each read asks about; null if unknown. */
  private @Nullable VersionVector firstStagedEpochs;

  // A copy of logs, whose lookups would box the actor and follow several references.
  private int[] logActors = {};
  private SequenceLog[] logsByIndex = {};

  /** Opens the log from {@code saved}, or empty if that is null. */
  public DeltaLog(Store store, int partition, int chunkBytes, @Nullable Saved saved) {
    this.store = store;
    this.partition = partition;
    this.chunkBytes = chunkBytes;
    if (saved != null) {
      appliedSequences = saved.appliedSequences();
      gapEnd = saved.gapEnd();
      saved.actors().forEach(this::getLog);
      saved.tipsBeyondGap().forEach(this::putTipBeyondGap);
      resetCounts();
    }
  }

  public Saved save() {
    logs.values().forEach(SequenceLog::save);
    return new Saved(appliedSequences, gapEnd, List.copyOf(logs.keySet()), listTipsBeyondGap());
  }

  @Override
  public VersionVector getAppliedSequences() {
    return appliedSequences;
  }

  /** Appends a delta of the local actor, which counts as applied. */
  public void appendLocal(StreamEntry entry) {
    Dot dot = entry.delta().getDot();
    getLog(dot.actor()).append(dot.sequence(), entry.toBytes());
    appliedSequences = appliedSequences.with(dot.actor(), dot.sequence());
  }

  /** Like {@link #stage(DeltaRun)}, and records a known {@code branchId} of the last entry. */
  public void stage(DeltaRun run, long branchId) {
    long receivedSequence = getReceivedSequence(run.actor());
    stage(run);
    if (branchId != BranchTip.UNKNOWN_BRANCH
        && getReceivedSequence(run.actor()) > receivedSequence) {
      putTipBeyondGap(new BranchTip(run.actor(), run.getLastSequence(), branchId));
    }
  }

  /** Appends the entries of {@code run} that continue the received ones, and ignores the rest. */
  public void stage(DeltaRun run) {
    long skippedCount = getReceivedSequence(run.actor()) + 1 - run.firstSequence();
    SequenceLog log = getLog(run.actor());
    if (hasOtherLastEntry(log, run)) {
      return;
    }
    if (firstStagedEpochs != null && firstStagedEpochs.get(run.actor()) == 0) {
      firstStagedEpochs = null;
    }
    // No epoch admits these before closeGap, which resets the counts.
    boolean isBeyondGap = getStagedSequence(run.actor()) < gapEnd.get(run.actor());
    StagedKeys stagedKeys = stagedKeysByActor.computeIfAbsent(run.actor(), _ -> new StagedKeys());
    long appliedSequence = appliedSequences.get(run.actor());
    for (long index = skippedCount; index >= 0 && index < run.entries().size(); index++) {
      byte[] entry = run.entries().get((int) index);
      log.append(run.firstSequence() + index, entry);
      RecordKey key = StreamEntry.readKey(new ByteReader(entry));
      stagedKeys.addEntry(run.firstSequence() + index, key.hashCode(), appliedSequence);
      if (!isBeyondGap) {
        countUnapplied(key);
      }
      if (gapEnd.get(run.actor()) > appliedSequences.get(run.actor())) {
        keysBeyondGap.add(key);
        entryCountBeyondGap++;
      }
    }
  }

  private void putTipBeyondGap(BranchTip tip) {
    tipsBeyondGap.put(tip.actor(), tip);
  }

  @Override
  public List<BranchTip> listTipsBeyondGap() {
    return tipsBeyondGap.values().stream()
        .filter(tip -> tip.sequence() > appliedSequences.get(tip.actor()))
        .toList();
  }

  /** Returns false only if no admission of staged entries can change any key. */
  public boolean hasUnapplied() {
    return unappliedCount != 0 || hasUncounted;
  }

  @Override
  public boolean mayHaveStaged(RecordKey key) {
    return unappliedCounts[getBucket(key)] != 0 || hasUncounted;
  }

  /** Returns false only if no staged entry changes a field of {@code key} in {@code fieldMask}. */
  public boolean mayHaveStagedFields(RecordKey key, long fieldMask) {
    if (!mayHaveStaged(key)) {
      return false;
    }
    for (int actor : logActors) {
      long applied = appliedSequences.get(actor);
      long staged = getStagedSequence(actor);
      StagedKeys keys = stagedKeysByActor.get(actor);
      if (staged > applied
          && (keys == null
              || keys.mayChangeFields(
                  applied,
                  staged,
                  key.hashCode(),
                  fieldMask,
                  sequence -> readFieldMask(new Dot(actor, sequence))))) {
        return true;
      }
    }
    return false;
  }

  private long readFieldMask(Dot dot) {
    Delta delta = readDelta(dot);
    return delta.isHistory() ? 0 : delta.getFieldMask();
  }

  /**
   * Returns whether an entry for {@code key} is not applied yet, if no gap is open. It may read all
   * such entries.
   */
  public boolean hasUnappliedChange(RecordKey key) {
    if (!mayHaveStaged(key)) {
      return false;
    }
    for (Map.Entry<Integer, SequenceLog> each : logs.entrySet()) {
      SequenceLog log = each.getValue();
      long sequence = log.getNextSequence(appliedSequences.get(each.getKey()));
      for (; sequence != Long.MAX_VALUE; sequence = log.getNextSequence(sequence)) {
        if (StreamEntry.readKey(log.read(sequence)).equals(key)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean hasBacklogWithin(VersionVector sequences) {
    return logs.entrySet().stream()
        .anyMatch(log -> log.getValue().getNextSequence(0) <= sequences.get(log.getKey()));
  }

  @Override
  public boolean holdsAll(VersionVector after, VersionVector through) {
    VersionVector held = after;
    for (Map.Entry<Integer, SequenceLog> log : logs.entrySet()) {
      held = held.with(log.getKey(), log.getValue().getContiguousEnd(after.get(log.getKey())));
    }
    return held.covers(through);
  }

  /** Returns whether {@code epochs} covers a staged entry. */
  public boolean hasStagedWithin(VersionVector epochs) {
    if (firstStagedEpochs == null) {
      firstStagedEpochs = findFirstStagedEpochs();
    }
    for (int index = 0; index < firstStagedEpochs.size(); index++) {
      if (firstStagedEpochs.getCounter(index) <= epochs.get(firstStagedEpochs.getActor(index))) {
        return true;
      }
    }
    return false;
  }

  private VersionVector findFirstStagedEpochs() {
    VersionVector epochs = VersionVector.EMPTY;
    for (int actor : logActors) {
      long applied = appliedSequences.get(actor);
      if (getStagedSequence(actor) > applied) {
        // A vector has no counter 0, and any epoch of the actor covers that one.
        epochs = epochs.with(actor, Math.max(1, getEpoch(actor, applied + 1)));
      }
    }
    return epochs;
  }

  private boolean hasStagedWithin(int actor, long epoch) {
    long applied = appliedSequences.get(actor);
    return getStagedSequence(actor) > applied && getEpoch(actor, applied + 1) <= epoch;
  }

  /** Returns the actors of which {@code epochs} covers a staged entry. */
  public List<Integer> listActorsStagedWithin(VersionVector epochs) {
    return logs.keySet().stream()
        .filter(actor -> hasStagedWithin(actor, epochs.get(actor)))
        .toList();
  }

  /**
   * Marks the staged entries that {@code epochs} covers as applied, without reading them all. Their
   * keys count as staged until {@link #releaseKey}.
   */
  public void admit(VersionVector epochs) {
    appliedSequences = findSequences(epochs);
    refreshStagedState();
  }

  @Override
  public VersionVector findSequences(VersionVector epochs) {
    VersionVector sequences = appliedSequences;
    for (int index = 0; index < epochs.size(); index++) {
      int actor = epochs.getActor(index);
      sequences = sequences.with(actor, findEpochEnd(actor, epochs.getCounter(index)));
    }
    return sequences;
  }

  /** Returns whether the staged deltas up to {@code through} may need over {@code maxHeapBytes}. */
  public boolean exceedsAdmission(VersionVector through, long maxHeapBytes) {
    long heapBytes = 0;
    for (int index = 0; index < through.size(); index++) {
      long after = appliedSequences.get(through.getActor(index));
      long last = through.getCounter(index);
      if (last > after) {
        heapBytes += (last - after) * AdmissionWindow.DELTA_OVERHEAD_BYTES;
        heapBytes += getLog(through.getActor(index)).sumChunkBytes(after + 1, last);
      }
    }
    return heapBytes > maxHeapBytes;
  }

  @Override
  public long findEpochEnd(int actor, long epoch) {
    // An exponential search, because most admissions are small.
    long stagedSequence = getStagedSequence(actor);
    long sequence = appliedSequences.get(actor);
    boolean isGrowing = true;
    for (long step = 1; step > 0; step = isGrowing ? 2 * step : step / 2) {
      if (sequence + step <= stagedSequence && getEpoch(actor, sequence + step) <= epoch) {
        sequence += step;
      } else {
        isGrowing = false;
      }
    }
    return sequence;
  }

  /** Must be called once for each admitted entry. */
  public void releaseKey(StreamEntry.Header entry) {
    if (!entry.dot().isCoveredBy(uncounted)) {
      unappliedCounts[getBucket(entry.key())]--;
      unappliedCount--;
    }
  }

  /** Returns the headers in a causal order that is the same on all replicas. */
  public Iterator<StreamEntry.Header> readHeaders(VersionVector after, VersionVector through) {
    List<Iterator<StreamEntry.Header>> headersByActor = new ArrayList<>(through.size());
    for (int index = 0; index < through.size(); index++) {
      int actor = through.getActor(index);
      if (after.get(actor) < through.get(actor)) {
        headersByActor.add(readHeaders(actor, after.get(actor), through.get(actor)));
      }
    }
    return mergeHeaders(headersByActor);
  }

  private Iterator<StreamEntry.Header> readHeaders(int actor, long after, long through) {
    SequenceLog log = getLog(actor);
    return new Iterator<>() {
      private long sequence = after;

      @Override
      public boolean hasNext() {
        return sequence < through;
      }

      @Override
      public StreamEntry.Header next() {
        sequence++;
        return StreamEntry.readHeader(log.read(sequence), new Dot(actor, sequence));
      }
    };
  }

  /** Merges the ascending headers of several actors in the order of {@link #readHeaders}. */
  public static Iterator<StreamEntry.Header> mergeHeaders(
      List<Iterator<StreamEntry.Header>> headersByActor) {
    return Iterators.mergeSorted(
        headersByActor,
        (left, right) ->
            left.rank() != right.rank()
                ? Long.compare(left.rank(), right.rank())
                : left.dot().compareTo(right.dot()));
  }

  @Override
  public long getTruncationCount() {
    return truncationCount;
  }

  @Override
  public StreamEntry.Header readHeader(Dot dot) {
    return StreamEntry.readHeader(getLog(dot.actor()).read(dot.sequence()), dot);
  }

  public Delta readDelta(Dot dot) {
    return StreamEntry.readDelta(getLog(dot.actor()).read(dot.sequence()));
  }

  /** Continues each actor's stream after {@code sequences}, which a catch-up will supply. */
  public void openGap(VersionVector sequences) {
    gapEnd = sequences;
    keysBeyondGap = new KeySketch();
    entryCountBeyondGap = 0;
  }

  @Override
  public double estimateKeysPerEntry() {
    return entryCountBeyondGap == 0 ? 1 : keysBeyondGap.estimateKeyCount() / entryCountBeyondGap;
  }

  /** Counts {@code sequences} as applied, because the catch-up that supplies them is admitted. */
  public void closeGap(VersionVector sequences) {
    appliedSequences = appliedSequences.max(sequences);
    gapEnd = VersionVector.EMPTY;
    resetCounts();
  }

  /**
   * Drops the entries of {@code actors} that are not applied, and returns whether there were any.
   */
  public boolean dropUnapplied(List<Integer> actors) {
    long byteCount = getByteCount();
    actors.forEach(actor -> truncateSuffix(actor, appliedSequences.get(actor)));
    resetCounts();
    return getByteCount() < byteCount;
  }

  /** Drops the entries beyond a gap. They were never reported as staged. */
  public void abandonGap() {
    gapEnd = VersionVector.EMPTY;
    logs.keySet().forEach(actor -> truncateSuffix(actor, getStagedSequence(actor)));
    resetCounts();
  }

  /**
   * Returns, per actor, the last sequence that precedes the newest {@code byteCount} of backlog.
   */
  public VersionVector findBacklogBoundary(long byteCount) {
    VersionVector boundary = VersionVector.EMPTY;
    for (Map.Entry<Integer, SequenceLog> log : logs.entrySet()) {
      long applied = appliedSequences.get(log.getKey());
      boundary =
          boundary.with(log.getKey(), log.getValue().findTruncationPoint(applied, byteCount));
    }
    return boundary;
  }

  @Override
  public void forEachChange(
      VersionVector after, VersionVector through, BiConsumer<RecordKey, Dot> visitor) {
    logs.forEach(
        (actor, log) -> {
          long sequence = log.getNextSequence(after.get(actor));
          for (; sequence <= through.get(actor); sequence = log.getNextSequence(sequence)) {
            visitor.accept(StreamEntry.readKey(log.read(sequence)), new Dot(actor, sequence));
          }
        });
  }

  /** Sets the function that reduces each {@link #truncate} to the entries that no merge needs. */
  public void setTruncationLimit(UnaryOperator<VersionVector> limit) {
    truncationLimit = limit;
  }

  /** Removes the backlog that {@code sequences} covers. */
  public void truncate(VersionVector sequences) {
    VersionVector limit = truncationLimit.apply(sequences.min(appliedSequences));
    logs.forEach((actor, log) -> log.truncatePrefix(limit.get(actor)));
  }

  @Override
  public long getByteCount() {
    return logs.values().stream().mapToLong(SequenceLog::getByteCount).sum();
  }

  @Override
  public Set<Integer> getActors() {
    return logs.keySet();
  }

  @Override
  public long getByteCount(int actor) {
    return getLog(actor).getByteCount();
  }

  @Override
  public long getStagedSequence(int actor) {
    return getLog(actor).getContiguousEnd(appliedSequences.get(actor));
  }

  @Override
  public long getReceivedSequence(int actor) {
    return getLog(actor).getContiguousEnd(Math.max(appliedSequences.get(actor), gapEnd.get(actor)));
  }

  @Override
  public @Nullable Delta findDelta(int actor, long sequence, RecordKey key) {
    SequenceLog log = getLog(actor);
    return StreamEntry.readKey(log.read(sequence)).equals(key)
        ? StreamEntry.decode(log.read(sequence)).delta()
        : null;
  }

  @Override
  public int getSizeBytes(int actor, long sequence) {
    return getLog(actor).read(sequence).remaining();
  }

  @Override
  public long getEpoch(int actor, long sequence) {
    return StreamEntry.readEpoch(getLog(actor).readHead(sequence));
  }

  @Override
  public @Nullable DeltaRun read(int actor, long firstSequence, long maxBytes) {
    SequenceLog log = getLog(actor);
    long stagedSequence = getStagedSequence(actor);
    long lastSequence = Math.min(stagedSequence, log.getContiguousEnd(firstSequence - 1));
    if (firstSequence <= stagedSequence && firstSequence > lastSequence) {
      return null;
    }
    List<byte[]> entries = new ArrayList<>();
    long byteCount = 0;
    for (long sequence = firstSequence;
        sequence <= lastSequence && byteCount < maxBytes;
        sequence++) {
      entries.add(log.get(sequence));
      byteCount += entries.getLast().length;
    }
    return new DeltaRun(actor, firstSequence, entries);
  }

  private void truncateSuffix(int actor, long lastSequence) {
    truncationCount++;
    getLog(actor).truncateSuffix(lastSequence);
    tipsBeyondGap.values().removeIf(tip -> tip.actor() == actor && tip.sequence() > lastSequence);
  }

  private SequenceLog getLog(int actor) {
    for (int index = 0; index < logActors.length; index++) {
      if (logActors[index] == actor) {
        return logsByIndex[index];
      }
    }
    byte[] prefix =
        new ByteWriter().writeShort(partition).writeByte('d').writeInt(actor).toByteArray();
    var log = new SequenceLog(store, prefix, chunkBytes);
    logs.put(actor, log);
    logActors = Ints.toArray(logs.keySet());
    logsByIndex = logs.values().toArray(SequenceLog[]::new);
    return log;
  }

  /** Two relays may each extend a common prefix with another branch of a rolled-back actor. */
  private static boolean hasOtherLastEntry(SequenceLog log, DeltaRun run) {
    long index = log.getLastSequence() - run.firstSequence();
    return !log.isEmpty()
        && index >= 0
        && index < run.entries().size()
        && !Arrays.equals(log.get(log.getLastSequence()), run.entries().get((int) index));
  }

  /**
   * Counts the entries that are not applied again. If they are too many to read in one step, every
   * key counts as staged until they are applied.
   */
  private void resetCounts() {
    Arrays.fill(unappliedCounts, 0);
    stagedKeysByActor.clear();
    unappliedCount = 0;
    uncounted = VersionVector.EMPTY;
    logs.forEach((actor, log) -> uncounted = uncounted.with(actor, log.getLastSequence()));
    long entryCount = uncounted.max(appliedSequences).getSum() - appliedSequences.getSum();
    if (entryCount <= MAX_RECOUNTED_ENTRY_COUNT) {
      forEachChange(appliedSequences, uncounted, (key, _) -> countUnapplied(key));
      uncounted = appliedSequences;
    }
    refreshStagedState();
  }

  private void countUnapplied(RecordKey key) {
    unappliedCounts[getBucket(key)]++;
    unappliedCount++;
  }

  /** Must follow each change that applies or drops staged entries. */
  private void refreshStagedState() {
    hasUncounted = !appliedSequences.covers(uncounted);
    firstStagedEpochs = null;
  }

  private static int getBucket(RecordKey key) {
    int hash = key.hashCode();
    return (hash ^ hash >>> 16) & (KEY_BUCKET_COUNT - 1);
  }
}
