package io.curie.protocol;

/**
 * The first frame of a connection, after {@link Frames#MAGIC}. The server replies with request id
 * {@link Frames#HELLO_REQUEST_ID}: {@link Response.Done}, or {@link Response.Failure} and then it
 * closes the connection. A client may send requests without waiting for the reply.
 *
 * @param token the bearer token of all requests on this connection
 * @param shardIndex the shard that should serve the connection, modulo the node's shard count
 */
public record Hello(String token, int shardIndex) {
  public static final int PROTOCOL_VERSION = 1;

  /** Limits the length of the frame that an unauthenticated client can make a server buffer. */
  public static final int MAX_FRAME_BYTES = 16 << 10;

  /** A JWT of this length fits in a hello. */
  public static final int MAX_TOKEN_LENGTH = 16_000;

  /** Writes the magic number and the hello frame. */
  public void encode(ByteWriter writer) {
    int frameOffset = Frames.beginFrame(writer.writeInt(Frames.MAGIC));
    writer.writeVarInt(PROTOCOL_VERSION).writeString(token).writeVarInt(shardIndex);
    Frames.endFrame(frameOffset, writer);
  }

  /**
   * Decodes the hello frame's content, which follows the magic number and the length.
   *
   * @throws CurieException if the content is malformed or has another protocol version
   */
  public static Hello decode(ByteReader frame) {
    try {
      int version = frame.readVarInt();
      if (version != PROTOCOL_VERSION) {
        throw CurieException.invalidRequest(
            "protocol version is " + version + "; this server supports " + PROTOCOL_VERSION);
      }
      return new Hello(frame.readString(), frame.readVarInt());
    } catch (MalformedDataException e) {
      throw CurieException.invalidRequest("hello is malformed: " + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return "Hello[shardIndex=" + shardIndex + "]";
  }
}
