package io.curie.client;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** An encoded request with a deadline. It is on at most one connection at a time. */
final class Call {
  private static final AtomicLong LAST_REQUEST_ID = new AtomicLong();
  private static final int INITIAL_FRAME_CAPACITY = 128;

  /** Just below the time for which a site remembers an idempotency key. */
  private static final long MAX_WRITE_AGE_MILLIS = Duration.ofMinutes(9).toMillis();

  private final long startMillis = System.currentTimeMillis();
  private final long requestId = LAST_REQUEST_ID.incrementAndGet();
  private final Request request;
  private final long deadlineNanos;
  private final Consumer<Response> listener;
  private final ByteWriter frame = new ByteWriter(INITIAL_FRAME_CAPACITY);
  private long sentAtNanos;
  private int nodeTimeoutCount;

  /**
   * Encodes {@code request} on the calling thread, which keeps that work off the event loop.
   *
   * @param listener gets the response, or a failure, each time that the call has been sent
   */
  Call(Request request, long deadlineNanos, Consumer<Response> listener) {
    this.request = request.unwrap();
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
    Frames.writeRequest(requestId, request, frame);
  }

  long getRequestId() {
    return requestId;
  }

  /** Returns the request without its {@link Request.After} wrapper. */
  Request getRequest() {
    return request;
  }

  int getSizeBytes() {
    return frame.size();
  }

  boolean isExpired(long nowNanos) {
    return isExpired(nowNanos, System.currentTimeMillis());
  }

  /** Only the wall time {@code nowMillis} advances while the machine is suspended. */
  boolean isExpired(long nowNanos, long nowMillis) {
    return nowNanos - deadlineNanos >= 0
        || (request instanceof Request.Write && nowMillis - startMillis > MAX_WRITE_AGE_MILLIS);
  }

  long getSentAtNanos() {
    return sentAtNanos;
  }

  void writeFrame(ByteWriter writer, long nowNanos) {
    sentAtNanos = nowNanos;
    writer.writeRaw(frame.array(), 0, frame.size());
  }

  /** Returns the failure of an attempt that the server may have received but did not answer. */
  Response.Failure createLostResponseFailure(String reason) {
    return new Response.Failure(
        RetryPolicy.hasSideEffects(request) ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.NO_QUORUM,
        reason);
  }

  /** Returns whether the call may be sent again if its response is lost. */
  boolean isRepeatable() {
    return RetryPolicy.isRetryable(request, createLostResponseFailure(""));
  }

  void recordNodeTimeout() {
    nodeTimeoutCount++;
  }

  int getNodeTimeoutCount() {
    return nodeTimeoutCount;
  }

  void finishAttempt(Response response) {
    listener.accept(response);
  }
}
