package io.curie.shard;

import io.curie.control.ControlMessageCodec;
import io.curie.control.api.ControlMessage;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.catchup.CatchUpMessage;
import io.curie.partition.scrub.ScrubDigest;
import io.curie.partition.stream.StreamMessage;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.Message;
import io.curie.shard.rpc.RequestMessage;

/** The wire format of messages between shards: a byte for the protocol, then its own encoding. */
public final class MessageCodec {
  private static final int GROUP = 0;
  private static final int CONTROL = 1;
  private static final int STREAM = 2;
  private static final int CATCH_UP = 3;
  private static final int REQUEST = 4;
  private static final int SCRUB = 5;

  private MessageCodec() {}

  public static void encode(Message message, ByteWriter writer) {
    writer.writeByte(
        switch (message) {
          case GroupMessage _ -> GROUP;
          case ControlMessage _ -> CONTROL;
          case StreamMessage _ -> STREAM;
          case CatchUpMessage _ -> CATCH_UP;
          case RequestMessage _ -> REQUEST;
          case ScrubDigest _ -> SCRUB;
          default -> throw new IllegalArgumentException("no protocol has " + message.getClass());
        });
    message.encode(writer);
  }

  /** Reads one message, which keeps no reference to the reader's array. */
  public static Message decode(ByteReader reader) {
    return switch (reader.readByte()) {
      case GROUP -> GroupMessage.decode(reader);
      case CONTROL -> ControlMessageCodec.decode(reader);
      case STREAM -> StreamMessage.decode(reader);
      case CATCH_UP -> CatchUpMessage.decode(reader);
      case REQUEST -> RequestMessage.decode(reader);
      case SCRUB -> ScrubDigest.decode(reader);
      default -> throw new MalformedDataException("message has an unknown protocol");
    };
  }
}
