package io.curie.simulator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.control.coordinator.CoordinatorMessage.Announcement;
import io.curie.control.layout.LayoutMessage;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.catchup.CatchUpMessage;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes elections, snapshots, layout changes and the steps of catch-ups by their messages.
 * They last milliseconds, so faults and requests at uniformly random times would rarely meet them.
 */
final class TransitionDetector implements SimulatedNetwork.Observer {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(400).toNanos();

  private final EventQueue events;
  private final RandomSource random;
  private final Consumer<Address> listener;
  private final Map<String, Long> nextReportNanos = new HashMap<>();

  /** {@code listener} receives a shard that takes part in a transition, soon after its message. */
  TransitionDetector(SimulatedCluster cluster, Consumer<Address> listener) {
    this.listener = listener;
    events = cluster.getEvents();
    random = cluster.splitRandom();
  }

  @Override
  public void observeMessage(Address source, Address destination, Message message) {
    String transition = findTransition(message);
    long nowNanos = events.getNowNanos();
    if (transition != null && nowNanos >= nextReportNanos.getOrDefault(transition, 0L)) {
      nextReportNanos.put(transition, nowNanos + MIN_INTERVAL_NANOS);
      Address shard = random.nextBoolean() ? source : destination;
      events.schedule(random.nextLogUniform(10_000, 50_000_000), () -> listener.accept(shard));
    }
  }

  private static @Nullable String findTransition(Message message) {
    return switch (message) {
      case GroupMessage.Batch batch -> hasVote(batch) ? "election" : null;
      case GroupMessage.SnapshotChunk _ -> "snapshot";
      case LayoutMessage.LayoutReply _ -> "layout";
      case CatchUpMessage.RowChunk chunk -> chunk.end().isEnd() ? "last rows" : "rows";
      case Announcement announcement -> findTransition(announcement.epoch());
      default -> null;
    };
  }

  private static @Nullable String findTransition(Epoch epoch) {
    CatchUp catchUp = epoch.catchUp();
    if (catchUp != null && catchUp.admittedEpoch() == epoch.number()) {
      return "admission";
    }
    return epoch.pins().stream().anyMatch(pin -> pin.epoch() + 1 == epoch.number()) ? "pin" : null;
  }

  private static boolean hasVote(GroupMessage.Batch batch) {
    for (GroupMessage.Envelope envelope : batch.envelopes()) {
      if (envelope.message() instanceof RaftMessage.VoteReply reply
          && reply.vote() != RaftMessage.Vote.DENIED
          && !reply.isPreVote()) {
        return true;
      }
    }
    return false;
  }
}
