package io.curie.multiraft;

import com.google.common.primitives.Bytes;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Environment;
import io.curie.runtime.Message;
import io.curie.runtime.Network;
import io.curie.runtime.Scheduler;
import io.curie.runtime.Tuning;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.wal.EndMark;
import io.curie.storage.wal.MemoryDisk;
import io.curie.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One simulated process with one shard, and the disk that outlives it. */
final class TestNode implements Clock, Network {
  private static final int LOG_FILE_BYTES = 16 << 10;

  record DiskImage(MemoryDisk disk, MemoryStorage storage) {}

  final int id;
  final Map<Integer, ListStateMachine> stateMachines = new HashMap<>();
  GroupHost host;
  String endpoint = "original";
  long copyMillis;
  long pausedUntilMicros;
  long expiredReadTag;
  long wallOffsetMillis;
  int minSyncMicros = 100;
  int maxSyncMicros = 3_000;
  long checkpointBytes = 16 << 10;
  boolean isBackgroundPaused;
  long retainedLogBytes = 8 << 10;
  long spooledLogBytes;
  Set<Integer> suspendedGroupIds = Set.of();
  Store store;
  long checkpointDelayMicros;

  private final TestCluster cluster;
  MemoryDisk disk;
  MemoryStorage storage;
  private Scheduler scheduler;
  private long wakeUpMicros;
  private int crashCount;

  TestNode(TestCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    wipeDisk();
  }

  boolean isUp() {
    return host != null;
  }

  Group<Integer> getGroup(int groupId) {
    Group<?> group = isUp() ? host.getGroup(groupId) : null;
    return group == null ? null : group.withResultType();
  }

  void start() {
    scheduler = new Scheduler(this);
    wakeUpMicros = -1;
    var config = new ClusterConfig(List.of(), 1, 1, new byte[0]);
    var tuning =
        new Tuning(
                checkpointBytes, retainedLogBytes, 0, 0, 0, 256, 0, 128 << 20, Duration.ofDays(1))
            .withSpooledLogBytes(spooledLogBytes);
    var environment =
        new Environment(
            new Address(0, id, 0), config, tuning, this, scheduler, cluster.random, this);
    store = storage.openStore(completion -> completeIo(checkpointDelayMicros, completion));
    StateMachineFactory factory =
        group -> {
          var machine = new ListStateMachine(group, id, store, cluster.getHistory(group.getId()));
          stateMachines.put(group.getId(), machine);
          return machine;
        };
    var work = new WorkScheduler(this, scheduler, () -> isBackgroundPaused);
    host = new GroupHost(environment, createLog(disk), store, work, factory, () -> expiredReadTag);
    host.getSuspension().setGroupIds(suspendedGroupIds);
    runNow(() -> host.start(endpoint, millis -> copyMillis > millis));
  }

  void crash() {
    crash(/* mayGarble= */ true);
  }

  void crash(boolean mayGarble) {
    host = null;
    crashCount++;
    disk.crash(cluster.random, mayGarble);
  }

  void wipeDisk() {
    disk = new MemoryDisk(this::completeIo);
    storage = new MemoryStorage();
  }

  DiskImage copyDisk() {
    return new DiskImage(disk.copy(), storage.copy());
  }

  /** Returns a stopped process with this node's id, on a copy of its disk. */
  TestNode createDuplicate() {
    var duplicate = new TestNode(cluster, id);
    disk.listFiles().forEach(name -> duplicate.disk.putFile(name, disk.readFile(name)));
    duplicate.disk.resetEndMark(disk.readEndMark());
    duplicate.storage = storage.copy();
    duplicate.endpoint = "duplicate";
    return duplicate;
  }

  void restoreDisk(DiskImage image) {
    disk = image.disk();
    storage = image.storage();
  }

  /** Corrupts a synced frame that recovery needs and that is not the last, if it finds one. */
  boolean corruptLog() {
    long checkpointPosition =
        ShardState.load(storage.copy().openStore(Runnable::run)).checkpointPosition;
    for (String name : disk.listFiles()) {
      MemoryDisk corrupted = disk.copy();
      corrupted.corrupt(name, cluster.random.nextInt(4) * MemoryDisk.BLOCK_BYTES);
      if (!createLog(corrupted.copy()).recover(checkpointPosition, ShardRecordCodec::decode)) {
        disk = corrupted;
        return true;
      }
    }
    return false;
  }

  /** Leaves the end mark behind the log, as a power loss could before format version 3. */
  void rewindEndMark() {
    EndMark mark = disk.readEndMark();
    disk.resetEndMark(new EndMark(0, mark.checkpointPosition(), mark.logFileId(), false));
  }

  /** Corrupts each frame that holds {@code command}, and returns whether there is one. */
  boolean corruptCommand(long command) {
    byte[] pattern =
        new ByteWriter().writeByte(TestCluster.COMMAND_BYTES).writeLong(command).toByteArray();
    boolean isFound = false;
    for (String name : disk.listFiles()) {
      for (int offset; (offset = Bytes.indexOf(disk.readFile(name), pattern)) >= 0; ) {
        disk.corrupt(name, offset);
        isFound = true;
      }
    }
    return isFound;
  }

  /** Returns the size of all records that the log has ever synced. */
  long getLogBytes() {
    return disk.readEndMark().logPosition();
  }

  void damageLog(MemoryDisk.Damage kind) {
    disk.damage(kind, cluster.random);
  }

  void setDiskNearlyFull(boolean isNearlyFull) {
    disk.setNearlyFull(isNearlyFull);
  }

  void setDiskFull(boolean isFull) {
    disk.setFull(isFull);
    storage.setFull(isFull);
  }

  /** Runs {@code event} after {@code delayMicros} and any pause, unless the process ends first. */
  void post(long delayMicros, Runnable event) {
    int crashCountAtStart = crashCount;
    cluster.schedule(
        delayMicros,
        () -> {
          if (!isUp() || crashCount != crashCountAtStart) {
            return;
          }
          if (pausedUntilMicros > cluster.nowMicros) {
            post(pausedUntilMicros - cluster.nowMicros, event);
          } else {
            runNow(event);
          }
        });
  }

  void runNow(Runnable event) {
    event.run();
    long deadlineMicros = Math.ceilDiv(scheduler.runTasks(), 1000);
    if (deadlineMicros != wakeUpMicros) {
      wakeUpMicros = deadlineMicros;
      post(deadlineMicros - cluster.nowMicros, () -> {});
    }
    for (Group<?> group : host.getGroups()) {
      cluster.getHistory(group.getId()).recordMembership(group.getMembership());
    }
  }

  @Override
  public long getMonotonicNanos() {
    return cluster.nowMicros * 1000;
  }

  @Override
  public long getWallMillis() {
    return 1_800_000_000_000L + cluster.nowMicros / 1000 + wallOffsetMillis;
  }

  @Override
  public void send(Address destination, Message message) {
    cluster.transmit(this, destination.node(), message);
  }

  @Override
  public void setEndpoint(int site, int node, String endpoint) {}

  private WriteAheadLog createLog(MemoryDisk logDisk) {
    return new WriteAheadLog(logDisk, LOG_FILE_BYTES, cluster.random);
  }

  private void completeIo(Runnable completion) {
    completeIo(0, completion);
  }

  private void completeIo(long delayMicros, Runnable completion) {
    post(delayMicros + cluster.random.nextInt(minSyncMicros, maxSyncMicros), completion);
  }
}
