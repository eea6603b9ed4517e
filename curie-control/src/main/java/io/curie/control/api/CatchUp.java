package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import java.time.Duration;

/**
 * A catch-up that the local site receives. It is listed from the moment that the source has granted
 * its {@link Pin} until every partition reports it applied, or until it is aborted.
 *
 * @param id unique and nonzero; that of its first pin
 * @param admittedEpoch the epoch that admits it and nothing else; 0 while transferring
 * @param vectorBefore the vector of {@code admittedEpoch - 1}; empty while transferring
 * @param vectorAfter the vector of {@code admittedEpoch}; the pin's vector while transferring
 * @param round the round in transfer, or the last one
 */
@Encoded
public record CatchUp(
    long id,
    int sourceSite,
    long admittedEpoch,
    VersionVector vectorBefore,
    VersionVector vectorAfter,
    Round round) {
  /**
   * A site that answers from cached counts and routes lists a catch-up for this long before it
   * admits it. So for this time, a current epoch without a catch-up proves that no cached result
   * misses a new one.
   */
  public static final Duration MIN_NOTICE = Duration.ofSeconds(1);

  /**
   * The transfer of what has changed since the previous pin.
   *
   * @param number counts in step with the in-sync sites; the replacement of a lost pin keeps it
   * @param termIds per actor, the term id of the epoch in the pin's vector, if it is known
   */
  public record Round(int number, long pinId, VersionVector termIds) {}

  /** Creates a catch-up in its first round. */
  public CatchUp(
      long id,
      int sourceSite,
      long admittedEpoch,
      VersionVector vectorBefore,
      VersionVector vectorAfter) {
    this(id, sourceSite, admittedEpoch, vectorBefore, vectorAfter, createFirstRound(id));
  }

  public long pinId() {
    return round.pinId();
  }

  /** Returns this catch-up as admitted by the epoch that follows {@code epoch}. */
  public CatchUp admitAfter(Epoch epoch) {
    long number = epoch.number() + 1;
    VersionVector after = epoch.vector().max(vectorAfter).with(epoch.actor(), number);
    return new CatchUp(id, sourceSite, number, epoch.vector(), after, round);
  }

  /**
   * Returns this staged round, to be listed again in place of its successor, whose pin is lost. It
   * brings no row, and only a partition that has no row of that successor stages it.
   */
  public CatchUp toFallback() {
    var fallback = new Round(round.number(), -round.pinId(), round.termIds());
    return new CatchUp(id, sourceSite, admittedEpoch, vectorBefore, vectorAfter, fallback);
  }

  /** The pins of other sites have positive ids. */
  public boolean isFallback() {
    return !isRestore() && pinId() < 0;
  }

  public boolean isAdmitted() {
    return admittedEpoch != 0;
  }

  /** Returns whether a client pushes the rows from a backup. */
  public boolean isRestore() {
    return sourceSite == Pin.BACKUP_SITE;
  }

  private static Round createFirstRound(long id) {
    return new Round(1, id, VersionVector.EMPTY);
  }
}
