package io.curie.control.migration;

import static io.curie.storage.StoredFormat.copyValue;

import io.curie.control.api.ControlCodecs;
import io.curie.control.api.EpochCodec;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;
import java.util.Map;

/** Converts the control group's state and log entries, which had version 1 in formats 1 to 3. */
public final class ControlMigration {
  private static final int START_EPOCH_TAG = 0;

  @Encoded
  record Terms(boolean isRolledBack, Map<@Fixed Integer, List<Term>> termsByActor) {}

  record Term(long firstEpoch, @Fixed int id) {}

  @Encoded
  record IdleTimes(
      @Fixed long pinId, long pinSeconds, @Fixed long restoreId, long restoreSeconds) {}

  private ControlMigration() {}

  public static void convertState(ByteReader source, ByteWriter target) {
    target.writeNullable(source.readNullable(SiteLayout::decode), SiteLayout::encode);
    target.writeNullable(source.readNullable(Version3Epoch::decode), EpochCodec::encode);
    copyValue(source, ControlMigrationTermsCodec::decode, target);
    // Format version 3 appended the complete actors, the request ids and a tagged command.
    if (source.hasRemaining()) {
      copyValue(source, ControlCodecs::readIds, target);
      copyValue(source, input -> input.readList(ByteReader::readLong), target);
      source.skip(Byte.BYTES);
      copyValue(source, ControlMigrationIdleTimesCodec::decode, target);
    } else {
      target.writeVarInt(0).writeVarInt(0);
      ControlMigrationIdleTimesCodec.encode(new IdleTimes(0, 0, 0, 0), target);
    }
    target.writeVarLong(0); // No backup was recorded.
  }

  public static void convertCommand(ByteReader source, ByteWriter target) {
    int tag = source.readByte();
    target.writeByte(tag);
    if (tag == START_EPOCH_TAG) {
      EpochCodec.encode(Version3Epoch.decode(source), target);
    }
    target.writeRaw(source.readRaw(source.remaining()));
  }
}
