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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The coordinator's part in snapshots. A new coordinator starts the listed leases again. */
final class SnapshotLeases {
  private static final int MAX_SNAPSHOT_COUNT = 8;

  private final Clock clock;
  private final Map<Long, Lease> leases = new LinkedHashMap<>();

  private record Lease(long startNanos, long lastUseNanos) {}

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
    long nowNanos = clock.getMonotonicNanos();
    removeExpiredLeases();
    switch (operation) {
      case SNAPSHOT_PIN -> {
        if (leases.size() >= MAX_SNAPSHOT_COUNT && !leases.containsKey(pinId)) {
          throw new CurieException(
              ErrorCode.OVERLOADED,
              "the site has "
                  + MAX_SNAPSHOT_COUNT
                  + " open snapshots; close one, or wait for a lease to end");
        }
        leases.putIfAbsent(pinId, new Lease(nowNanos, nowNanos));
      }
      case SNAPSHOT_RENEW ->
          leases.computeIfPresent(pinId, (_, lease) -> new Lease(lease.startNanos(), nowNanos));
      case SNAPSHOT_UNPIN -> leases.remove(pinId);
      default -> throw new IllegalArgumentException("another service has operation=" + operation);
    }
    return Value.from(Map.of());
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
  }

  private boolean hasExpired(long pinId, Lease lease) {
    long nowNanos = clock.getMonotonicNanos();
    Duration maxIdleTime = SnapshotId.getLease(pinId).plus(SnapshotId.getRenewalInterval(pinId));
    return nowNanos - lease.lastUseNanos() > maxIdleTime.toNanos()
        || nowNanos - lease.startNanos() > SnapshotRequest.MAX_AGE.toNanos();
  }
}
