package io.curie.shard.rpc;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.memory.MemoryLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes the calls of other shards at most once each, and sends heartbeats for slow ones.
 *
 * <p>A channel remembers the call ids that it has seen. Its id is random, so a duplicate that
 * arrives after a restart or an eviction names a channel that no longer exists, and is not run.
 *
 * <p>A write is not run either if it may be older than {@link #MAX_WRITE_AGE}, as after a pause of
 * either process or a cut link.
 */
public final class CallServer {
  /**
   * The time for which a write may wait at each step on its way to the log. Their sum must stay
   * below the lifetime of an idempotency record, or a write whose retry was applied would repeat.
   */
  public static final Duration MAX_WRITE_AGE = Duration.ofSeconds(60);

  public static final Failure EXPIRED =
      new Failure(
          ErrorCode.OVERLOADED, "the request waited for over " + MAX_WRITE_AGE.toSeconds() + " s");

  private static final int MAX_CHANNEL_COUNT = 2048;
  private static final int MAX_RUNNING_CALL_COUNT = 1 << 16;

  private record Channel(long id, ReplayWindow seenCallIds) {}

  private record RunningCall(Address client, long callId) {}

  private final Environment environment;
  private final EpochWatermark watermark;
  private final CallClient.Handler handler;
  private final MemoryLimit replyLimit;
  private final SequencedMap<Long, Channel> channelsByClientId =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** The start time of each running call, oldest first. */
  private final Map<RunningCall, Long> startNanosByCall = new LinkedHashMap<>();

  private final Set<RunningCall> cancelledCalls = new HashSet<>();

  /** The clients that have been told of congestion in the present signal interval. */
  private final Set<Address> signaledClients = new HashSet<>();

  private boolean isHeartbeatScheduled;
  private long iterationReplyBytes;

  public CallServer(Environment environment, EpochWatermark watermark, CallClient.Handler handler) {
    this.environment = environment;
    this.watermark = watermark;
    this.handler = handler;
    replyLimit = environment.tuning().getMemory().getReplyLimit();
  }

  public void onOpen(Address client, RequestMessage.Open open) {
    confirmChannel(client, open.clientId(), open.sentNanos());
  }

  private void confirmChannel(Address client, long clientId, @Nullable Long sentNanos) {
    Channel channel = channelsByClientId.get(clientId);
    if (channel == null) {
      channel = new Channel(environment.random().nextLong() | 1, new ReplayWindow(clientId));
      channelsByClientId.put(clientId, channel);
      if (channelsByClientId.size() > MAX_CHANNEL_COUNT) {
        channelsByClientId.pollFirstEntry();
      }
    }
    environment
        .network()
        .send(
            client, new RequestMessage.Opened(clientId, channel.id(), getNowSeconds(), sentNanos));
  }

  private long getNowSeconds() {
    return TimeUnit.NANOSECONDS.toSeconds(environment.clock().getMonotonicNanos());
  }

  public void onCall(Address client, RequestMessage.Call call) {
    Channel channel = channelsByClientId.get(call.clientId());
    if (channel == null || channel.id() != call.channelId()) {
      confirmChannel(client, call.clientId(), /* sentNanos= */ null);
    } else if (channel.seenCallIds().add(call.callId())) {
      signalCongestion(client);
      var runningCall = new RunningCall(client, call.callId());
      if (call.request().isWrite()
          && getNowSeconds() - call.openSeconds() > MAX_WRITE_AGE.toSeconds()) {
        sendReply(runningCall, new ReplicaReply.Failed(EXPIRED));
        confirmChannel(client, call.clientId(), /* sentNanos= */ null);
      } else {
        execute(runningCall, call.request());
      }
    }
  }

  private void signalCongestion(Address client) {
    if (environment.scheduler().isCongested() && signaledClients.add(client)) {
      if (signaledClients.size() == 1) {
        environment.scheduler().schedule(CallWindow.SIGNAL_INTERVAL, signaledClients::clear);
      }
      environment.network().send(client, new RequestMessage.Congested());
    }
  }

  /** Makes the call's handler see it as cancelled. */
  public void onCancel(Address client, long callId) {
    var call = new RunningCall(client, callId);
    if (startNanosByCall.containsKey(call)) {
      cancelledCalls.add(call);
    }
  }

  private void execute(RunningCall call, ReplicaRequest request) {
    if (startNanosByCall.size() >= MAX_RUNNING_CALL_COUNT) {
      sendReply(call, new ReplicaReply.Failed(ErrorCode.OVERLOADED, "a replica is overloaded"));
      return;
    }
    startNanosByCall.put(call, environment.clock().getMonotonicNanos());
    handler.execute(request, () -> cancelledCalls.contains(call), reply -> sendReply(call, reply));
    scheduleHeartbeats();
  }

  private void sendReply(RunningCall call, ReplicaReply reply) {
    startNanosByCall.remove(call);
    if (!cancelledCalls.isEmpty() && cancelledCalls.remove(call)) {
      return;
    }
    ReplicaReply sent =
        tryCharge(reply.getSizeBytes()) ? reply : new ReplicaReply.Failed(ReplyBudget.OVERLOADED);
    environment
        .network()
        .send(call.client(), new RequestMessage.Reply(call.callId(), watermark.getNumber(), sent));
  }

  private boolean tryCharge(long replyBytes) {
    if (replyBytes <= replyLimit.guaranteedBytes()) {
      return true;
    }
    if (!replyLimit.admits(0, iterationReplyBytes, replyBytes)) {
      return false;
    }
    if (iterationReplyBytes == 0) {
      environment.scheduler().schedule(Duration.ZERO, () -> iterationReplyBytes = 0);
    }
    iterationReplyBytes += replyBytes;
    return true;
  }

  private void scheduleHeartbeats() {
    if (!isHeartbeatScheduled && !startNanosByCall.isEmpty()) {
      isHeartbeatScheduled = true;
      environment.scheduler().schedule(CallClient.TICK, this::sendHeartbeats);
    }
  }

  private void sendHeartbeats() {
    isHeartbeatScheduled = false;
    long slowStartNanos = environment.clock().getMonotonicNanos() - CallClient.TICK.toNanos();
    Map<Address, List<Long>> callIdsByClient = new LinkedHashMap<>();
    for (var entry : startNanosByCall.entrySet()) {
      if (entry.getValue() > slowStartNanos) {
        break;
      }
      RunningCall call = entry.getKey();
      callIdsByClient.computeIfAbsent(call.client(), _ -> new ArrayList<>()).add(call.callId());
    }
    callIdsByClient.forEach(
        (client, callIds) ->
            environment.network().send(client, new RequestMessage.Running(callIds)));
    scheduleHeartbeats();
  }
}
