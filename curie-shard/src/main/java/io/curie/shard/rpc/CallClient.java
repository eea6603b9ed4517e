package io.curie.shard.rpc;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls shards of the local site, this one included. Each call runs at most once and ends with
 * exactly one reply.
 *
 * <p>A call leaves only on a channel that the server has confirmed, and a timeout closes the
 * channel. So once a server is unreachable, calls to it end with {@link ReplicaReply.NotSent},
 * which lets a gateway say for certain that a write was not applied.
 *
 * <p>Calls beyond a {@link CallWindow} wait here, where they delay no other message.
 *
 * <p>A call that ends without its server's reply is cancelled there within two ticks.
 */
public final class CallClient {
  /** Executes a request on this shard. */
  public interface Handler {
    /**
     * Runs {@code callback} once, possibly during this call. A long request should stop once it
     * {@code isCancelled}, because its reply is then ignored.
     */
    void execute(
        ReplicaRequest request, BooleanSupplier isCancelled, Consumer<ReplicaReply> callback);
  }

  /** Ends a cancelled call. A client that has closed only its sending half receives it. */
  public static final Failure CANCELLED =
      new Failure(
          ErrorCode.OVERLOADED,
          "the request was cancelled, because its client has closed the connection or its sending half");

  public static final BooleanSupplier NEVER_CANCELLED = () -> false;

  static final Duration TICK = Duration.ofMillis(100);

  /** Silence is counted in ticks, so that a pause of this process times out no call. */
  private static final int MAX_SILENT_TICK_COUNT = 6;

  /** A server that has calls sends something within two ticks. */
  private static final int MAX_PEER_SILENT_TICK_COUNT = 3;

  /** A server confirms a channel at once, and a call that has not left can move at no cost. */
  private static final int MAX_OPENING_TICK_COUNT = 1;

  /** Bounds the round trip that extends these three limits, since a sample may span a pause. */
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofMillis(500).toNanos();

  /** A write first confirms a channel that was idle for longer, since its server may be down. */
  private static final long MAX_IDLE_NANOS = Duration.ofMillis(250).toNanos();

  /** A write also confirms a busy channel after this time, to renew its {@code openSeconds}. */
  private static final long RENEWAL_NANOS = CallServer.MAX_WRITE_AGE.toNanos() / 3;

  private static final long STALL_MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  /** The time for which a call may wait for its window. */
  private static final long MAX_QUEUE_NANOS = SiteClient.RETRY_TIMEOUT.toNanos() / 2;

  private static final Failure CONGESTED =
      new Failure(ErrorCode.OVERLOADED, "a node that the request needs is overloaded");

  private static final long NO_CHANNEL = 0;

  /** The calls that wait for {@code window}, oldest first. They are not pending yet. */
  private static final class CallQueue {
    final CallWindow window = new CallWindow();
    final Queue<PendingCall> calls = new ArrayDeque<>();
  }

  private static final class Peer {
    final Address address;
    final Map<CallWindow.Kind, CallQueue> queues = new EnumMap<>(CallWindow.Kind.class);
    long channelId = NO_CHANNEL;
    long openSeconds;
    long lastOpenNanos;
    long lastOpenedNanos;
    long nextOpenNanos;
    long lastReceiveNanos;
    boolean isSuspected;
    boolean hasUnsentCalls;

    /** Until this time, its last timeout counts as recent. */
    long stallEndNanos = Long.MIN_VALUE;

    /** The ticks since its last message during which a call was pending. */
    int silentTickCount;

    long lastCountedTick;

    /** The duration of the last channel confirmation, or of any faster call since. */
    long roundTripNanos;

    Peer(Address address) {
      this.address = address;
    }

    void suspect(long nowNanos) {
      stallEndNanos = nowNanos + STALL_MEMORY_NANOS;
      channelId = NO_CHANNEL;
      isSuspected = true;
    }
  }

  private static final class PendingCall {
    final Peer peer;
    final ReplicaRequest request;
    final long deadlineNanos;
    final Consumer<ReplicaReply> callback;

    /** Assigned after any wait for the window, because a server ignores old ids. */
    long id;

    @Nullable CallQueue queue;
    long queueDeadlineNanos;
    BooleanSupplier isCancelled = NEVER_CANCELLED;
    boolean isSent;
    long sentNanos;
    boolean isReroutable;
    int silentTickCount;

