package io.curie.multiraft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The reads of many groups that wait for their peers' replies, without involving any replica. */
final class SharedRounds implements LatePeers.Watcher {
  /** After this long a message was probably lost, and each group repeats the round by itself. */
  private static final int TIMEOUT_TICKS = 2;

  private record Waiter(
      long round,
      long deadlineTick,
      BitSet pendingGroups,
      List<StatusExchange> exchanges,
      List<StatusExchange> watchedExchanges,
      RoundListener listener) {}

  private final Peers peers;
  private final LongSupplier expiredReadTag;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final BitSet unsharedGroups = new BitSet();
  private long tickCount;
  private boolean isWatching;

  SharedRounds(Peers peers, LongSupplier expiredReadTag) {
    this.expiredReadTag = expiredReadTag;
    this.peers = peers;
  }

  void startRound(BitSet groupIds, RoundListener listener) {
    List<StatusExchange> exchanges = new ArrayList<>();
    for (StatusExchange exchange : peers.getStatusExchanges()) {
      if (exchange.getSharedGroups().intersects(groupIds)) {
        exchange.requestRound();
        exchanges.add(exchange);
      }
    }
    waiters.add(
        new Waiter(
            peers.getNextRound(),
            tickCount + TIMEOUT_TICKS,
            (BitSet) groupIds.clone(),
            exchanges,
            listener.acceptsSuffix() ? new ArrayList<>(exchanges) : List.of(),
            listener));
    if (listener.acceptsSuffix() && !isWatching) {
      isWatching = true;
      peers.latePeers.addWatcher(this);
    }
  }

  @Override
  public boolean handleLatePeers() {
    List.copyOf(waiters).forEach(SharedRounds::reportLateGroups);
    isWatching = waiters.stream().anyMatch(waiter -> !waiter.watchedExchanges().isEmpty());
    return isWatching;
  }

  private static void reportLateGroups(Waiter waiter) {
    List<StatusExchange> watched = waiter.watchedExchanges();
    for (int index = watched.size() - 1; index >= 0; index--) {
      if (watched.get(index).isLate()) {
        var lateGroups = (BitSet) waiter.pendingGroups().clone();
        lateGroups.and(watched.remove(index).getSharedGroups());
        waiter.listener().onRoundLate(waiter.round(), lateGroups);
      }
    }
  }

  void tick() {
    tickCount++;
  }

  /** Makes the next {@link #notifyListeners} end every round. */
  void expireAll() {
    tickCount += TIMEOUT_TICKS;
  }

  /** Reports the groups for which one peer has answered, or none is expected to. */
  void notifyListeners() {
    for (int count = waiters.size(); count > 0; count--) {
      Waiter waiter = waiters.remove();
      List<StatusExchange> exchanges = waiter.exchanges();
      for (int index = exchanges.size() - 1; index >= 0; index--) {
        if (exchanges.get(index).getAnsweredRound() >= waiter.round()) {
          StatusExchange answered = exchanges.remove(index);
          endRound(waiter, answered.getSharedGroups(), answered);
        }
      }
      endRound(
          waiter,
          tickCount >= waiter.deadlineTick() ? waiter.pendingGroups() : findUnsharedGroups(waiter),
          /* answered= */ null);
      if (!waiter.pendingGroups().isEmpty()) {
        reportLateGroups(waiter);
        waiters.add(waiter);
      }
    }
  }

  /** Returns the groups that no outstanding reply can confirm, such as those in an election. */
  private BitSet findUnsharedGroups(Waiter waiter) {
    unsharedGroups.clear();
    unsharedGroups.or(waiter.pendingGroups());
    for (StatusExchange exchange : waiter.exchanges()) {
      unsharedGroups.andNot(exchange.getSharedGroups());
    }
    return unsharedGroups;
  }

  private void endRound(Waiter waiter, BitSet groupIds, @Nullable StatusExchange answered) {
    if (waiter.pendingGroups().intersects(groupIds)) {
      var endedGroups = (BitSet) waiter.pendingGroups().clone();
      endedGroups.and(groupIds);
      waiter.pendingGroups().andNot(endedGroups);
      BitSet unchangedGroups =
          answered == null
              ? new BitSet()
              : answered.pollUnchangedGroups(endedGroups, expiredReadTag.getAsLong());
      waiter.listener().onRoundEnded(waiter.round(), endedGroups, unchangedGroups);
    }
  }
}
