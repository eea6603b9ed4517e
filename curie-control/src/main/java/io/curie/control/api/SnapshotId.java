package io.curie.control.api;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Names the state that a snapshot's {@link Pin} keeps.
 *
 * @param pinId a random number whose low bits are the lease, which a new coordinator needs
 */
@Encoded
public record SnapshotId(@Fixed long pinId, long epoch) {
  /** The argument of the operations on a snapshot's pin. */
  public static final String PIN_ID = "pin_id";

  private static final int LEASE_BIT_COUNT = 12;

  public static SnapshotId of(Pin pin) {
    return new SnapshotId(pin.catchUpId(), pin.epoch());
  }

  public static long createPinId(RandomGenerator random, int leaseSeconds) {
    return (random.nextLong(1L << 50) << LEASE_BIT_COUNT) | leaseSeconds;
  }

  public static Duration getLease(long pinId) {
    return Duration.ofSeconds(pinId & ((1 << LEASE_BIT_COUNT) - 1));
  }

  /** Returns how often a gateway reports reads. The coordinator adds this time to the lease. */
  public static Duration getRenewalInterval(long pinId) {
    return getLease(pinId).dividedBy(8);
  }

  /** Returns the snapshot with {@code pinId} that {@code epoch} lists, or null. */
  public static @Nullable Pin findPin(Epoch epoch, long pinId) {
    return epoch.pins().stream()
        .filter(pin -> pin.isSnapshot() && pin.catchUpId() == pinId)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code latest}, a published epoch, proves that this snapshot has ended. */
  public boolean hasEnded(@Nullable Epoch latest) {
    if (latest == null || latest.number() <= epoch) {
      return false;
    }
    Pin pin = findPin(latest, pinId);
    return pin == null || pin.epoch() != epoch;
  }
}
