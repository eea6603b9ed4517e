package io.curie.partition.scrub;

import io.curie.control.api.ScrubStatus;
import io.curie.multiraft.Group;
import io.curie.multiraft.GroupHost;
import io.curie.records.IndexCheck;
import io.curie.records.IndexDefinition;
import io.curie.records.IndexStore;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.NonBlockingReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's background scrub. Each tick advances the comparison of one partition that the shard
 * leads and the check of one index, by one small step each. It repairs what is wrong on this shard.
 */
public final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);

  /** Keeps the scrub below 1% of the shard's time; see journal/scrub.md. */
  private static final Duration MAX_TICK = Duration.ofMillis(500);

  private static final int MIN_TICKS_PER_PERIOD = 100;
  private static final Duration MISMATCH_RETENTION = Duration.ofHours(24);

  private final Environment environment;
  private final WorkScheduler work;
  private final Supplier<Map<Integer, ReplicaScrub>> intactReplicas;
  private final GroupHost groups;
  private final IndexStore indexes;
  private final NonBlockingReader reader;
  private final Consumer<IndexDefinition> indexRebuilder;
  private final ScrubSchedule indexSchedule;
  private final Queue<IndexDefinition> pendingIndexes = new ArrayDeque<>();
  private @Nullable IndexCheck indexCheck;
  private int replicaMismatchCount;
  private int indexMismatchCount;

  public Scrubber(
      Environment environment,
      WorkScheduler work,
      Supplier<Map<Integer, ReplicaScrub>> intactReplicas,
      GroupHost groups,
      IndexStore indexes,
      Consumer<IndexDefinition> indexRebuilder) {
    this.environment = environment;
    this.work = work;
    this.intactReplicas = intactReplicas;
    this.groups = groups;
    this.indexes = indexes;
    reader = new NonBlockingReader(indexes.getStore());
    this.indexRebuilder = indexRebuilder;
    indexSchedule = new ScrubSchedule(environment);
  }

  /** Starts the timer. {@code statusListener} receives the status at each tick. */
  public void start(Consumer<ScrubStatus> statusListener) {
    Duration tick = environment.tuning().scrubPeriod().dividedBy(MIN_TICKS_PER_PERIOD);
    environment
        .scheduler()
        .scheduleAligned(
            tick.compareTo(MAX_TICK) < 0 ? tick : MAX_TICK,
            () -> work.submit(WorkClass.SCRUB, () -> finishTick(runReplicaStep(), statusListener)));
  }

  /** Counts and logs a mismatch between the replicas of {@code partition}. */
  public void reportMismatch(int partition) {
    LOGGER.error(
        "The replicas of partition={} differ, seen by {}", partition, environment.address());
    replicaMismatchCount++;
    environment.scheduler().schedule(MISMATCH_RETENTION, () -> replicaMismatchCount--);
  }

  /** Replaces the wrong {@code replica} with an empty one, which its leader then fills. */
  public void repairReplica(Group<?> replica) {
    int partition = replica.getId();
    reportMismatch(partition);
    if (replica.equals(groups.getGroup(partition))) {
      LOGGER.warn("{} copies partition={} from its peers", environment.address(), partition);
      // Clearing a replica removes the postings that its records imply, which the indexes may lack.
      indexes.getDefinitions().forEach(indexRebuilder);
      groups.destroyReplica(partition);
      groups.createEmptyReplica(partition);
    }
  }

  private void finishTick(int dueReplicaCount, Consumer<ScrubStatus> statusListener) {
    Integer dueIndexCount =
        reader.tryRead(
            this::runIndexStep,
            () -> work.submit(WorkClass.SCRUB, () -> finishTick(dueReplicaCount, statusListener)));
    if (dueIndexCount == null) {
      return;
    }
    int pendingCount = dueReplicaCount + dueIndexCount;
    statusListener.accept(new ScrubStatus(pendingCount, replicaMismatchCount, indexMismatchCount));
    start(statusListener);
  }

  /** Returns the number of replicas whose check is due. */
  private int runReplicaStep() {
    int pendingCount = 0;
    boolean hasProposed = false;
    for (ReplicaScrub replica : intactReplicas.get().values()) {
      if (replica.isDue()) {
        pendingCount++;
        hasProposed = hasProposed || replica.proposeStep();
      }
    }
    return pendingCount;
  }

  /** Returns the number of indexes whose check is due. */
  private int runIndexStep() {
    if (groups.isDamaged()) {
      return 0;
    }
    if (pendingIndexes.isEmpty() && indexSchedule.isDue()) {
      pendingIndexes.addAll(indexes.getDefinitions());
      indexSchedule.finishPass();
    }
    IndexDefinition index = pendingIndexes.peek();
    if (index != null && continueCheck(index)) {
      pendingIndexes.remove();
      indexCheck = null;
    }
    return pendingIndexes.size();
  }

  /** Returns whether the check of {@code index} has ended. */
  private boolean continueCheck(IndexDefinition index) {
    if (indexCheck == null && indexes.isReady(index)) {
      var partitions = new BitSet();
      intactReplicas.get().keySet().forEach(partitions::set);
      indexCheck = indexes.startLiveCheck(index, partitions, reader);
    }
    if (indexCheck == null || !indexes.isCurrent(indexCheck)) {
      return true;
    }
    boolean isComplete = indexCheck.step();
    if (indexCheck.getMismatchedKeys().isEmpty()) {
      return isComplete;
    }
    LOGGER.error(
        "index={} of table={} differs from the records of {}, and is rebuilt",
        index.name(),
        index.table(),
        environment.address());
    indexMismatchCount++;
    environment.scheduler().schedule(MISMATCH_RETENTION, () -> indexMismatchCount--);
    indexRebuilder.accept(index);
    return true;
  }
}
