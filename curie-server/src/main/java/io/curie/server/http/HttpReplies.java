package io.curie.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Response;
import io.curie.server.json.JsonResponses;
import io.curie.server.json.JsonValues;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds HTTP responses. Their content is on the heap, so it needs no release. */
final class HttpReplies {
  private static final int RETRY_AFTER_SECONDS = 1;

  private HttpReplies() {}

  static FullHttpResponse create(
      HttpResponseStatus status, CharSequence contentType, byte[] content) {
    return create(status, contentType, Unpooled.wrappedBuffer(content));
  }

  private static FullHttpResponse create(
      HttpResponseStatus status, CharSequence contentType, ByteBuf content) {
    var reply = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
    reply
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes())
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return reply;
  }

  static FullHttpResponse create(Response response) {
    return create(response, null);
  }

  /** The {@code fields} are those that a read selected, or null. */
  static FullHttpResponse create(Response response, @Nullable List<FieldPath> fields) {
    if (response instanceof Response.Binary(byte[] bytes)) {
      return create(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_OCTET_STREAM, bytes);
    }
    // Escapes can make JSON six times as large as its records, so this grows without copying.
    ByteBuf content = Unpooled.compositeBuffer(Integer.MAX_VALUE);
    try (JsonGenerator json = JsonValues.createGenerator(new ByteBufOutputStream(content))) {
      JsonResponses.write(response, json);
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var status = HttpResponseStatus.valueOf(JsonResponses.getHttpStatus(response));
    FullHttpResponse reply = create(status, HttpHeaderValues.APPLICATION_JSON, content);
    if (response instanceof Response.Found found && found.record().context().length > 0) {
      reply
          .headers()
          .set(HttpHeaderNames.ETAG, ConditionalHeaders.formatEntityTag(found.record(), fields));
    } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      reply.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    } else if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
        || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      reply.headers().setInt(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
    }
    return reply;
  }

  /** Returns 405 for a path that exists with {@code allowedMethods}, and otherwise 404. */
  static FullHttpResponse createUnrouted(List<String> allowedMethods) {
    if (allowedMethods.isEmpty()) {
      return create(
          new Response.Failure(
              ErrorCode.NOT_FOUND, "path matches no operation; see /openapi.json"));
    }
    String allowed = String.join(", ", allowedMethods);
    FullHttpResponse reply =
        create(new Response.Failure(ErrorCode.INVALID_REQUEST, "method must be one of " + allowed));
    reply
        .setStatus(HttpResponseStatus.METHOD_NOT_ALLOWED)
        .headers()
        .set(HttpHeaderNames.ALLOW, allowed);
    return reply;
  }
}
