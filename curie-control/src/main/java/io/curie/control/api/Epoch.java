package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Signed;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of the local site. It is level-triggered: the latest epoch alone tells a partition
 * everything, so a partition may skip epochs.
 *
 * @param number counts this actor's epochs from 1, without gaps
 * @param actor the site's incarnation
 * @param vector the last visible epoch of each actor, including {@code actor = number}
 * @param pins the states that this site keeps as the source of catch-ups
 * @param catchUp the catch-up that this site receives
 * @param closedActors the retired actors of which no site has admitted, or will admit, more than
 *     {@code vector}
 * @param asOfMillis per site index, the wall time up to which its writes are visible; 0 if none is
 * @param catalogEpoch the last epoch, up to this one, that admitted a catch-up or another site's
 *     change of the system table; 0 if none did
 */
@Encoded
public record Epoch(
    long number,
    @Fixed int actor,
    VersionVector vector,
    List<Pin> pins,
    @Nullable CatchUp catchUp,
    List<@Signed Integer> closedActors,
    List<Long> asOfMillis,
    long catalogEpoch) {
  /** Returns whether a catch-up or a backup reads from this site. */
  public boolean hasTransferPins() {
    return pins.stream().anyMatch(pin -> !pin.isSnapshot());
  }
}
