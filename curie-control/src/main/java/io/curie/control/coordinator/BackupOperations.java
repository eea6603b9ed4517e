package io.curie.control.coordinator;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.CatchUp;
import io.curie.control.api.CoordinatorTermMark;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.control.coordinator.ControlCommand.SetIdleTimes;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Value;
import io.curie.runtime.ClusterConfig;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's part in backups. A backup is a catch-up whose receiver is a client, and a
 * restore is one whose source is a client. The client repeats its operation to learn the state and
 * to keep it alive, so a new coordinator needs nothing but the last epoch and {@link SetIdleTimes}.
 */
final class BackupOperations {
  private static final long CLIENT_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();
  private static final long MAX_ID = 1L << 62;

  /** The epochs of a backup, the actors that its site had closed at them, and their terms. */
  private record RestoreSource(
      VersionVector vector, List<Integer> closedActors, CoordinatorTermHistory terms) {}

  private final Environment environment;
  private final ControlState state;
  private final ProgressTable progress;

  /** The request that holds or awaits the pin, or 0. */
  private long pinRequestId;

  private long pinUseNanos;

  /** The restore that waits to be listed. */
  private @Nullable CatchUp requestedRestore;

  private long restoreUseNanos;

  /** What the client of a listed restore last told this coordinator. */
  private @Nullable RestoreSource restoreSource;

  /** The id of the last listed rejoin, and an epoch that lists it. */
  private long listedRejoinId;

  private long listedRejoinEpoch;

  BackupOperations(Environment environment, ControlState state, ProgressTable progress) {
    this.environment = environment;
    this.state = state;
    this.progress = progress;
    pinUseNanos = getNowNanos();
    restoreUseNanos = pinUseNanos;
    Epoch epoch = state.findEpoch();
    Pin pin = epoch == null ? null : PinPlanner.findPin(epoch, Pin.BACKUP_SITE);
    pinRequestId = pin == null ? 0 : pin.catchUpId() - pin.epoch();
    SetIdleTimes logged = state.getIdleTimes();
    SetIdleTimes listed = measureIdleTimes();
    if (logged.pinId() == listed.pinId()) {
      pinUseNanos -= Duration.ofSeconds(logged.pinSeconds()).toNanos();
    }
    if (logged.restoreId() == listed.restoreId()) {
      restoreUseNanos -= Duration.ofSeconds(logged.restoreSeconds()).toNanos();
    }
  }

  SetIdleTimes measureIdleTimes() {
    Epoch epoch = state.findEpoch();
    Pin pin = epoch == null ? null : PinPlanner.findPin(epoch, Pin.BACKUP_SITE);
    CatchUp listed = epoch == null ? null : epoch.catchUp();
    long restoreId = listed != null && listed.isRestore() ? listed.id() : 0;
    return new SetIdleTimes(
        pin == null ? 0 : pin.catchUpId(),
        pin == null ? 0 : Duration.ofNanos(getNowNanos() - pinUseNanos).toSeconds(),
        restoreId,
        restoreId == 0 ? 0 : Duration.ofNanos(getNowNanos() - restoreUseNanos).toSeconds());
  }

