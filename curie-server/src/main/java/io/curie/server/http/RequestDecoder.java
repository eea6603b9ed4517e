package io.curie.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
import java.util.List;

/** Decodes HTTP requests, and estimates the memory of the input that it has read. */
final class RequestDecoder extends HttpRequestDecoder {
  static final int MAX_HEAD_BYTES = 64 << 10;

  /** The URL of a delete holds a context, which grows with the record's counters. */
  private static final int MAX_LINE_BYTES = 256 << 10;

  private static final int HEADER_OVERHEAD_BYTES = 128;
  private static final int PART_OVERHEAD_BYTES = 256;

  /** The memory of the input that was decoded since the last {@link #takePartBytes}. */
  private int decodedBytes;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(MAX_HEAD_BYTES));
  }

  /** Returns the memory of the part that was just emitted. Call it once for each part. */
  int takePartBytes() {
    int partBytes = PART_OVERHEAD_BYTES + decodedBytes;
    decodedBytes = 0;
    return partBytes;
  }

  /** Returns the memory of the input that does not form a complete part yet. */
  int getIncompleteBytes() {
    return decodedBytes + actualReadableBytes();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int readableBytes = input.readableBytes();
    super.decode(context, input, output);
    decodedBytes += readableBytes - input.readableBytes();
  }

  @Override
  protected HttpMessage createMessage(String[] requestLine) throws Exception {
    HttpMessage request = super.createMessage(requestLine);
    if (requestLine[1].length() > MAX_HEAD_BYTES) {
      // The parser's line buffer never shrinks, so it must not outlive this request.
      request.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    return request;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    decodedBytes += HEADER_OVERHEAD_BYTES;
    return super.splitHeaderName(line, start, length);
  }
}
