package io.curie.control.coordinator;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.api.PartitionProgress;
import io.curie.control.api.Pin;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Value;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's part in backups. A backup is a catch-up whose receiver is a client, and a
 * restore is one whose source is a client. The client repeats its operation to learn the state and
 * to keep it alive, so a new coordinator needs nothing but the last epoch.
 */
final class BackupOperations {
  private static final long CLIENT_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();
  private static final long MAX_ID = 1L << 62;

  private final Environment environment;
  private final ControlState state;
  private final ProgressTable progress;

  /** The request that holds or awaits the pin, or 0. */
  private long pinRequestId;

  private long pinUseNanos;

  /** The restore that waits to be listed. */
  private @Nullable CatchUp requestedRestore;

  private long restoreUseNanos;

  BackupOperations(Environment environment, ControlState state, ProgressTable progress) {
    this.environment = environment;
    this.state = state;
    this.progress = progress;
    pinUseNanos = getNowNanos();
    restoreUseNanos = pinUseNanos;
    Epoch epoch = state.findEpoch();
    Pin pin = epoch == null ? null : PinPlanner.findPin(epoch, Pin.BACKUP_SITE);
    pinRequestId = pin == null ? 0 : pin.catchUpId() - pin.epoch();
  }

  Value execute(AdminOperation operation, AdminArguments arguments) {
    return Value.from(
        switch (operation) {
          case BACKUP_PIN -> requestPin(arguments.getLong("request_id", 1, MAX_ID));
          case BACKUP_UNPIN -> releasePin(arguments.getLong("request_id", 1, MAX_ID));
          case BACKUP_RESTORE -> requestRestore(arguments);
          default ->
              throw new IllegalArgumentException("another service has operation=" + operation);
        });
  }

  /** Returns the backup's pin that the epoch after {@code current} should list. */
  @Nullable Pin planPin(Epoch current) {
    if (!isPinRequested()) {
      return null;
    }
    Pin pin = findGrantedPin();
    return pin == null ? PinPlanner.grantPin(current, pinRequestId, Pin.BACKUP_SITE) : pin;
  }

  /** Returns the restore to list while no catch-up is, if a client waits for one. */
  @Nullable CatchUp planRestore() {
    return requestedRestore == null
            || isRestoreAbandoned()
            || progress.listCurrent().stream().anyMatch(PartitionProgress::hasCatchUpState)
            || state.getEpoch().vector().covers(requestedRestore.vectorAfter())
        ? null
        : requestedRestore;
  }

  /** Records a committed epoch's catch-up, whose id must never be listed again once it ends. */
  void recordCatchUp(@Nullable CatchUp listed) {
    if (listed != null && listed.isRestore()) {
      requestedRestore = null;
    }
  }

  boolean isRestoreAbandoned() {
    return getNowNanos() - restoreUseNanos > CLIENT_TIMEOUT_NANOS;
  }

  private Map<String, ?> requestPin(long requestId) {
    if (!state.getLayout().isOpen()) {
      throw createConflict("this site has not had its first sync, so a backup would lack records");
    }
    if (requestId != pinRequestId && isPinRequested()) {
      throw createConflict("another backup of this site is running, or failed less than 60 s ago");
    }
    pinRequestId = requestId;
    pinUseNanos = getNowNanos();
    Pin pin = findGrantedPin();
    if (pin == null) {
      return describeWait();
    }
    ClusterConfig cluster = environment.cluster();
    return Map.of(
        "state",
        "pinned",
        "id",
        pin.catchUpId(),
        "vector",
        AdminArguments.encode(pin.vector()::encode),
        "is_rolled_back",
        state.isRolledBack(),
        "site",
        cluster.sites().get(environment.address().site()).name(),
        "cluster",
        cluster.getFingerprint(),
        "partition_count",
        cluster.partitionCount());
  }

  private Map<String, ?> releasePin(long requestId) {
    if (requestId == pinRequestId) {
      pinRequestId = 0;
    }
    return Map.of();
  }

  private Map<String, ?> requestRestore(AdminArguments arguments) {
    VersionVector vector = arguments.decode("vector", VersionVector::decode);
    Epoch epoch = state.getEpoch();
    if (!arguments.getString("cluster").equals(environment.cluster().getFingerprint())) {
      throw createConflict("the backup is of a cluster with another secret or partition count");
    }
    if (state.isRolledBack() || vector.get(epoch.actor()) > epoch.number()) {
      throw createConflict(
          "this site was rolled back, so the backup may hold another branch; copy its tables with restore-table");
    }
    if (arguments.contains("base")
        && !epoch.vector().covers(arguments.decode("base", VersionVector::decode))) {
      throw createConflict("the site lacks epochs that the rows are relative to");
    }
    if (state.getLayout().endedActors().isFencedAhead(vector, epoch.vector())) {
      throw createConflict(
          "the backup has writes that no site had, of a retired incarnation or of another branch of a rolled-back site; copy them with restore-table");
    }
    // With a base, the vector is only the epoch of a rejoin.
    if (!arguments.contains("base")
        && (Actor.isAheadOfRejoin(vector, epoch.vector())
            || Actor.isAheadOfRejoin(epoch.vector(), vector))) {
      throw createConflict(
          "the backup and the site have the same writes from before and after a rejoin; copy its tables with restore-table");
    }
    CatchUp listed = epoch.catchUp();
    CatchUp restore = listed != null && listed.isRestore() ? listed : null;
    if (epoch.vector().covers(vector)) {
      return Map.of("state", restore != null && restore.isAdmitted() ? "applying" : "done");
    }
    if (restore != null) {
      if (!restore.vectorAfter().equals(vector)) {
        throw createConflict("another restore is running, or failed less than 60 s ago");
      }
      restoreUseNanos = getNowNanos();
      return Map.of("state", "transferring", "id", restore.id());
    }
    if (requestedRestore == null || !requestedRestore.vectorAfter().equals(vector)) {
      long id = environment.random().nextLong(1, MAX_ID);
      requestedRestore = new CatchUp(id, Pin.BACKUP_SITE, 0, VersionVector.EMPTY, vector);
    }
    restoreUseNanos = getNowNanos();
    return describeWait();
  }

  /**
   * A partition without a leader stops the epochs, so the client must not wait without a timeout.
   */
  private Map<String, ?> describeWait() {
    int unavailableCount = environment.cluster().partitionCount() - progress.listCurrent().size();
    if (unavailableCount > 0) {
      throw new CurieException(
          ErrorCode.NO_QUORUM,
          unavailableCount + " partitions have no reachable majority in this site");
    }
    return Map.of("state", "waiting");
  }

  private boolean isPinRequested() {
    return pinRequestId != 0 && getNowNanos() - pinUseNanos <= CLIENT_TIMEOUT_NANOS;
  }

  private @Nullable Pin findGrantedPin() {
    Pin pin = PinPlanner.findPin(state.getEpoch(), Pin.BACKUP_SITE);
    return pin != null && PinPlanner.answersRequest(pin, pinRequestId) ? pin : null;
  }

  private static CurieException createConflict(String message) {
    return new CurieException(ErrorCode.PRECONDITION_FAILED, message);
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
