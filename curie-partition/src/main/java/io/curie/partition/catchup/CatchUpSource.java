package io.curie.partition.catchup;

import io.curie.control.api.Pin;
import io.curie.partition.catchup.CatchUpMessage.PinLost;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.partition.stream.PeerLink;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The pinned states of one replica, and the transfers that it serves from them. */
public final class CatchUpSource {
  /** The time to encode a backup page and to send it. */
  private static final long GATEWAY_NANOS_PER_PAGE_BYTE = 2;

  /** The heap's share is three write buffers, and the store goes on writing to one of them. */
  private static final int MAX_RETAINED_BUFFER_COUNT = 2;

  private final Environment environment;
  private final WorkScheduler work;
  private final RowWindows windows;
  private final Map<Long, PinnedState> pinnedStates = new TreeMap<>();
  private final Map<Long, RowSender> senders = new TreeMap<>();
  private List<Pin> pins = List.of();

  public CatchUpSource(Environment environment, WorkScheduler work, RowWindows windows) {
    this.windows = windows;
    this.environment = environment;
    this.work = work;
  }

  /**
   * Takes ownership of {@code state}. A follower only keeps it for a change of leader, so it gives
   * it up if memory is short: a lagging shard reaches each partition's pin with other write
   * buffers.
   */
  public void addPinnedState(long pinId, PinnedState state, boolean isLeader) {
    long maxBytes =
        MAX_RETAINED_BUFFER_COUNT * environment.tuning().getMemory().getWriteBufferBytes();
    if (isLeader || state.getStoreBufferBytes() < maxBytes) {
      pinnedStates.put(pinId, state);
    } else {
      state.close();
    }
  }

  /** Sets the pins whose epochs this replica has passed, and releases the states of all others. */
  public void setPins(List<Pin> newPins) {
    pins = newPins;
    pinnedStates.forEach(
        (pinId, state) -> {
          if (!isListed(pinId)) {
            closeSender(pinId);
            state.close();
          }
        });
    pinnedStates.keySet().removeIf(pinId -> !isListed(pinId));
  }

  /** Ends the transfers of a leadership, which would otherwise keep their part of the windows. */
  public void closeSenders() {
    senders.values().forEach(RowSender::close);
    senders.clear();
  }

  /** Asks for the acknowledgments that are overdue. To be called several times a second. */
  public void sendProbes(IntFunction<PeerLink> linksBySite) {
    senders.values().forEach(sender -> sender.sendProbeIfDue(linksBySite));
  }

  public boolean isListed(long pinId) {
    return pins.stream().anyMatch(pin -> pin.catchUpId() == pinId);
  }

  public void receive(Address receiver, RowRequest request) {
    long pinId = request.pinId();
    PinnedState state = pinnedStates.get(pinId);
    if (state == null || !canResume(state, request)) {
      if (isListed(pinId)) {
        environment.network().send(receiver, new PinLost(request.partition(), pinId));
      }
      return;
    }
    RowSender sender = senders.get(pinId);
    if (sender == null || !sender.isServing(receiver, request)) {
      closeSender(pinId);
      sender = new RowSender(environment, work, state, windows, receiver, request);
      senders.put(pinId, sender);
    }
    sender.acknowledge(
        request.stagedSequence(), TimeUnit.MICROSECONDS.toNanos(request.holdMicros()));
  }

  /** Returns the position of the change feed in a pinned state, or -1 without that state. */
  public long findFeedPosition(long pinId) {
    PinnedState state = pinnedStates.get(pinId);
    return state == null ? -1 : state.getFeedPosition();
  }

  /** Reads a page in a background step. {@code callback} gets null without that pinned state. */
  public void readPage(
      long pinId, BackupSelection selection, Consumer<@Nullable BackupPage> callback) {
    work.submit(
        WorkClass.BACKUP,
        () -> {
          PinnedState state = pinnedStates.get(pinId);
          if (state == null) {
            callback.accept(null);
          } else {
            work.runOffThread(
                WorkClass.BACKUP,
                state::scanInBackground,
                () -> state.readPage(selection),
                page -> {
                  work.charge(WorkClass.BACKUP, page.rows().length * GATEWAY_NANOS_PER_PAGE_BYTE);
                  callback.accept(page);
                });
          }
        });
  }

  /** Another replica, with a lower horizon, may have started the transfer as a delta interval. */
  private static boolean canResume(PinnedState state, RowRequest request) {
    Position position = request.position();
    return position.lastKey() == null
        || position.isFullSync()
        || !state.needsFullSync(request.sequences(), request.coverage());
  }

  private void closeSender(long pinId) {
    RowSender sender = senders.remove(pinId);
    if (sender != null) {
      sender.close();
    }
  }
}
