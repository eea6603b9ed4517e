package io.curie.server.binary;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.runtime.Worker;
import io.curie.runtime.memory.MemoryPool;
import io.curie.server.api.ClientErrors;
import io.curie.server.api.ConnectionLimits;
import io.curie.server.api.Gateway;
import io.curie.server.api.Session;
import io.curie.server.net.ArrivalTracker;
import io.curie.server.net.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection. Its requests run concurrently, and all responses of one iteration
 * leave in one write. It stops reading while the client does not read its responses.
 */
final class BinaryConnection extends ChannelInboundHandlerAdapter {
  private static final int HEADER_BYTES = Frames.LENGTH_BYTES + Long.BYTES;

  /** The liveness probe is just a type tag, and is served even if memory is exhausted. */
  private static final int PROBE_BYTES = 1;

  private static final int TARGET_WRITE_BYTES = 128 << 10;
  private static final int MAX_WAITING_FRAME_COUNT = 64;

  private static final Response TOO_LARGE =
      new Response.Failure(
          ErrorCode.TOO_LARGE,
          "request frame is longer than " + Frames.MAX_REQUEST_BYTES + " bytes");

  private record RequestFrame(long requestId, byte[] content, long arrivalNanos) {}

  private final Channel channel;
  private final Gateway gateway;
  private final MemoryPool.Account requestMemory;
  private final ConnectionLimits.Output output;
  private final Session session;
  private final ConnectionLimits.Deadline readDeadline;
  private final ConnectionLimits.Deadline writeDeadline;
  private final ArrivalTracker arrivals;
  private final Runnable flushTrigger;
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
  private final Queue<RequestFrame> waitingFrames = new ArrayDeque<>();
  private ByteWriter responses = new ByteWriter();

  /** The request being received, or null if it was refused and its bytes are being skipped. */
  private byte @Nullable [] content;

  private int missingBytes;
  private int pendingRequestCount;
  private boolean isDecoding;
  private boolean isInputShutdown;

