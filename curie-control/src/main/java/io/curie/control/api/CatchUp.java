package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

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
public record CatchUp(
    long id,
    int sourceSite,
    long admittedEpoch,
    VersionVector vectorBefore,
    VersionVector vectorAfter,
    Round round) {
  /** Precedes the round, which format version 1 lacks. That version starts with the id. */
  private static final long ROUND_MARKER = 0;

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

  public boolean isAdmitted() {
    return admittedEpoch != 0;
  }

  /** Returns whether a client pushes the rows from a backup. */
  public boolean isRestore() {
    return sourceSite == Pin.BACKUP_SITE;
  }

  public void encode(ByteWriter writer) {
    writer.writeLong(ROUND_MARKER).writeVarInt(round.number()).writeLong(round.pinId());
    round.termIds().encode(writer);
    writer.writeLong(id).writeVarInt(sourceSite).writeVarLong(admittedEpoch);
    vectorBefore.encode(writer);
    vectorAfter.encode(writer);
  }

  public static CatchUp decode(ByteReader reader) {
    long first = reader.readLong();
    Round round =
        first == ROUND_MARKER
            ? new Round(reader.readVarInt(), reader.readLong(), VersionVector.decode(reader))
            : createFirstRound(first);
    return new CatchUp(
        first == ROUND_MARKER ? reader.readLong() : first,
        reader.readVarInt(),
        reader.readVarLong(),
        VersionVector.decode(reader),
        VersionVector.decode(reader),
        round);
  }

  private static Round createFirstRound(long id) {
    return new Round(1, id, VersionVector.EMPTY);
  }
}
