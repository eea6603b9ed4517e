package io.curie.shard;

import io.curie.control.ControlMessageCodec;
import io.curie.control.api.ControlMessage;
import io.curie.multiraft.GroupMessage;
import io.curie.multiraft.GroupMessageCodec;
import io.curie.partition.catchup.CatchUpMessage;
import io.curie.partition.catchup.CatchUpMessageCodec;
import io.curie.partition.history.HistoryMessage;
import io.curie.partition.history.HistoryMessageCodec;
import io.curie.partition.scrub.ScrubDigest;
import io.curie.partition.scrub.ScrubDigestCodec;
import io.curie.partition.stream.StreamMessage;
import io.curie.partition.stream.StreamMessageCodec;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.Address;
import io.curie.runtime.AddressCodec;
import io.curie.runtime.Message;
import io.curie.shard.rpc.RequestMessage;
import io.curie.shard.rpc.RequestMessageCodec;
import java.util.List;

/** The wire format of messages between shards: a byte for the protocol, then its own encoding. */
public final class MessageCodec {
  private static final int GROUP = 0;
  private static final int CONTROL = 1;
  private static final int STREAM = 2;
  private static final int CATCH_UP = 3;
  private static final int REQUEST = 4;
  private static final int SCRUB = 5;
  private static final int LOCAL = 6;
  private static final int RELAY = 7;
  private static final int PING = 8;
  private static final int PONG = 9;
  private static final int REFILL = 20;
  private static final int HISTORY = 30;

  private MessageCodec() {}

  public static void encode(Message message, ByteWriter writer) {
    switch (message) {
      case GroupMessage group -> GroupMessageCodec.encode(group, writer.writeByte(GROUP));
      case ControlMessage control -> ControlMessageCodec.encode(control, writer.writeByte(CONTROL));
      case StreamMessage stream -> StreamMessageCodec.encode(stream, writer.writeByte(STREAM));
      case CatchUpMessage catchUp ->
          CatchUpMessageCodec.encode(catchUp, writer.writeByte(CATCH_UP));
      case RequestMessage request -> RequestMessageCodec.encode(request, writer.writeByte(REQUEST));
      case ScrubDigest digest -> ScrubDigestCodec.encode(digest, writer.writeByte(SCRUB));
      case RefillMessage refill -> RefillMessageCodec.encode(refill, writer.writeByte(REFILL));
      case HistoryMessage history -> HistoryMessageCodec.encode(history, writer.writeByte(HISTORY));
      case LocalMessage(int actor, Message content) ->
          encode(content, writer.writeByte(LOCAL).writeInt(actor));
      case RelayMessage(List<Address> route, long processId, Message content) ->
          encode(
              content,
              writer.writeByte(RELAY).writeList(route, AddressCodec::encode).writeLong(processId));
      case RelayMessage.Probe probe ->
          writer.writeByte(probe.isReply() ? PONG : PING).writeLong(probe.sendNanos());
      default -> throw new IllegalArgumentException("no protocol has " + message.getClass());
    }
  }

  /** Reads one message, which keeps no reference to the reader's array. */
  public static Message decode(ByteReader reader) {
    int tag = reader.readByte();
    if (tag != RELAY) {
      return decodeUnrelayed(tag, reader);
    }
    List<Address> route = reader.readList(AddressCodec::decode);
    long processId = reader.readLong();
    int contentTag = reader.readByte();
    return new RelayMessage(
        route,
        processId,
        switch (contentTag) {
          case PING, PONG -> new RelayMessage.Probe(contentTag == PONG, reader.readLong());
          default -> decodeUnrelayed(contentTag, reader);
        });
  }

  private static Message decodeUnrelayed(int tag, ByteReader reader) {
    return tag == LOCAL
        ? new LocalMessage(reader.readInt(), decodeContent(reader.readByte(), reader))
        : decodeContent(tag, reader);
  }

  private static Message decodeContent(int tag, ByteReader reader) {
    return switch (tag) {
      case GROUP -> GroupMessageCodec.decode(reader);
      case CONTROL -> ControlMessageCodec.decode(reader);
      case STREAM -> StreamMessageCodec.decode(reader);
      case CATCH_UP -> CatchUpMessageCodec.decode(reader);
      case REQUEST -> RequestMessageCodec.decode(reader);
      case SCRUB -> ScrubDigestCodec.decode(reader);
      case HISTORY -> HistoryMessageCodec.decode(reader);
      case REFILL -> RefillMessageCodec.decode(reader);
      default -> throw MalformedDataException.unknownTag("message", tag);
    };
  }
}
