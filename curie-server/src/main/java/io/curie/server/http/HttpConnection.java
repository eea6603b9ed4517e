package io.curie.server.http;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.server.api.ClientErrors;
import io.curie.server.api.ConnectionLimits;
import io.curie.server.api.Gateway;
import io.curie.server.api.Session;
import io.curie.server.net.ShardLoop.Output;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection. It serves one request at a time, so pipelined requests take effect and are
 * answered in order. It stops reading while a request waits or the client does not read.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final int MAX_HEAD_BYTES = 64 << 10;
  private static final String BEARER_PREFIX = "Bearer ";
  private static final Failure MALFORMED =
      new Failure(ErrorCode.INVALID_REQUEST, "request is not valid HTTP/1.1");
  private static final Failure HEAD_TOO_LARGE =
      new Failure(
          ErrorCode.TOO_LARGE,
          "request line or headers have more than " + MAX_HEAD_BYTES + " bytes");
  private static final Failure NO_TOKEN =
      new Failure(ErrorCode.UNAUTHENTICATED, "header \"Authorization: Bearer TOKEN\" is missing");

  private final Channel channel;
  private final Gateway gateway;
  private final PublicPages pages;
  private final ConnectionLimits.Deadline deadline;
  private final ConnectionLimits.Output output;
  private final Runnable flushTrigger;
  private final Queue<HttpObject> backlog = new ArrayDeque<>();
  private @Nullable Session session;

  /** The request whose content is being received. */
  private @Nullable Exchange exchange;

  /** Whether the backlog must wait, for a token check, for a response or for the close. */
  private boolean isBlocked;

  private HttpConnection(Channel channel, Gateway gateway, PublicPages pages) {
    this.channel = channel;
    this.gateway = gateway;
    this.pages = pages;
    output = gateway.getLimits().createOutput(channel);
    deadline = gateway.getLimits().createDeadline(channel);
    deadline.startTransferTimeout();
    flushTrigger = gateway.getLoop().createFlushTrigger(Output.CLIENT, channel::flush);
  }

  /** Appends the HTTP handlers to a channel on {@code gateway}'s loop. */
  public static void install(Channel channel, Gateway gateway, PublicPages pages) {
    var config =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(MAX_HEAD_BYTES);
    channel
        .pipeline()
        .addLast(
            new HttpRequestDecoder(config),
            new HttpResponseEncoder(),
            new HttpConnection(channel, gateway, pages));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((HttpObject) message);
    processBacklog();
  }

  private void processBacklog() {
    try {
      while (!isBlocked && channel.isWritable() && !backlog.isEmpty()) {
        HttpObject part = backlog.remove();
        try {
          processPart(part);
        } finally {
          ReferenceCountUtil.release(part);
        }
      }
      channel.config().setAutoRead(backlog.isEmpty());
    } catch (RuntimeException | OutOfMemoryError e) {
      ClientErrors.closeOnError(channel, e);
    }
  }

  private void processPart(HttpObject part) {
    if (part.decoderResult().isFailure()) {
      boolean isTooLarge = part.decoderResult().cause() instanceof TooLongFrameException;
      sendAndClose(createReply(isTooLarge ? HEAD_TOO_LARGE : MALFORMED));
    } else if (part instanceof HttpRequest head) {
      deadline.startTransferTimeout();
      exchange = new Exchange(head);
      exchange.authenticate();
    } else if (exchange != null) {
      exchange.receiveContent((HttpContent) part);
    }
  }

  /**
   * Continues in a deferred task, because the caller may be inside the shard or the backlog loop.
   */
  private void unblock() {
    isBlocked = false;
    if (!backlog.isEmpty()) {
      gateway.getLoop().getScheduler().defer(this::processBacklog);
    }
  }

  private FullHttpResponse createReply(Response response) {
    gateway.recordErrors(response);
    return HttpReplies.create(response);
  }

  private void sendAndClose(FullHttpResponse reply) {
    isBlocked = true;
    deadline.startTransferTimeout();
    HttpUtil.setKeepAlive(reply, false);
    writeReply(reply).addListener(ChannelFutureListener.CLOSE);
    channel.flush();
  }

  private ChannelFuture writeReply(FullHttpResponse reply) {
    return output.write(reply, reply.content().readableBytes());
  }

  private @Nullable Session findSession(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      return null;
    }
    String token = authorization.substring(BEARER_PREFIX.length()).strip();
    if (session == null || !session.hasToken(token)) {
      session = new Session(token, channel);
    }
    return session;
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      channel.eventLoop().execute(this::processBacklog);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.body.release();
    }
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ClientErrors.closeOnError(channel, cause);
  }

  /** One request and its response. */
  private final class Exchange {
    private final HttpRequest head;
    private final RequestTarget target;
    private final RequestBody body;
    private final @Nullable Session caller;

    Exchange(HttpRequest head) {
      this.head = head;
      target = RequestTarget.parse(head.uri());
      body = new RequestBody(gateway.getLimits(), HttpUtil.getContentLength(head, 0L));
      caller =
          PublicPages.isPublic(target.path())
              ? null
              : findSession(head.headers().get(HttpHeaderNames.AUTHORIZATION));
    }

    /** Runs before any content is kept, so that only known callers can occupy memory. */
    void authenticate() {
      isBlocked = true;
      if (caller == null) {
        acceptContent(NO_TOKEN);
      } else {
        gateway.authenticate(caller, this::acceptContent);
      }
    }

    /** A refused body is read and discarded, because many clients read no response before that. */
    private void acceptContent(@Nullable Failure authenticationFailure) {
      if (authenticationFailure != null) {
        body.refuse(authenticationFailure);
      }
      if (HttpUtil.is100ContinueExpected(head)) {
        Failure refusal = body.getRefusal();
        if (refusal != null) {
          sendAndClose(createReply(refusal));
          return;
        }
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
      unblock();
    }

    void receiveContent(HttpContent content) {
      body.append(content.content());
      if (!(content instanceof LastHttpContent)) {
        return;
      }
      isBlocked = true;
      deadline.clear();
      Failure refusal = body.getRefusal();
      if (PublicPages.isPublic(target.path())) {
        pages
            .serve(head.method(), target.path())
            .whenCompleteAsync(this::sendPage, channel.eventLoop());
      } else if (refusal != null || caller == null) {
        respond(refusal == null ? NO_TOKEN : refusal);
      } else {
        serve(caller);
      }
    }

    private void serve(Session authenticatedCaller) {
      List<String> path = target.splitPath();
      Route route = Routes.findRoute(head.method(), path);
      if (route == null) {
        send(HttpReplies.createUnrouted(Routes.getAllowedMethods(path)));
        return;
      }
      try {
        var arguments = new Arguments(route, target, head.headers(), body.getContent());
        Request request = arguments.parseRequest();
        // From here the memory stays reserved until the response, even if the client disconnects.
        exchange = null;
        gateway.serve(
            authenticatedCaller,
            request,
            response -> respond(arguments.completeResponse(response)));
      } catch (CurieException e) {
        respond(Failure.of(e));
      }
    }

    private void respond(Response response) {
      try {
        FullHttpResponse reply = createReply(response);
        boolean isShed =
            !output.hasCapacity(reply.content().readableBytes()) && Gateway.isDiscardable(response);
        send(isShed ? createReply(Gateway.OVERLOADED) : reply);
      } catch (RuntimeException | OutOfMemoryError e) {
        body.release();
        ClientErrors.closeOnError(channel, e);
      }
    }

    private void sendPage(@Nullable FullHttpResponse reply, Throwable error) {
      if (reply == null) {
        ClientErrors.closeOnError(channel, error);
      } else {
        send(reply);
      }
    }

    private void send(FullHttpResponse fullReply) {
      body.release();
      exchange = null;
      FullHttpResponse reply =
          head.method().equals(HttpMethod.HEAD)
              ? fullReply.replace(Unpooled.EMPTY_BUFFER)
              : fullReply;
      if (!HttpUtil.isKeepAlive(head)) {
        sendAndClose(reply);
        return;
      }
      HttpUtil.setKeepAlive(reply.headers(), head.protocolVersion(), true);
      writeReply(reply);
      flushTrigger.run();
      deadline.startIdleTimeout();
      unblock();
    }
  }
}
