package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.control.api.CatchUp;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.partition.catchup.CatchUpMessage.RowChunk;
import io.curie.partition.catchup.Row;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Records the catch-up rows that are sent to one site, and their admission. */
final class RowObserver implements SimulatedNetwork.Observer {
  final Set<Long> catchUpIds = new HashSet<>();
  final Set<Long> pinIds = new HashSet<>();
  final Set<Integer> fullSyncPartitions = new HashSet<>();

  /** The keys of {@link ScriptedCluster#TABLE}, once for each time that they were sent. */
  final List<String> keys = new ArrayList<>();

  private final EventQueue events;
  private final int site;
  private boolean isAdmitted;
  private int listedRound;

  RowObserver(ScriptedCluster sites, int site) {
    this.site = site;
    events = sites.cluster.getEvents();
    sites.cluster.getNetwork().addObserver(this);
  }

  @Override
  public void observeMessage(Address source, Address destination, Message message) {
    if (destination.site() != site) {
      return;
    }
    if (message instanceof RowChunk chunk) {
      catchUpIds.add(chunk.catchUpId());
      pinIds.add(chunk.pinId());
      if (chunk.end().isFullSync()) {
        fullSyncPartitions.add(chunk.partition());
      }
      Row.decodeAll(chunk.rows()).stream()
          .filter(row -> row.key().getTable().equals(ScriptedCluster.TABLE))
          .forEach(row -> keys.add(row.key().getKey()));
    } else if (message instanceof Announcement announcement) {
      CatchUp catchUp = announcement.epoch().catchUp();
      isAdmitted |= catchUp != null && catchUp.isAdmitted();
      listedRound = catchUp == null ? listedRound : catchUp.round().number();
    }
  }

  boolean isAdmitted() {
    return isAdmitted;
  }

  void awaitRows(int rowCount) {
    runUntil(() -> keys.size() >= rowCount);
  }

  /** Runs until an epoch lists the pin of round {@code number}, before any of its rows. */
  void awaitRound(int number) {
    runUntil(() -> listedRound >= number);
  }

  void awaitAdmission() {
    runUntil(this::isAdmitted);
  }

  private void runUntil(BooleanSupplier condition) {
    assertThat(events.runUntil(condition, Duration.ofMinutes(2))).isTrue();
  }
}
