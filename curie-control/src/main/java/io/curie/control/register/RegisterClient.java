package io.curie.control.register;

import static java.util.Objects.requireNonNull;

import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout.RegisterConfig;
import io.curie.control.register.RegisterMessage.RegisterMismatch;
import io.curie.control.register.RegisterMessage.RegisterReply;
import io.curie.control.register.RegisterMessage.RegisterRequest;
import io.curie.control.register.RegisterMessage.RegisterResponse;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the register for one shard, and keeps the newest epoch known to be published.
 *
 * <p>One round is in flight at a time and serves all calls made before it started. It asks only the
 * majority that answered the previous round, and every member once a reply is late. If the highest
 * epoch of the first majority is not known to be published, the round writes it back.
 */
public final class RegisterClient {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_FIRST_RETRY_TICK = 20;
  private static final int SMOOTHED_ROUND_COUNT = 8;
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * For each this many shards of the site, a shard pauses for one mean round between two rounds.
   * Rounds without a pause would saturate the members whenever no leader holds a grant.
   */
  private static final int SHARD_COUNT_PER_PAUSE = 40;

  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /** The calls that share a round. */
  private static final class Batch {
    final List<Consumer<@Nullable Epoch>> callbacks = new ArrayList<>();
    final long deadlineNanos;

    Batch(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }
  }

  private static final class Round {
    final int id;
    final RegisterConfig config;
    final Batch batch;
    final long startNanos;

    /** Per member index, the highest epoch number that it returned; 0 before its first reply. */
    final long[] numbers;

    /** The highest epoch that the round has seen; it stops changing once a majority has replied. */
    @Nullable Epoch newest;

    boolean isWritingBack;
    int retryTickCount;

    Round(int id, RegisterConfig config, Batch batch, long startNanos) {
      this.startNanos = startNanos;
      this.id = id;
      this.config = config;
      this.batch = batch;
      numbers = new long[config.members().size()];
    }

    /** Returns the bit set of the member indexes that hold at least {@code number}. */
    int getHolders(long number) {
      int holders = 0;
      for (int index = 0; index < numbers.length; index++) {
        holders |= numbers[index] >= number ? 1 << index : 0;
      }
      return holders;
    }

    boolean isMajority(int memberBits) {
      return Integer.bitCount(memberBits) >= config.getMajoritySize();
    }
  }

  private final Environment environment;
  private final RegisterMember localMember;
  private final List<Consumer<Epoch>> listeners = new ArrayList<>();
  private final Runnable startTrigger;

  private @Nullable RegisterConfig config;
  private @Nullable Epoch latest;
  private @Nullable Epoch lastCommitted;
  private @Nullable Batch waitingBatch;
  private @Nullable Round round;
  private List<Integer> avoidedNodeIds = List.of();
  private int actor;
  private int preferredMembers;
  private int lastRoundId;
  private boolean isTimerSet;
  private long meanRoundNanos;
  private int siteShardCount;
  private long pauseEndNanos = Long.MIN_VALUE;
  private boolean isPauseTimerSet;

  /** {@code localMember} is called directly if this shard is a member. */
  public RegisterClient(Environment environment, RegisterMember localMember) {
    this.environment = environment;
    this.localMember = localMember;
    startTrigger = environment.scheduler().createTrigger(this::startNextRound);
    // A reply to a round of an earlier process must not match a round of this one.
    lastRoundId = environment.random().nextInt();
  }

  public @Nullable Epoch getLatestEpoch() {
    return latest;
  }

  public void addListener(Consumer<Epoch> listener) {
    listeners.add(listener);
  }

  /** Implements {@link io.curie.control.api.EpochService#readCurrentEpoch}. */
  public void readCurrentEpoch(Consumer<@Nullable Epoch> callback) {
    Batch batch = waitingBatch;
    if (batch == null) {
      batch = new Batch(environment.clock().getMonotonicNanos() + TIMEOUT_NANOS);
      waitingBatch = batch;
      startTrigger.run();
      setTimer();
    }
    batch.callbacks.add(callback);
  }

