package io.curie.control.migration;

import io.curie.control.api.CatchUp;
import io.curie.control.api.ControlCodecs;
import io.curie.control.api.Epoch;
import io.curie.control.api.Pin;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import java.util.List;

/** Reads an {@link Epoch} of format versions 1 to 3, in any log entry or row. */
public final class Version3Epoch {
  /** Precedes a catch-up's round. Format version 1 has no round, and starts with the nonzero id. */
  private static final long ROUND_MARKER = 0;

  private Version3Epoch() {}

  public static Epoch decode(ByteReader reader) {
    long number = reader.readVarLong();
    int actor = reader.readInt();
    VersionVector vector = VersionVector.decode(reader);
    List<Pin> pins = reader.readList(Version3Epoch::decodePin);
    CatchUp catchUp = reader.readNullable(Version3Epoch::decodeCatchUp);
    List<Integer> closedActors = ControlCodecs.readIds(reader);
    List<Long> asOfMillis = reader.readList(ByteReader::readVarLong);
    // These versions do not say which epochs changed the catalog, so each one counts.
    return new Epoch(
        number, actor, vector, pins, catchUp, closedActors, asOfMillis, /* catalogEpoch= */ number);
  }

  private static Pin decodePin(ByteReader reader) {
    return new Pin(
        reader.readLong(), reader.readVarInt(), reader.readVarLong(), VersionVector.decode(reader));
  }

  private static CatchUp decodeCatchUp(ByteReader reader) {
    long id = reader.readLong();
    var round = new CatchUp.Round(1, id, VersionVector.EMPTY);
    if (id == ROUND_MARKER) {
      round =
          new CatchUp.Round(reader.readVarInt(), reader.readLong(), VersionVector.decode(reader));
      id = reader.readLong();
    }
    return new CatchUp(
        id,
        reader.readVarInt(),
        reader.readVarLong(),
        VersionVector.decode(reader),
        VersionVector.decode(reader),
        round);
  }
}