    PendingCall(
        Peer peer, ReplicaRequest request, long deadlineNanos, Consumer<ReplicaReply> callback) {
      this.peer = peer;
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }
  }

  private final Environment environment;
  private final EpochWatermark watermark;
  private final Handler localHandler;
  private final long clientId;
  private final Peer localPeer;
  private final Map<Address, Peer> peers = new HashMap<>();
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private final Set<CallQueue> waitingQueues = new LinkedHashSet<>();
  private final Runnable dequeueTrigger;
  private long lastCallId;
  private long tickCount;
  private boolean isTickScheduled;

  public CallClient(Environment environment, EpochWatermark watermark, Handler localHandler) {
    this.environment = environment;
    this.watermark = watermark;
    this.localHandler = localHandler;
    clientId = environment.random().nextLong(1L << 62);
    lastCallId = clientId;
    localPeer = new Peer(environment.address());
    dequeueTrigger = environment.scheduler().createTrigger(this::runQueuedCalls);
  }

  /**
   * Starts a call that another replica could serve, so it ends as soon as {@code destination} is
   * suspected. If that is this shard, {@code callback} may run at once.
   */
  public void call(
      Address destination,
      ReplicaRequest request,
      long deadlineNanos,
      Consumer<ReplicaReply> callback) {
    call(destination, request, deadlineNanos, NEVER_CANCELLED, callback);
  }

  /** Like the other overload, but fails with {@link #CANCELLED} once it {@code isCancelled}. */
  public void call(
      Address destination,
      ReplicaRequest request,
      long deadlineNanos,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    startCall(destination, request, deadlineNanos, /* isReroutable= */ true, isCancelled, callback);
  }

  /** Like {@link #call}, but without a {@link CallWindow}, for a caller that has its own window. */
  void callWithoutWindow(
      Address destination,
      ReplicaRequest request,
      long deadlineNanos,
      Consumer<ReplicaReply> callback) {
    var call = new PendingCall(getPeer(destination), request, deadlineNanos, callback);
    call.isReroutable = true;
    runCall(call);
  }

  private Peer getPeer(Address address) {
    return address.equals(localPeer.address)
        ? localPeer
        : peers.computeIfAbsent(address, Peer::new);
  }

  /** Starts a call that only {@code destination} can serve, and that outlasts a short stall. */
  void callFixedShard(
      Address destination,
      ReplicaRequest request,
      long deadlineNanos,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    startCall(
        destination, request, deadlineNanos, /* isReroutable= */ false, isCancelled, callback);
  }

  private void startCall(
      Address destination,
      ReplicaRequest request,
      long deadlineNanos,
      boolean isReroutable,
      BooleanSupplier isCancelled,
      Consumer<ReplicaReply> callback) {
    Peer peer = getPeer(destination);
    var call = new PendingCall(peer, request, deadlineNanos, callback);
    call.isReroutable = isReroutable;
    call.isCancelled = isCancelled;
    CallWindow.Kind kind = CallWindow.findKind(request);
    CallQueue queue = kind == null ? null : peer.queues.computeIfAbsent(kind, _ -> new CallQueue());
    call.queue = queue;
    if (queue == null || (queue.calls.isEmpty() && !isWindowFull(queue))) {
      runCall(call);
    } else {
      call.queueDeadlineNanos = Math.min(deadlineNanos, getNowNanos() + MAX_QUEUE_NANOS);
      queue.calls.add(call);
      waitingQueues.add(queue);
    }
  }

  /** This shard's own congestion shrinks its windows too, since a call is work for both ends. */
  private boolean isWindowFull(CallQueue queue) {
    if (environment.scheduler().isCongested()) {
      recordCongestion(queue);
    }
    return queue.window.isFull(getNowNanos());
  }

  /** Shrinks the windows of {@code source}. */
  public void onCongested(Address source) {
    Peer peer = peers.get(source);
    if (peer != null) {
      peer.queues.values().forEach(this::recordCongestion);
    }
  }

  /** The shards that this one has called stand for the site's shards. */
  private void recordCongestion(CallQueue queue) {
    queue.window.recordCongestion(getNowNanos(), /* callerCount= */ peers.size() + 1);
  }

