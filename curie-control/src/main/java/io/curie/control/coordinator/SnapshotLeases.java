package io.curie.control.coordinator;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.control.api.SnapshotId;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Value;
import io.curie.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The coordinator's part in snapshots. A new coordinator starts the listed leases again. */
final class SnapshotLeases {
  private static final int MAX_SNAPSHOT_COUNT = 8;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final Clock clock;
  private final Map<Long, Lease> leases = new LinkedHashMap<>();

  /** By the hash of the request. A new coordinator has none, so a retry then gets another pin. */
  private final Map<String, Opening> openings = new HashMap<>();

  private record Lease(long startNanos, long lastUseNanos) {}

  /**
   * The attempts that share a pin.
   *
   * @param result the first attempt's arguments; a later {@code as_of} could follow the pin
   * @param attemptIds the pin ids that the attempts proposed, without those that have failed; empty
   *     if there have been too many
   */
  private record Opening(long pinId, Value result, Set<Long> attemptIds) {}

  SnapshotLeases(Clock clock, @Nullable Epoch current) {
    this.clock = clock;
    long nowNanos = clock.getMonotonicNanos();
    for (Pin pin : current == null ? List.<Pin>of() : current.pins()) {
      if (pin.isSnapshot()) {
        leases.put(pin.catchUpId(), new Lease(nowNanos, nowNanos));
      }
    }
  }

  Value execute(AdminOperation operation, AdminArguments arguments) {
    long pinId = arguments.getLong(SnapshotId.PIN_ID, 1, Long.MAX_VALUE);
    String requestHash =
        arguments.contains(SnapshotId.REQUEST_HASH)
            ? arguments.getString(SnapshotId.REQUEST_HASH)
            : null;
    removeExpiredLeases();
    switch (operation) {
      case SNAPSHOT_PIN -> {
        if (requestHash != null) {
          return addAttempt(requestHash, pinId, Value.from(arguments.getMembers()));
        }
        startLease(pinId);
      }
      case SNAPSHOT_RENEW -> renewLease(pinId);
      case SNAPSHOT_UNPIN -> {
        if (requestHash == null) {
          leases.remove(pinId);
        } else {
          removeAttempt(requestHash, pinId);
        }
      }
      default -> throw new IllegalArgumentException("another service has operation=" + operation);
    }
    return Value.from(Map.of());
  }

  private void startLease(long pinId) {
    if (leases.size() >= MAX_SNAPSHOT_COUNT && !leases.containsKey(pinId)) {
      throw new CurieException(
          ErrorCode.OVERLOADED,
          "the site has "
              + MAX_SNAPSHOT_COUNT
              + " open snapshots; close one, or wait for a lease to end");
    }
    long nowNanos = clock.getMonotonicNanos();
    leases.putIfAbsent(pinId, new Lease(nowNanos, nowNanos));
  }

  private void renewLease(long pinId) {
    leases.computeIfPresent(
        pinId, (_, lease) -> new Lease(lease.startNanos(), clock.getMonotonicNanos()));
  }

  /** Returns the arguments of the attempt whose pin the attempt {@code pinId} must use. */
  private Value addAttempt(String requestHash, long pinId, Value arguments) {
    Opening opening = openings.get(requestHash);
    if (opening == null) {
      // The attempts that a former coordinator gave this pin are unknown.
      if (!leases.containsKey(pinId)) {
        startLease(pinId);
        openings.put(requestHash, new Opening(pinId, arguments, new HashSet<>(Set.of(pinId))));
      }
      return arguments;
    }
    if (opening.attemptIds().size() == MAX_ATTEMPT_COUNT) {
      opening.attemptIds().clear();
    } else if (!opening.attemptIds().isEmpty()) {
      opening.attemptIds().add(pinId);
    }
    renewLease(opening.pinId());
    return opening.result();
  }

  /** Keeps the pin while another attempt may return it to the client. */
  private void removeAttempt(String requestHash, long attemptId) {
    Opening opening = openings.get(requestHash);
    if (opening != null
        && opening.attemptIds().remove(attemptId)
        && opening.attemptIds().isEmpty()) {
      leases.remove(opening.pinId());
    }
  }

  /**
   * Returns the pins that the epoch after {@code current} lists, with new ones if it {@code
   * mayGrant}.
   */
  List<Pin> planPins(Epoch current, boolean mayGrant) {
    removeExpiredLeases();
    List<Pin> pins = new ArrayList<>();
    for (long pinId : leases.keySet()) {
      Pin listed = SnapshotId.findPin(current, pinId);
      if (listed != null) {
        pins.add(listed);
      } else if (mayGrant) {
        pins.add(new Pin(pinId, Pin.SNAPSHOT_SITE, current.number(), current.vector()));
      }
    }
    return pins;
  }

  private void removeExpiredLeases() {
    leases.entrySet().removeIf(entry -> hasExpired(entry.getKey(), entry.getValue()));
    openings.values().removeIf(opening -> !leases.containsKey(opening.pinId()));
  }

  private boolean hasExpired(long pinId, Lease lease) {
    long nowNanos = clock.getMonotonicNanos();
    Duration maxIdleTime = SnapshotId.getLease(pinId).plus(SnapshotId.getRenewalInterval(pinId));
    return nowNanos - lease.lastUseNanos() > maxIdleTime.toNanos()
        || nowNanos - lease.startNanos() > SnapshotRequest.MAX_AGE.toNanos();
  }
}
