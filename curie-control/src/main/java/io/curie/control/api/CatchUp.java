package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;

/**
 * A catch-up that the local site receives. It is listed from the moment that the source has granted
 * its {@link Pin} until every partition reports it applied, or until it is aborted.
 *
 * @param id unique and nonzero
 * @param admittedEpoch the epoch that admits it and nothing else; 0 while transferring
 * @param vectorBefore the vector of {@code admittedEpoch - 1}; empty while transferring
 * @param vectorAfter the vector of {@code admittedEpoch}; the pin's vector while transferring
 */
public record CatchUp(
    long id,
    int sourceSite,
    long admittedEpoch,
    VersionVector vectorBefore,
    VersionVector vectorAfter) {
  public boolean isAdmitted() {
    return admittedEpoch != 0;
  }

  /** Returns whether a client pushes the rows from a backup. */
  public boolean isRestore() {
    return sourceSite == Pin.BACKUP_SITE;
  }

  public void encode(ByteWriter writer) {
    writer.writeLong(id).writeVarInt(sourceSite).writeVarLong(admittedEpoch);
    vectorBefore.encode(writer);
    vectorAfter.encode(writer);
  }

  public static CatchUp decode(ByteReader reader) {
    return new CatchUp(
        reader.readLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        VersionVector.decode(reader),
        VersionVector.decode(reader));
  }
}
