package io.curie.control.coordinator;

import io.curie.protocol.Encoded;

/**
 * What a site tells its in-sync sites about the catch-up that it receives.
 *
 * @param stagedRound the number of the last round that it has staged, or 0 without a catch-up
 * @param targetRound the number of the round that it intends to admit, or 0 if none is to come
 * @param byteCount the bytes of rows that it has received
 */
@Encoded
public record RoundStatus(int stagedRound, int targetRound, long byteCount) {
  static final RoundStatus IDLE = new RoundStatus(0, 0, 0);

  boolean isTransferring() {
    return targetRound != 0;
  }

  boolean isAwaitingRows() {
    return stagedRound < targetRound;
  }

  boolean isAdmitted() {
    return targetRound == 0 && stagedRound != 0;
  }
}
