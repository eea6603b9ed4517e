package io.curie.server.http;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.server.api.ClientErrors;
import io.curie.server.api.ConnectionLimits;
import io.curie.server.api.Gateway;
import io.curie.server.api.Session;
import io.curie.server.net.ArrivalTracker;
import io.curie.server.net.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection. It serves one request at a time, so pipelined requests take effect and are
 * answered in order. It stops reading while a request waits or the client does not read.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {

  private static final String BEARER_PREFIX = "Bearer ";
  private static final Pattern COMPRESSION_NAME =
      Pattern.compile("(?i)\\b(gzip|deflate|br|zstd|compress)\\b");
  private static final Failure MALFORMED =
      new Failure(ErrorCode.INVALID_REQUEST, "request is not valid HTTP/1.1");
  private static final Failure HEAD_TOO_LARGE =
      new Failure(
          ErrorCode.TOO_LARGE,
          "request line or headers have more than " + RequestDecoder.MAX_HEAD_BYTES + " bytes");
  private static final Failure NO_TOKEN =
      new Failure(ErrorCode.UNAUTHENTICATED, "header \"Authorization: Bearer TOKEN\" is missing");
  private static final Failure COMPRESSED_BODY =
      new Failure(
          ErrorCode.INVALID_REQUEST,
          "a compressed body is not supported; send no Content-Encoding, and no Transfer-Encoding other than chunked");

  private record Part(HttpObject object, int memoryBytes, long arrivalNanos) {}

  private record ParsedRequest(Arguments arguments, Request request) {}

  private final Channel channel;
  private final Gateway gateway;
  private final PublicPages pages;
  private final SiteHeader siteHeader;
  private final ConnectionLimits.Deadline deadline;
  private final ConnectionLimits.Output output;
  private final ArrivalTracker arrivals;
  private final Runnable flushTrigger;
  private final InputQuota inputQuota;
  private final Runnable onAuthenticated;
  private final RequestDecoder decoder = new RequestDecoder();
  private final Queue<Part> backlog = new ArrayDeque<>();
  private long backlogBytes;

  /** The memory of the current request head, or else of the token that the session retains. */
  private int headBytes;

  private boolean isInputShutdown;
  private @Nullable Session session;

  /** The request whose content is being received. */
  private @Nullable Exchange exchange;

  /** Whether the backlog must wait, for a token check, for a response or for the close. */
  private boolean isBlocked;

  private HttpConnection(
      Channel channel,
      Gateway gateway,
      PublicPages pages,
      SiteHeader siteHeader,
      InputQuota inputQuota,
      Runnable onAuthenticated) {
    this.channel = channel;
    this.gateway = gateway;
    this.pages = pages;
    this.siteHeader = siteHeader;
    this.inputQuota = inputQuota;
    this.onAuthenticated = onAuthenticated;
    output = gateway.getLimits().createOutput(channel);
    deadline = gateway.getLimits().createDeadline(channel);
    deadline.startTransferTimeout();
    arrivals = ArrivalTracker.install(channel, gateway.getLoop()::getMonotonicNanos);
    flushTrigger = gateway.getLoop().createFlushTrigger(channel::flush);
  }

  /** Appends the HTTP handlers to a channel on {@code gateway}'s loop. */
  public static void install(
      Channel channel,
      Gateway gateway,
      PublicPages pages,
      SiteHeader siteHeader,
      InputQuota inputQuota,
      Runnable onAuthenticated) {
    var connection =
        new HttpConnection(channel, gateway, pages, siteHeader, inputQuota, onAuthenticated);
    channel.pipeline().addLast(connection.decoder, new HttpResponseEncoder(), connection);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var part = new Part((HttpObject) message, decoder.takePartBytes(), arrivals.getArrivalNanos());
    backlog.add(part);
    backlogBytes += part.memoryBytes();
    processBacklog();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    reportHeldBytes();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputShutdown = true;
      processBacklog();
    }
  }

  private void reportHeldBytes() {
    inputQuota.setHeldBytes(channel, headBytes + backlogBytes + decoder.getIncompleteBytes());
  }

  private void processBacklog() {
    try {
      while (!isBlocked && channel.isWritable() && !backlog.isEmpty()) {
        Part part = backlog.remove();
        backlogBytes -= part.memoryBytes();
        if (part.object() instanceof HttpRequest) {
          headBytes = part.memoryBytes();
        }
        try {
          processPart(part.object(), part.arrivalNanos());
        } finally {
          ReferenceCountUtil.release(part.object());
        }
      }
      arrivals.setReading(backlog.isEmpty() && !isInputShutdown);
      reportHeldBytes();
      if (isInputShutdown && !isBlocked && backlog.isEmpty()) {
        isBlocked = true;
        Sockets.closeAfterFlush(channel);
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      ClientErrors.closeOnError(channel, e);
    }
  }

  private void processPart(HttpObject part, long arrivalNanos) {
    if (part.decoderResult().isFailure()) {
      boolean isTooLarge = part.decoderResult().cause() instanceof TooLongFrameException;
      sendAndClose(createReply(isTooLarge ? HEAD_TOO_LARGE : MALFORMED));
    } else if (part instanceof HttpRequest head) {
      deadline.startTransferTimeout();
      exchange = new Exchange(head, arrivalNanos);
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
    if (!backlog.isEmpty() || isInputShutdown) {
      gateway.getLoop().getScheduler().defer(this::processBacklog);
    }
  }

  private FullHttpResponse createReply(Response response) {
    return createReply(response, null);
  }

  private FullHttpResponse createReply(Response response, @Nullable List<FieldPath> fields) {
    gateway.recordErrors(response);
    return HttpReplies.create(response, fields);
  }

  private void sendAndClose(FullHttpResponse reply) {
    isBlocked = true;
    deadline.startTransferTimeout();
    HttpUtil.setKeepAlive(reply, false);
    writeReply(reply).addListener(ChannelFutureListener.CLOSE);
    channel.flush();
  }

  private ChannelFuture writeReply(FullHttpResponse reply) {
    siteHeader.addTo(reply);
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
    backlog.forEach(part -> ReferenceCountUtil.release(part.object()));
    backlog.clear();
    inputQuota.setHeldBytes(channel, 0);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ClientErrors.closeOnError(channel, cause);
  }

  /** One request and its response. */
  private final class Exchange {
    private final HttpRequest head;
    private final long arrivalNanos;
    private final RequestTarget target;
    private final RequestBody body;
    private final @Nullable Session caller;
    private @Nullable List<FieldPath> selectedFields;
    private boolean isDiscardable;

    Exchange(HttpRequest head, long arrivalNanos) {
      this.head = head;
      this.arrivalNanos = arrivalNanos;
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
      } else {
        onAuthenticated.run();
        if (isCompressed()) {
          body.refuse(COMPRESSED_BODY);
        }
      }
      if (HttpUtil.is100ContinueExpected(head)) {
        Failure refusal = body.getRefusal();
        if (refusal != null) {
          auditRefusal(refusal.code());
          sendAndClose(createReply(refusal));
          return;
        }
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
      unblock();
    }

    private boolean isCompressed() {
      return namesCompression(HttpHeaderNames.CONTENT_ENCODING)
          || namesCompression(HttpHeaderNames.TRANSFER_ENCODING);
    }

    /** Other values are ignored, because some clients put a charset in Content-Encoding. */
    private boolean namesCompression(CharSequence headerName) {
      String value = head.headers().get(headerName);
      return value != null && COMPRESSION_NAME.matcher(value).find();
    }

    void receiveContent(HttpContent content) {
      body.append(content.content());
      if (!(content instanceof LastHttpContent)) {
        return;
      }
      isBlocked = true;
      deadline.clear();
      Failure refusal = body.getRefusal();
      if (siteHeader.namesOtherSite(head)) {
        send(siteHeader.createRefusal());
      } else if (PublicPages.isPublic(target.path())) {
        pages
            .serve(head.method(), target.path())
            .whenCompleteAsync(this::sendPage, channel.eventLoop());
      } else if (refusal != null || caller == null) {
        Failure failure = refusal == null ? NO_TOKEN : refusal;
        auditRefusal(failure.code());
        respond(failure);
      } else {
        serve(caller);
      }
    }

    private void auditRefusal(ErrorCode error) {
      if (caller != null && error != ErrorCode.OVERLOADED) {
        gateway.auditInvalidRequest(caller, error);
      }
    }

    private void serve(Session authenticatedCaller) {
      List<String> path = target.splitPath();
      Route route = Routes.findRoute(head.method(), path);
      if (route == null) {
        List<String> allowedMethods = Routes.getAllowedMethods(path);
        auditRefusal(allowedMethods.isEmpty() ? ErrorCode.NOT_FOUND : ErrorCode.INVALID_REQUEST);
        send(HttpReplies.createUnrouted(allowedMethods));
        return;
      }
      // From here the memory stays reserved until the response, even if the client disconnects.
      exchange = null;
      ByteBuffer content = body.getContent();
      int maxTokenCount = gateway.getLimits().getMaxTokenCount();
      gateway
          .getLoop()
          .getWorker()
          .decodeRequest(
              content.remaining(),
              () -> {
                var arguments =
                    new Arguments(route, target, head.headers(), content, maxTokenCount);
                return new ParsedRequest(arguments, arguments.parseRequest());
              },
              parser -> {
                try {
                  serveParsed(authenticatedCaller, parser);
                } catch (RuntimeException | OutOfMemoryError e) {
                  body.release();
                  ClientErrors.closeOnError(channel, e);
                }
              });
    }

    private void serveParsed(Session authenticatedCaller, Supplier<ParsedRequest> parser) {
      try {
        ParsedRequest parsed = parser.get();
        if (!head.method().equals(HttpMethod.GET)
            && gateway.getLimits().hasWaitedTooLong(arrivalNanos)) {
          HttpUtil.setKeepAlive(head, false);
          respond(ConnectionLimits.WAITED_TOO_LONG);
          return;
        }
        Arguments arguments = parsed.arguments();
        selectedFields = arguments.findFields();
        isDiscardable = Gateway.isDiscardable(parsed.request());
        gateway.serve(
            authenticatedCaller,
            parsed.request(),
            arguments.getInvalidBulkKeys(),
            response -> respond(arguments.completeResponse(response)));
      } catch (CurieException e) {
        auditRefusal(e.getCode());
        respond(Failure.of(e));
      }
    }

    private void respond(Response response) {
      try {
        FullHttpResponse reply = createReply(response, selectedFields);
        boolean isShed =
            isDiscardable
                && !(response instanceof Failure)
                && !output.hasCapacity(reply.content().readableBytes());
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
      headBytes = session == null ? 0 : session.getTokenLength();
      reportHeldBytes();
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