  private void runQueuedCalls() {
    for (CallQueue queue : List.copyOf(waitingQueues)) {
      // A callback may add a call, which must not keep this loop running.
      for (int count = queue.calls.size(); count > 0; count--) {
        PendingCall call = queue.calls.element();
        if (getNowNanos() >= call.queueDeadlineNanos) {
          queue.calls.remove().callback.accept(new ReplicaReply.Failed(CONGESTED));
        } else if (!isWindowFull(queue)) {
          runCall(queue.calls.remove());
        } else if (call.peer.isSuspected) {
          queue.calls.remove().callback.accept(new ReplicaReply.NotSent());
        } else {
          break;
        }
      }
      if (queue.calls.isEmpty()) {
        waitingQueues.remove(queue);
      }
    }
  }

  private void runCall(PendingCall call) {
    Peer peer = call.peer;
    ReplicaRequest request = call.request;
    call.id = ++lastCallId;
    pendingCalls.put(call.id, call);
    if (call.queue != null) {
      call.queue.window.recordStart();
    }
    scheduleTick();
    if (peer == localPeer) {
      call.isSent = true;
      localHandler.execute(
          request, () -> !pendingCalls.containsKey(call.id), reply -> complete(call.id, reply));
    } else if (peer.channelId == NO_CHANNEL || (request.isWrite() && needsConfirmation(peer))) {
      peer.hasUnsentCalls = true;
      openChannel(peer);
    } else {
      send(call);
    }
  }

  private boolean needsConfirmation(Peer peer) {
    long nowNanos = getNowNanos();
    return nowNanos - peer.lastReceiveNanos > MAX_IDLE_NANOS
        || nowNanos - peer.lastOpenedNanos > RENEWAL_NANOS;
  }

  /** Returns whether {@code address} has been silent since a timeout, and probes it if so. */
  boolean isSuspected(Address address) {
    Peer peer = peers.get(address);
    if (peer == null || !peer.isSuspected) {
      return false;
    }
    openChannel(peer);
    return true;
  }

  /** Returns whether {@code address} has recently been suspected, even if it has answered since. */
  boolean hasStalledRecently(Address address) {
    Peer peer = peers.get(address);
    return peer != null && getNowNanos() < peer.stallEndNanos;
  }

  public void onOpened(Address source, RequestMessage.Opened opened) {
    Peer peer = peers.get(source);
    if (peer == null || opened.clientId() != clientId) {
      return;
    }
    boolean hasServerRestarted =
        peer.channelId != NO_CHANNEL && peer.channelId != opened.channelId();
    recordActivity(peer);
    Long sentNanos = opened.sentNanos();
    if (sentNanos != null) {
      peer.roundTripNanos = Math.clamp(getNowNanos() - sentNanos, 0, MAX_ROUND_TRIP_NANOS);
    }
    // A confirmation may have waited through a pause, so it is no newer than the last request for
    // one.
    boolean isOvertaken =
        peer.channelId == opened.channelId() && peer.openSeconds > opened.openSeconds();
    peer.openSeconds = isOvertaken ? peer.openSeconds : opened.openSeconds();
    peer.lastOpenedNanos = peer.lastOpenNanos;
    peer.channelId = opened.channelId();
    peer.isSuspected = false;
    if (!peer.hasUnsentCalls && !hasServerRestarted) {
      return;
    }
    peer.hasUnsentCalls = false;
    for (PendingCall call : new ArrayList<>(pendingCalls.values())) {
      if (call.peer == peer && !call.isSent) {
        send(call);
      } else if (call.peer == peer && hasServerRestarted) {
        abandon(call);
      }
    }
  }

  /** Avoids {@code address} until it answers, and ends the calls that other replicas can serve. */
  public void suspectShard(Address address) {
    Peer peer = peers.computeIfAbsent(address, Peer::new);
    if (peer.isSuspected) {
      return;
    }
    peer.suspect(getNowNanos());
    for (PendingCall call : new ArrayList<>(pendingCalls.values())) {
      if (call.peer == peer && call.isReroutable) {
        abandon(call);
      }
    }
  }

  public void onRunning(Address source, List<Long> callIds) {
    List<Long> endedIds = new ArrayList<>();
    for (Long callId : callIds) {
      PendingCall call = pendingCalls.get(callId);
      if (call != null) {
        call.silentTickCount = 0;
        recordActivity(call.peer);
      } else {
        endedIds.add(callId);
      }
    }
    if (!endedIds.isEmpty()) {
      environment.network().send(source, new RequestMessage.Cancel(endedIds));
    }
  }

