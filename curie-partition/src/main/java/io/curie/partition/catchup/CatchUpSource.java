package io.curie.partition.catchup;

import io.curie.control.api.Pin;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage.PinLost;
import io.curie.partition.catchup.CatchUpMessage.Position;
import io.curie.partition.catchup.CatchUpMessage.RowRequest;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pinned states of one replica, and the transfers that it serves from them. */
public final class CatchUpSource {
  private final Environment environment;
  private final WorkScheduler work;
  private final Map<Long, PinnedState> pinnedStates = new TreeMap<>();
  private final Map<Long, RowSender> senders = new TreeMap<>();
  private List<Pin> pins = List.of();

  public CatchUpSource(Environment environment, WorkScheduler work) {
    this.environment = environment;
    this.work = work;
  }

  public void addPinnedState(long catchUpId, PinnedState state) {
    pinnedStates.put(catchUpId, state);
  }

  /** Sets the pins whose epochs this replica has passed, and releases the states of all others. */
  public void setPins(List<Pin> newPins) {
    pins = newPins;
    pinnedStates.forEach(
        (catchUpId, state) -> {
          if (!isListed(catchUpId)) {
            closeSender(catchUpId);
            state.close();
          }
        });
    pinnedStates.keySet().removeIf(catchUpId -> !isListed(catchUpId));
  }

  public boolean isListed(long catchUpId) {
    return pins.stream().anyMatch(pin -> pin.catchUpId() == catchUpId);
  }

  public void receive(Address receiver, RowRequest request) {
    long catchUpId = request.catchUpId();
    PinnedState state = pinnedStates.get(catchUpId);
    if (state == null || !canResume(state, request)) {
      if (isListed(catchUpId)) {
        environment.network().send(receiver, new PinLost(request.partition(), catchUpId));
      }
      return;
    }
    RowSender sender = senders.get(catchUpId);
    if (sender == null || sender.getGeneration() != request.generation()) {
      closeSender(catchUpId);
      sender = new RowSender(environment, work, state, receiver, request);
      senders.put(catchUpId, sender);
    }
    sender.acknowledge(request.stagedRowCount());
  }

  /** Reads a page in a background step. {@code callback} gets null without that pinned state. */
  public void readPage(
      long pinId,
      VersionVector knownSequences,
      @Nullable RecordKey after,
      Consumer<@Nullable BackupPage> callback) {
    work.submit(
        WorkClass.BACKUP,
        () -> {
          PinnedState state = pinnedStates.get(pinId);
          callback.accept(state == null ? null : state.readPage(knownSequences, after));
        });
  }

  /** Another replica, with a lower horizon, may have started the transfer as a delta interval. */
  private static boolean canResume(PinnedState state, RowRequest request) {
    Position position = request.position();
    return position.lastKey() == null
        || position.isFullSync()
        || !state.needsFullSync(request.sequences());
  }

  private void closeSender(long catchUpId) {
    RowSender sender = senders.remove(catchUpId);
    if (sender != null) {
      sender.close();
    }
  }
}
