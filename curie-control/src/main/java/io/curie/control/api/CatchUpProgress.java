package io.curie.control.api;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Biased;
import io.curie.protocol.Encoded.With;

/**
 * The part of a {@link PartitionProgress} about catch-ups.
 *
 * @param sourceSite -1, or a site that has deltas which no stream can supply
 * @param hasState whether it receives a catch-up, or still discards the rows of an aborted one
 * @param stagedPinId the pin whose rows are completely and durably staged, or 0
 * @param appliedCatchUpId the last catch-up that is completely applied, or 0
 * @param lostPinId a pin from which the source cannot send, or 0
 * @param backlogBytes bytes of deltas that some other site has not acknowledged
 * @param transferSize that of the current catch-up
 * @param completedFraction estimated part of the current catch-up that is staged or, once it is
 *     admitted, applied; in [0, 1]
 * @param fullSync whether a full sync runs or approaches
 */
@Encoded
public record CatchUpProgress(
    @Biased int sourceSite,
    boolean hasState,
    long stagedPinId,
    long appliedCatchUpId,
    long lostPinId,
    long backlogBytes,
    TransferSize transferSize,
    @With(FractionCodec.class) double completedFraction,
    FullSyncStatus fullSync) {

  /** Encodes a fraction in basis points. */
  interface FractionCodec {
    double SCALE = 10_000;

    static void encode(double fraction, ByteWriter writer) {
      writer.writeVarInt((int) (fraction * SCALE));
    }

    static double decode(ByteReader reader) {
      return reader.readVarInt() / SCALE;
    }
  }
}
