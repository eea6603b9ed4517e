package io.curie.protocol;

import java.nio.ByteBuffer;

/**
 * Framing of the binary protocol. Requests are pipelined and responses arrive in any order.
 *
 * <pre>
 * client stream = int32(MAGIC) frame(Hello) frame(int64(request id) Request)*
 * server stream = frame(int64(request id) Response)*
 * frame(content) = int32(content length) content
 * </pre>
 */
public final class Frames {
  /** {@code 0x89 'C' 'U' 'R'}. Neither HTTP nor TLS starts with its first byte. */
  public static final int MAGIC = 0x89435552;

  public static final int LENGTH_BYTES = Integer.BYTES;
  public static final int MAX_REQUEST_BYTES = Limits.MAX_BODY_BYTES;
  public static final int MAX_RESPONSE_BYTES = 1 << 30;

  /** Identifies the reply to {@link Hello}, and any failure that ends the connection. */
  public static final long HELLO_REQUEST_ID = 0;

  private Frames() {}

  /**
   * Appends a request frame.
   *
   * @throws CurieException if the frame is too large, in which case nothing is appended
   */
  public static void writeRequest(long requestId, Request request, ByteWriter writer) {
    int frameOffset = beginFrame(writer);
    request.encode(writer.writeLong(requestId));
    int length = endFrame(frameOffset, writer);
    if (length > MAX_REQUEST_BYTES) {
      writer.truncate(frameOffset);
      throw CurieException.tooLarge(
          "request has " + length + " bytes; the maximum is " + MAX_REQUEST_BYTES);
    }
  }

  /** Appends a response frame. */
  public static void writeResponse(long requestId, Response response, ByteWriter writer) {
    int frameOffset = beginFrame(writer);
    response.encode(writer.writeLong(requestId));
    endFrame(frameOffset, writer);
  }

  /**
   * Decodes the rest of a request frame whose request id has been read.
   *
   * @throws CurieException if the request is malformed or invalid; the connection stays usable
   */
  public static Request readRequest(ByteReader frame, int maxTokenCount) {
    frame.setMaxTokenCount(maxTokenCount);
    try {
      Request request = Request.decode(frame);
      if (frame.hasRemaining()) {
        throw new MalformedDataException(frame.remaining() + " bytes follow its end");
      }
      return request;
    } catch (MalformedDataException e) {
      throw CurieException.invalidRequest("request is malformed: " + e.getMessage());
    }
  }

  static int beginFrame(ByteWriter writer) {
    return writer.writeInt(0).size() - LENGTH_BYTES;
  }

  /** Fills in and returns the length of the frame that starts at {@code frameOffset}. */
  static int endFrame(int frameOffset, ByteWriter writer) {
    int length = writer.size() - frameOffset - LENGTH_BYTES;
    ByteBuffer.wrap(writer.array()).putInt(frameOffset, length);
    return length;
  }
}
