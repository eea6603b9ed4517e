package io.curie.control.register;

import io.curie.control.api.ControlMessage;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout.RegisterConfig;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The messages between a {@link RegisterClient} and the {@link RegisterMember}s. */
public sealed interface RegisterMessage extends ControlMessage {
  /** The answer to a {@link RegisterRequest}. */
  sealed interface RegisterResponse extends RegisterMessage {}

  /**
   * Raises the member's epoch to {@code epoch}, if one is given, and reads it.
   *
   * @param actor the client's incarnation
   * @param knownNumber the client needs the body of an epoch only if its number is higher
   */
  record RegisterRequest(
      int round, int actor, int configVersion, long knownNumber, @Nullable Epoch epoch)
      implements RegisterMessage {
    public static final int TAG = 0;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(round).writeInt(actor);
      writer.writeVarInt(configVersion).writeVarLong(knownNumber);
      writer.writeNullable(epoch, Epoch::encode);
    }

    public static RegisterRequest decode(ByteReader reader) {
      return new RegisterRequest(
          reader.readInt(),
          reader.readInt(),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readNullable(Epoch::decode));
    }
  }

  /** The number of the member's epoch, and its body unless the client knows it. */
  record RegisterReply(int round, long number, @Nullable Epoch epoch) implements RegisterResponse {
    public static final int TAG = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(round).writeVarLong(number);
      writer.writeNullable(epoch, Epoch::encode);
    }

    public static RegisterReply decode(ByteReader reader) {
      return new RegisterReply(
          reader.readInt(), reader.readVarLong(), reader.readNullable(Epoch::decode));
    }
  }

  /** The member has a newer configuration than the request named. */
  record RegisterMismatch(int round, RegisterConfig config) implements RegisterResponse {
    public static final int TAG = 2;

    @Override
    public void encode(ByteWriter writer) {
      config.encode(writer.writeByte(TAG).writeInt(round));
    }

    public static RegisterMismatch decode(ByteReader reader) {
      return new RegisterMismatch(reader.readInt(), RegisterConfig.decode(reader));
    }
  }
}