  BinaryConnection(Channel channel, Gateway gateway, Session session) {
    this.channel = channel;
    this.gateway = gateway;
    this.session = session;
    ConnectionLimits limits = gateway.getLimits();
    requestMemory = limits.openInputAccount();
    output = limits.createOutput(channel);
    readDeadline = limits.createDeadline(channel);
    writeDeadline = limits.createDeadline(channel);
    arrivals = ArrivalTracker.install(channel, gateway.getLoop()::getMonotonicNanos);
    flushTrigger = gateway.getLoop().createFlushTrigger(this::flush);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      while (input.isReadable() && channel.isOpen()) {
        if (header.hasRemaining()) {
          readHeader(input);
        }
        if (!header.hasRemaining()) {
          readContent(input);
        }
      }
    } finally {
      input.release();
    }
  }

  private void readHeader(ByteBuf input) {
    int length = Math.min(header.remaining(), input.readableBytes());
    input.readBytes(header.array(), header.position(), length);
    if (header.position(header.position() + length).hasRemaining()) {
      return;
    }
    missingBytes = header.getInt(0) - Long.BYTES;
    if (header.getInt(0) < Long.BYTES) {
      missingBytes = 0;
      channel.close();
    } else if (header.getInt(0) > Frames.MAX_REQUEST_BYTES) {
      respond(getRequestId(), TOO_LARGE);
    } else if (missingBytes <= PROBE_BYTES
        || requestMemory.tryAdd(getReservedBytes(missingBytes))) {
      content = new byte[missingBytes];
    } else {
      respond(getRequestId(), Gateway.OVERLOADED);
    }
    if (missingBytes > input.readableBytes()) {
      readDeadline.startTransferTimeout();
    }
  }

  private void readContent(ByteBuf input) {
    byte[] frame = content;
    int length = Math.min(missingBytes, input.readableBytes());
    if (frame == null) {
      input.skipBytes(length);
    } else {
      input.readBytes(frame, frame.length - missingBytes, length);
    }
    missingBytes -= length;
    if (missingBytes == 0) {
      content = null;
      readDeadline.clear();
      if (frame != null) {
        serve(getRequestId(), frame);
      }
      header.clear();
    }
  }

  private void serve(long requestId, byte[] frame) {
    pendingRequestCount++;
    waitingFrames.add(new RequestFrame(requestId, frame, arrivals.getArrivalNanos()));
    decodeFrames();
  }

  /** Starts the requests in their order, although the worker decodes the large ones. */
  private void decodeFrames() {
    Worker worker = gateway.getLoop().getWorker();
    int maxTokenCount = gateway.getLimits().getMaxTokenCount();
    while (!isDecoding && !waitingFrames.isEmpty()) {
      RequestFrame frame = waitingFrames.remove();
      int frameBytes = frame.content().length;
      isDecoding = true;
      worker.decodeRequest(
          frameBytes,
          () -> Frames.readRequest(new ByteReader(frame.content()), maxTokenCount),
          decoder -> {
            isDecoding = false;
            try {
              serveDecoded(
                  frame.requestId(), frame.arrivalNanos(), getReservedBytes(frameBytes), decoder);
            } catch (RuntimeException | OutOfMemoryError e) {
              ClientErrors.closeOnError(channel, e);
            }
            if (worker.isLarge(frameBytes)) {
              decodeFrames();
            }
          });
    }
    updateAutoRead();
  }

  private void updateAutoRead() {
    boolean hasRoom = waitingFrames.size() < MAX_WAITING_FRAME_COUNT;
    arrivals.setReading(hasRoom && channel.isWritable() && !isInputShutdown);
  }

  private void serveDecoded(
      long requestId, long arrivalNanos, int reservedBytes, Supplier<Request> decoder) {
    Request request = null;
    try {
      checkQueueTime(arrivalNanos);
      request = decoder.get();
    } catch (CurieException e) {
      gateway.auditInvalidRequest(session, e.getCode());
      respond(requestId, Response.Failure.of(e));
      return;
    } finally {
      if (request == null) {
        requestMemory.release(reservedBytes);
        pendingRequestCount--;
      }
    }
    boolean isDiscardable = Gateway.isDiscardable(request);
    gateway.serve(
        session,
        request,
        response -> {
          requestMemory.release(reservedBytes);
          pendingRequestCount--;
          respond(requestId, response, isDiscardable && !(response instanceof Response.Failure));
        });
  }

  private void checkQueueTime(long arrivalNanos) {
    if (gateway.getLimits().hasWaitedTooLong(arrivalNanos)) {
      isInputShutdown = true;
      throw ConnectionLimits.WAITED_TOO_LONG.toException();
    }
  }

  private void respond(long requestId, Response refusal) {
    respond(requestId, refusal, /* isDiscardable= */ false);
  }

  private void respond(long requestId, Response response, boolean isDiscardable) {
    int frameOffset = responses.size();
    Frames.writeResponse(requestId, response, responses);
    if (isDiscardable && !output.hasCapacity(responses.size() - frameOffset)) {
      responses.truncate(frameOffset);
      respond(requestId, Gateway.OVERLOADED);
      return;
    }
    gateway.recordErrors(response);
    if (responses.size() >= TARGET_WRITE_BYTES) {
      writeResponses();
    }
    flushTrigger.run();
  }

  private void writeResponses() {
    try {
      ByteBuf buffer = channel.alloc().ioBuffer(responses.size());
      output.write(buffer.writeBytes(responses.array(), 0, responses.size()), responses.size());
    } catch (OutOfMemoryError e) {
      // Socket buffers have their own memory limit, whose exhaustion leaves the shard intact.
      ClientErrors.closeOnError(channel, e);
    }
    if (responses.array().length > 2 * TARGET_WRITE_BYTES) {
      responses = new ByteWriter();
    } else {
      responses.truncate(0);
    }
  }

  private void flush() {
    if (responses.size() > 0) {
      writeResponses();
    }
    channel.flush();
    if (isInputShutdown && pendingRequestCount == 0) {
      readDeadline.startTransferTimeout();
      Sockets.closeAfterFlush(channel);
    }
  }

  private long getRequestId() {
    return header.getLong(Frames.LENGTH_BYTES);
  }

  private static int getReservedBytes(int contentBytes) {
    return contentBytes <= PROBE_BYTES ? 0 : contentBytes + ConnectionLimits.REQUEST_OVERHEAD_BYTES;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputShutdown = true;
      flushTrigger.run();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
    if (channel.isWritable()) {
      writeDeadline.clear();
    } else {
      writeDeadline.startTransferTimeout();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (content != null) {
      requestMemory.release(getReservedBytes(content.length));
      content = null;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ClientErrors.closeOnError(channel, cause);
  }
}