  /** Like {@link #readCurrentEpoch}, but first writes {@code committed} to the register. */
  public void publishEpoch(Epoch committed, Consumer<@Nullable Epoch> callback) {
    lastCommitted = getNewer(lastCommitted, committed);
    readCurrentEpoch(callback);
    startTrigger.run();
  }

  /** Records that a majority holds {@code published} or a later epoch. */
  public void learnEpoch(Epoch published) {
    if (published.number() > getNumber(latest)) {
      latest = published;
      for (int index = 0; index < listeners.size(); index++) {
        listeners.get(index).accept(published);
      }
    }
  }

  /** Names the incarnation whose members may answer. It precedes the first configuration. */
  public void setActor(int newActor) {
    actor = newActor;
  }

  public void setSiteShardCount(int count) {
    siteShardCount = count;
  }

  /** Adopts {@code committed} if it is newer, and restarts the round in flight with it. */
  public void setConfig(RegisterConfig committed) {
    if (config != null && committed.version() <= config.version()) {
      return;
    }
    config = committed;
    choosePreferredMembers(committed);
    if (round != null) {
      startRound(committed, round.batch);
    }
    startTrigger.run();
  }

  /** Makes later rounds ask the members on {@code nodeIds} only if others are missing or late. */
  public void setAvoidedNodes(List<Integer> nodeIds) {
    if (!nodeIds.equals(avoidedNodeIds) && config != null) {
      avoidedNodeIds = nodeIds;
      choosePreferredMembers(config);
    }
  }

  private void choosePreferredMembers(RegisterConfig current) {
    Address address = environment.address();
    List<Integer> members = new ArrayList<>(current.members());
    int localIndex = members.indexOf(address.node());
    Collections.rotate(members, -(localIndex < 0 ? address.node() + address.shard() : localIndex));
    members.sort(Comparator.comparing(avoidedNodeIds::contains));
    preferredMembers = 0;
    for (int node : members.subList(0, current.getMajoritySize())) {
      preferredMembers |= 1 << current.members().indexOf(node);
    }
  }

  public void receive(Address source, RegisterResponse response) {
    Round current = round;
    if (current == null || !current.config.members().contains(source.node())) {
      return;
    }
    if (response instanceof RegisterReply reply && reply.round() == current.id) {
      environment.siteClock().recordNodeTime(source.node(), reply.wallMillis());
      recordReply(current, current.config.members().indexOf(source.node()), reply);
      evaluateRound(current);
    } else if (response instanceof RegisterMismatch mismatch && mismatch.round() == current.id) {
      setConfig(mismatch.config());
    }
  }

  private void startNextRound() {
    Batch batch = waitingBatch;
    if (round != null || batch == null || config == null) {
      return;
    }
    long nowNanos = environment.clock().getMonotonicNanos();
    if (nowNanos >= pauseEndNanos || getNumber(lastCommitted) > getNumber(latest)) {
      waitingBatch = null;
      startRound(config, batch);
    } else if (!isPauseTimerSet) {
      isPauseTimerSet = true;
      environment
          .scheduler()
          .schedule(
              Duration.ofNanos(pauseEndNanos - nowNanos),
              () -> {
                isPauseTimerSet = false;
                startTrigger.run();
              });
    }
  }

  private void startRound(RegisterConfig roundConfig, Batch batch) {
    var started =
        new Round(++lastRoundId, roundConfig, batch, environment.clock().getMonotonicNanos());
    started.newest = getNumber(lastCommitted) > getNumber(latest) ? lastCommitted : null;
    round = started;
    // A new epoch goes to every member, which spares other shards a write-back.
    sendRequests(started, started.newest == null ? preferredMembers : -1);
    // The local reply is a majority of a register with one member.
    evaluateRound(started);
  }