  Value execute(AdminOperation operation, AdminArguments arguments, Retirements retirements) {
    return Value.from(
        switch (operation) {
          case BACKUP_PIN -> requestPin(arguments.getLong("request_id", 1, MAX_ID));
          case BACKUP_UNPIN -> releasePin(arguments.getLong("request_id", 1, MAX_ID));
          case BACKUP_CHECK -> checkBackup(arguments, retirements);
          case BACKUP_RESTORE -> requestRestore(arguments, retirements);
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
            || progress.listCurrent().stream().anyMatch(report -> report.catchUp().hasState())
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

  /** Returns whether {@code listed} is an unadmitted restore whose closed actors are unknown. */
  boolean lacksClosedActors(CatchUp listed) {
    return listed.isRestore()
        && !listed.isAdmitted()
        && (restoreSource == null || !restoreSource.vector.equals(listed.vectorAfter()));
  }

  /** Returns the actors that the backup of {@code restore} has closed at its admitted vector. */
  List<Integer> listClosedByBackup(CatchUp restore) {
    RestoreSource source = Objects.requireNonNull(restoreSource);
    return source.closedActors.stream()
        .filter(actor -> source.vector.get(actor) == restore.vectorAfter().get(actor))
        .toList();
  }

  /** Returns the terms of the backup whose restore is being admitted. */
  CoordinatorTermHistory getBackupTerms() {
    return Objects.requireNonNull(restoreSource).terms;
  }

  boolean isRestoreRequested() {
    return requestedRestore != null && !isRestoreAbandoned();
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
    Map<String, Object> result =
        new HashMap<>(
            Map.of(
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
                "actor",
                state.getEpoch().actor(),
                "closed_actors",
                state.getEpoch().closedActors().stream()
                    .filter(
                        actor -> pin.vector().get(actor) == state.getEpoch().vector().get(actor))
                    .toList(),
                "terms",
                AdminArguments.encode(
                    writer -> CoordinatorTermHistoryCodec.encode(state.getTerms(), writer)),
                "partition_count",
                cluster.partitionCount()));
    result.put("site_names", cluster.sites().stream().map(site -> site.name()).toList());
    return result;
  }

  private Map<String, ?> releasePin(long requestId) {
    if (requestId == pinRequestId) {
      pinRequestId = 0;
    }
    return Map.of();
  }

  /** Compares a backup with this site, for a restore in any site. */
  private Map<String, ?> checkBackup(AdminArguments arguments, Retirements retirements) {
    VersionVector vector = arguments.decode("vector", VersionVector::decode);
    VersionVector admitted = state.getEpoch().vector();
    CoordinatorTermHistory terms = getTerms(arguments);
    return Map.of(
        "site",
        environment.cluster().sites().get(environment.address().site()).name(),
        "is_rolled_back",
        state.isRolledBack(),
        "has_all_epochs",
        admitted.covers(vector),
        "has_retired_writes",
        hasFencedWrites(vector, arguments) || Actor.isAheadOfRejoin(vector, admitted),
        "lacks_rejoin",
        Actor.isAheadOfRejoin(admitted, vector),
        "continues_closed_actor",
        retirements.continuesClosedActor(getClosedActors(arguments), vector),
        "has_other_branch",
        vector.get(state.getEpoch().actor()) > state.getEpoch().number()
            || hasOtherBranch(vector, terms),
        "has_unknown_branch",
        hasUnknownBranch(vector, terms),
        "unchecked_sites",
        retirements.listUncheckedSites(vector));
  }

  /** Compares the last epoch that both sides have of each incarnation, running or not. */
  private boolean hasOtherBranch(VersionVector vector, CoordinatorTermHistory terms) {
    return listLastSharedEpochs(vector).stream()
        .anyMatch(mark -> terms.hasOtherTerm(mark.actor(), mark.epoch(), mark.termId()));
  }

  /** An incarnation that ended before terms were kept has the same last epoch on both sides. */
  private boolean hasUnknownBranch(VersionVector vector, CoordinatorTermHistory terms) {
    return listLastSharedEpochs(vector).stream()
        .filter(mark -> vector.get(mark.actor()) != state.getEpoch().vector().get(mark.actor()))
        .anyMatch(
            mark ->
                mark.termId() == CoordinatorTermHistory.UNKNOWN
                    || terms.getTermId(mark.actor(), mark.epoch())
                        == CoordinatorTermHistory.UNKNOWN);
  }

  /** Returns this site's term of each actor's last admitted epoch that {@code vector} covers. */
  private List<CoordinatorTermMark> listLastSharedEpochs(VersionVector vector) {
    VersionVector shared = vector.min(state.getEpoch().vector());
    return IntStream.range(0, shared.size())
        .map(shared::getActor)
        .mapToObj(
            actor ->
                new CoordinatorTermMark(
                    actor, shared.get(actor), state.getTermId(actor, shared.get(actor))))
        .toList();
  }

  /** Before its first sync, a site knows of fences, but only the backup tells where they ended. */
  private boolean hasFencedWrites(VersionVector vector, AdminArguments arguments) {
    VersionVector replicated = state.getEpoch().vector();
    if (!state.getLayout().isOpen()) {
      for (int actor : getClosedActors(arguments)) {
        replicated = replicated.with(actor, vector.get(actor));
      }
    }
    return state.getLayout().endedActors().isFencedAhead(vector, replicated);
  }

  private static CoordinatorTermHistory getTerms(AdminArguments arguments) {
    return arguments.contains("terms")
        ? arguments.decode("terms", CoordinatorTermHistoryCodec::decode)
        : CoordinatorTermHistory.EMPTY;
  }

  private static List<Integer> getClosedActors(AdminArguments arguments) {
    return arguments.contains("closed_actors") ? arguments.getIds("closed_actors") : List.of();
  }

  private Map<String, ?> requestRestore(AdminArguments arguments, Retirements retirements) {
    VersionVector base =
        arguments.contains("base") ? arguments.decode("base", VersionVector::decode) : null;
    VersionVector vector = arguments.decode("vector", VersionVector::decode);
    Epoch epoch = state.getEpoch();
    if (!arguments.getString("cluster").equals(environment.cluster().getFingerprint())) {
      throw createConflict("the backup is of a cluster with another secret or partition count");
    }
    if (state.isRolledBack() || vector.get(epoch.actor()) > epoch.number()) {
      throw createConflict(
          "this site was rolled back, so the backup may hold another branch; copy its tables with restore-table");
    }
    if (base != null && !epoch.vector().covers(base)) {
      throw createConflict("the site lacks epochs that the rows are relative to");
    }
    if (hasFencedWrites(vector, arguments)) {
      throw createConflict(
          "the backup has writes that no site had, of a retired incarnation or of another branch of a rolled-back site; merge them with `curie site rejoin --id`, or copy them with restore-table");
    }
    // With a base, the vector is only the epoch of a rejoin.
    if (base == null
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

    List<Integer> closedActors = getClosedActors(arguments);
    CoordinatorTermHistory terms = getTerms(arguments);
    if (retirements.continuesClosedActor(closedActors, vector)) {
      throw createConflict(
          "the backup's site had retired an incarnation of which this site has later writes; merge the backup with `curie site rejoin --id`");
    }
    if (hasOtherBranch(vector, terms)) {
      throw createConflict(
          "the backup holds another branch of a rolled-back site; restore a backup from after the rollback, or copy its tables with restore-table");
    }
    if (base != null && !base.covers(Actor.selectSalvageActors(epoch.vector()))) {
      throw createConflict("another rejoin has just ended; repeat this one");
    }
    if (restore != null) {
      if (!restore.vectorAfter().equals(vector)) {
        throw createConflict("another restore is running, or failed less than 60 s ago");
      }
      if (restore.id() != bindId(restore.id(), base)) {
        return describeWait();
      }
      restoreUseNanos = getNowNanos();
      restoreSource = new RestoreSource(vector, closedActors, terms);
      List<String> pendingSites = base == null ? List.of() : listPendingSites(restore, retirements);
      return pendingSites.isEmpty()
          ? Map.of("state", "transferring", "id", restore.id())
          : Map.of("state", "transferring", "id", restore.id(), "pending_sites", pendingSites);
    }
    if (requestedRestore == null
        || !requestedRestore.vectorAfter().equals(vector)
        || requestedRestore.id() != bindId(requestedRestore.id(), base)) {
      long id = bindId(environment.random().nextLong(1, MAX_ID), base);
      requestedRestore = new CatchUp(id, Pin.BACKUP_SITE, 0, VersionVector.EMPTY, vector);
    }
    restoreUseNanos = getNowNanos();
    return describeWait();
  }

  /**
   * Returns {@code id} with the epoch of {@code base} in its low half. Rejoins with one vector have
   * other rows for another base, so none may continue the transfer of another.
   */
  private long bindId(long id, @Nullable VersionVector base) {
    return base == null
        ? id
        : (id & (-1L << Integer.SIZE))
            | Integer.toUnsignedLong((int) base.get(state.getEpoch().actor()));
  }

  /** Returns the sites that may run a rejoin of their own, which could choose the same dots. */
  private List<String> listPendingSites(CatchUp rejoin, Retirements retirements) {
    if (listedRejoinId != rejoin.id()) {
      listedRejoinId = rejoin.id();
      listedRejoinEpoch = state.getEpoch().number();
    }
    return retirements.listPossiblyRejoiningSites(listedRejoinEpoch);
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
