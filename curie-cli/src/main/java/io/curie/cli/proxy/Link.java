package io.curie.cli.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction between two sites: a transmitter of limited bandwidth followed by a fixed delay.
 *
 * <p>Flows share the bandwidth by start-time fair queueing (Goyal, Vin and Cheng, 1996), so a flow
 * that was idle waits for about one packet, however much the other flows have buffered.
 *
 * <p>A cut stops transmission and delivery and signals nothing. Bytes are retained, as a TCP sender
 * retains them, so a connection that outlives the cut continues without a gap.
 *
 * <p>Confined to its event loop.
 */
final class Link {
  /** Idle time that may be made up for afterwards; it compensates for timers that fire late. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int MIN_PACKET_BYTES = 1500;
  private static final int MAX_PACKET_BYTES = 64 << 10;

  private record Turn(long virtualStart, Flow flow) {}

  private record Packet(long deliveryNanos, Flow flow, ByteBuf bytes) {}

  private final EventLoop eventLoop;
  private final Queue<Turn> turns =
      new PriorityQueue<>(Comparator.comparingLong(Turn::virtualStart));

  /** Bounded by the product of bandwidth and delay. */
  private final Queue<Packet> packetsInFlight = new ArrayDeque<>();

  private long delayNanos;
  private double nanosPerByte;
  private int packetBytes;
  private boolean isCut;
  private long virtualTime;
  private long transmitterIdleNanos = System.nanoTime();
  private long deliveredBytes;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;

  Link(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void configure(ProxyConfig config, boolean isCut) {
    this.isCut = isCut;
    delayNanos = (long) (config.roundTripMillis() * 1e6 / 2);
    nanosPerByte = 8e3 / config.linkMbit();
    long bytesPerMillisecond = (long) (1e6 / nanosPerByte);
    packetBytes = Math.clamp(bytesPerMillisecond, MIN_PACKET_BYTES, MAX_PACKET_BYTES);
    advance();
  }

  boolean isCut() {
    return isCut;
  }

  long getDeliveredBytes() {
    return deliveredBytes;
  }

  /** Gives {@code flow}, which has no turn yet, turns until it has nothing to transmit. */
  void activate(Flow flow) {
    enqueueTurn(flow);
    advance();
  }

  private void enqueueTurn(Flow flow) {
    turns.add(new Turn(Math.max(virtualTime, flow.getVirtualFinish()), flow));
  }

  private void advance() {
    if (isCut) {
      return;
    }
    long nowNanos = System.nanoTime();
    transmitPackets(nowNanos);
    deliverPackets(nowNanos);
    if (!turns.isEmpty()) {
      scheduleAdvance(transmitterIdleNanos);
    }
    if (!packetsInFlight.isEmpty()) {
      scheduleAdvance(packetsInFlight.element().deliveryNanos());
    }
  }

  private void transmitPackets(long nowNanos) {
    transmitterIdleNanos = Math.max(transmitterIdleNanos, nowNanos - MAX_BURST_NANOS);
    while (!turns.isEmpty() && transmitterIdleNanos <= nowNanos) {
      Turn turn = turns.remove();
      Flow flow = turn.flow();
      ByteBuf bytes = flow.takePacket(packetBytes, turn.virtualStart());
      if (bytes != null) {
        virtualTime = turn.virtualStart();
        transmitterIdleNanos += (long) (bytes.readableBytes() * nanosPerByte);
        packetsInFlight.add(new Packet(nowNanos + delayNanos, flow, bytes));
        enqueueTurn(flow);
      }
    }
  }

  private void deliverPackets(long nowNanos) {
    while (!packetsInFlight.isEmpty() && packetsInFlight.element().deliveryNanos() <= nowNanos) {
      Packet packet = packetsInFlight.remove();
      deliveredBytes += packet.bytes().readableBytes();
      packet.flow().deliver(packet.bytes());
    }
  }

  private void scheduleAdvance(long deadlineNanos) {
    if (timer != null) {
      if (timerDeadlineNanos <= deadlineNanos) {
        return;
      }
      timer.cancel(false);
    }
    timerDeadlineNanos = deadlineNanos;
    Runnable task =
        () -> {
          timer = null;
          advance();
        };
    timer = eventLoop.schedule(task, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }
}