  private void sendRequests(Round current, int memberBits) {
    long knownNumber = Math.max(getNumber(latest), getNumber(current.newest));
    var request =
        new RegisterRequest(
            current.id, actor, current.config.version(), knownNumber, current.newest);
    Address address = environment.address();
    for (int index = 0; index < current.numbers.length; index++) {
      int node = current.config.members().get(index);
      if (node == address.node() && address.shard() == 0) {
        if (localMember.handleRequest(request, environment.siteClock().getWallMillis())
            instanceof RegisterReply reply) {
          recordReply(current, index, reply);
        }
      } else if ((memberBits & 1 << index) != 0) {
        environment.network().send(new Address(address.site(), node, 0), request);
      }
    }
  }

  private void recordReply(Round current, int memberIndex, RegisterReply reply) {
    current.numbers[memberIndex] = Math.max(current.numbers[memberIndex], reply.number());
    if (reply.epoch() != null && !current.isWritingBack) {
      current.newest = getNewer(current.newest, reply.epoch());
    }
  }

  private void evaluateRound(Round current) {
    int responders = current.getHolders(1);
    if (!current.isMajority(responders)) {
      return;
    }
    Epoch newest = current.newest;
    if (newest != null && newest.number() > getNumber(latest)) {
      if (!current.isWritingBack && !current.isMajority(current.getHolders(newest.number()))) {
        current.isWritingBack = true;
        sendRequests(current, ~current.getHolders(newest.number()));
      }
      responders = current.getHolders(newest.number());
      if (!current.isMajority(responders)) {
        return;
      }
    }
    if (current.retryTickCount >= getFirstRetryTick()
        && Integer.bitCount(responders) == current.config.getMajoritySize()) {
      preferredMembers = responders;
    }
    long roundNanos = environment.clock().getMonotonicNanos() - current.startNanos;
    meanRoundNanos += (roundNanos - meanRoundNanos) / SMOOTHED_ROUND_COUNT;
    long pauseNanos = meanRoundNanos * (siteShardCount / SHARD_COUNT_PER_PAUSE);
    pauseEndNanos = current.startNanos + roundNanos + Math.min(pauseNanos, MAX_PAUSE_NANOS);
    round = null;
    if (newest != null) {
      learnEpoch(newest);
    }
    finishBatch(current.batch, requireNonNull(latest));
  }

  private void finishBatch(Batch batch, @Nullable Epoch result) {
    startTrigger.run();
    for (Consumer<@Nullable Epoch> callback : batch.callbacks) {
      callback.accept(result);
    }
  }

  private void setTimer() {
    if (!isTimerSet) {
      isTimerSet = true;
      environment.scheduler().schedule(RETRY_INTERVAL, this::checkTimeouts);
    }
  }

  private void checkTimeouts() {
    isTimerSet = false;
    long nowNanos = environment.clock().getMonotonicNanos();
    Round current = round;
    Batch waiting = waitingBatch;
    if (current != null && nowNanos >= current.batch.deadlineNanos) {
      round = null;
      finishBatch(current.batch, null);
    } else if (current != null) {
      retryRound(current);
    } else if (waiting != null && config == null && nowNanos >= waiting.deadlineNanos) {
      waitingBatch = null;
      finishBatch(waiting, null);
    }
    if (round != null || waitingBatch != null) {
      setTimer();
    }
  }

  /**
   * A reply is late after twice the mean round, so that the shards of a large site do not multiply
   * the load of members that are merely slow. Tick 1 can follow the start at once.
   */
  private int getFirstRetryTick() {
    return (int) Math.min(2 + 2 * meanRoundNanos / RETRY_INTERVAL.toNanos(), MAX_FIRST_RETRY_TICK);
  }

  /** Resends at 1, 2 and every 4 times the first retry's tick. */
  private void retryRound(Round current) {
    int tickCount = ++current.retryTickCount;
    int firstTick = getFirstRetryTick();
    if (tickCount == firstTick || tickCount == 2 * firstTick || tickCount % (4 * firstTick) == 0) {
      sendRequests(current, ~current.getHolders(Math.max(1, getNumber(current.newest))));
      evaluateRound(current);
    }
  }

  private static long getNumber(@Nullable Epoch epoch) {
    return epoch == null ? 0 : epoch.number();
  }

  private static Epoch getNewer(@Nullable Epoch first, Epoch second) {
    return first == null || second.number() > first.number() ? second : first;
  }
}
