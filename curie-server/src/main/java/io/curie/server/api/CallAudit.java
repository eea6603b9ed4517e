package io.curie.server.api;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import io.curie.runtime.memory.MemoryPool;
import io.curie.server.audit.AuditBuffer;
import io.curie.server.audit.AuditEvent;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders one request after its audit events: no write starts, and no record leaves the node, before
 * the log has its event. A write that has started always reports its outcome.
 */
final class CallAudit {
  private static final Failure UNWRITABLE =
      new Failure(ErrorCode.NO_QUORUM, "the node cannot write its audit log");

  private final AuditBuffer buffer;
  private final Request request;
  private final Operation operation;
  private final Function<@Nullable Response, List<AuditEvent>> eventFactory;
  private AuditBuffer.@Nullable RunningWrite runningWrite;

  /** {@code eventFactory} gets null for the start of a write. */
  CallAudit(
      AuditBuffer buffer,
      Request request,
      Operation operation,
      Function<@Nullable Response, List<AuditEvent>> eventFactory) {
    this.buffer = buffer;
    this.request = request;
    this.operation = operation;
    this.eventFactory = eventFactory;
  }

  @Nullable Failure findRefusal(boolean isAllowed) {
    if (operation == Operation.DESCRIBE && isAllowed) {
      return null;
    }
    boolean isDeferrable = isAllowed && AuditEvents.isDeferrable(request);
    if (buffer.isUnwritable() && !isDeferrable) {
      return UNWRITABLE;
    }
    return buffer.isFull() || (buffer.isCleanupLate() && !isDeferrable) ? Gateway.OVERLOADED : null;
  }

  /** Passes null to {@code callback}, possibly during this call, once the write may start. */
  void startWrite(Consumer<@Nullable Failure> callback) {
    runningWrite = buffer.startWrite(eventFactory.apply(null).getFirst());
    buffer.awaitWrite(
        isWritten ->
            callback.accept(isWritten || AuditEvents.isDeferrable(request) ? null : UNWRITABLE));
  }

  /** Passes {@code response} or its replacement to {@code sender}, possibly during this call. */
  void finishCall(Response response, ConnectionLimits limits, Consumer<Response> sender) {
    boolean isAudited = isAudited(response);
    if (isAudited) {
      for (AuditEvent event : eventFactory.apply(response)) {
        buffer.add(event, index -> AuditEvents.isKeyUnread(request, response, index));
      }
    }
    if (runningWrite != null) {
      buffer.endWrite(runningWrite);
    }
    if (!isAudited) {
      sender.accept(restrictAvailability(response));
    } else if (buffer.isWritten()) {
      sender.accept(response);
    } else {
      holdResponse(response, limits, sender);
    }
  }

  private void holdResponse(Response response, ConnectionLimits limits, Consumer<Response> sender) {
    MemoryPool.Account memory = limits.openHeldResponseAccount();
    if (Gateway.isDiscardable(request) && !memory.tryAdd(ResponseSizes.estimateBytes(response))) {
      sender.accept(Gateway.OVERLOADED);
      return;
    }
    buffer.awaitWrite(
        isWritten -> {
          memory.shrinkTo(0);
          sender.accept(isWritten || !readsRecords() ? response : UNWRITABLE);
        });
  }

  /** Clients leave a site for {@code NO_COORDINATOR} only if all of its nodes report it. */
  private Response restrictAvailability(Response response) {
    return response instanceof Topology topology && buffer.isUnwritable()
        ? new Topology(
            topology.site(),
            topology.shardCount(),
            topology.nodes(),
            topology.leaderNodeIds(),
            SiteAvailability.NO_COORDINATOR,
            topology.readNodeIds())
        : response;
  }

  /** Requests that were shed are left out, so that a full audit queue cannot keep growing. */
  private boolean isAudited(Response response) {
    return operation == Operation.DESCRIBE
        ? response instanceof Failure failure && failure.code() == ErrorCode.FORBIDDEN
        : !response.equals(Gateway.OVERLOADED) && !response.equals(UNWRITABLE);
  }

  private boolean readsRecords() {
    return request instanceof Request.Admin
        ? runningWrite == null && !AuditEvents.isDeferrable(request)
        : Gateway.isDiscardable(request);
  }
}