  public void onReply(RequestMessage.Reply message) {
    PendingCall call = removeCall(message.callId());
    if (call != null) {
      recordActivity(call.peer);
      call.peer.roundTripNanos =
          Math.min(call.peer.roundTripNanos, call.peer.lastReceiveNanos - call.sentNanos);
      watermark.observeEpoch(message.catalogEpoch());
      call.callback.accept(message.reply());
    }
  }

  private void recordActivity(Peer peer) {
    peer.lastReceiveNanos = getNowNanos();
    peer.silentTickCount = 0;
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }

  private void complete(long callId, ReplicaReply reply) {
    PendingCall call = removeCall(callId);
    if (call != null) {
      call.callback.accept(reply);
    }
  }

  private @Nullable PendingCall removeCall(long callId) {
    PendingCall call = pendingCalls.remove(callId);
    if (call != null && call.queue != null) {
      call.queue.window.recordEnd();
      if (!call.queue.calls.isEmpty()) {
        dequeueTrigger.run();
      }
    }
    return call;
  }

  private void send(PendingCall call) {
    if (call.request.isWrite() && getNowNanos() >= call.deadlineNanos) {
      return; // The next tick ends the call.
    }
    call.isSent = true;
    call.sentNanos = getNowNanos();
    call.silentTickCount = 0;
    var message =
        new RequestMessage.Call(
            call.id, clientId, call.peer.channelId, call.peer.openSeconds, call.request);
    environment.network().send(call.peer.address, message);
  }

  private void openChannel(Peer peer) {
    long nowNanos = getNowNanos();
    if (nowNanos >= peer.nextOpenNanos) {
      peer.lastOpenNanos = nowNanos;
      peer.nextOpenNanos = nowNanos + TICK.toNanos() / 2;
      environment.network().send(peer.address, new RequestMessage.Open(clientId, nowNanos));
    }
  }

  private void abandon(PendingCall call) {
    complete(call.id, call.isSent ? new ReplicaReply.Unknown() : new ReplicaReply.NotSent());
  }

  private void scheduleTick() {
    if (!isTickScheduled && !(pendingCalls.isEmpty() && waitingQueues.isEmpty())) {
      isTickScheduled = true;
      environment.scheduler().schedule(TICK, this::expireCalls);
    }
  }

  /** Counts the current tick, and returns whether {@code call} has been silent for too long. */
  private boolean countSilence(PendingCall call) {
    Peer peer = call.peer;
    if (peer.lastCountedTick != tickCount) {
      peer.silentTickCount = peer.lastCountedTick == tickCount - 1 ? peer.silentTickCount + 1 : 1;
      peer.lastCountedTick = tickCount;
    }
    long roundTripTickCount = peer.roundTripNanos / TICK.toNanos();
    boolean isPeerSilent =
        call.isSent
            ? peer.silentTickCount > MAX_PEER_SILENT_TICK_COUNT + roundTripTickCount
            : peer.silentTickCount > MAX_OPENING_TICK_COUNT + roundTripTickCount
                || peer.isSuspected;
    return ++call.silentTickCount > MAX_SILENT_TICK_COUNT + roundTripTickCount
        || (call.isReroutable && isPeerSilent);
  }

  private void expireCalls() {
    isTickScheduled = false;
    long nowNanos = getNowNanos();
    tickCount++;
    List<PendingCall> expiredCalls = new ArrayList<>();
    List<PendingCall> cancelledCalls = new ArrayList<>();
    for (PendingCall call : pendingCalls.values()) {
      if (call.peer != localPeer && countSilence(call)) {
        call.peer.suspect(nowNanos);
        expiredCalls.add(call);
      } else if (nowNanos >= call.deadlineNanos) {
        expiredCalls.add(call);
      } else if (call.isCancelled.getAsBoolean()) {
        cancelledCalls.add(call);
      } else if (!call.isSent) {
        openChannel(call.peer);
      }
    }
    expiredCalls.forEach(this::abandon);
    cancelledCalls.forEach(call -> complete(call.id, new ReplicaReply.Failed(CANCELLED)));
    if (!waitingQueues.isEmpty()) {
      dequeueTrigger.run(); // Windows grow with time, and queued calls expire.
    }
    scheduleTick();
  }
}
