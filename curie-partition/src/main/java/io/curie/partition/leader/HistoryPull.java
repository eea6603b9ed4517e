package io.curie.partition.leader;

import io.curie.crdt.Actor;
import io.curie.partition.catchup.HistoryWindows;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.history.HistoryIndex.Position;
import io.curie.partition.history.HistoryMessage;
import io.curie.partition.history.JobSet;
import io.curie.partition.state.Command;
import io.curie.partition.stream.PeerLink;
import io.curie.partition.stream.StreamMessage;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fills one {@link HistoryGap}, with one request at a time. Any site without an overlapping gap can
 * send all of it. If there is none, as after the loss of its origin, it takes the union of what all
 * sites have. It repeats that, and ends the gap, once the origin is retired and so can be neither
 * restored nor salvaged. Nothing here is stored, so the next leader starts the gap again.
 *
 * <p>What is then still missing has been given up. But a site that does not know of the retirement
 * can restore it, so it is pulled once from each incarnation, after that has ended its own gap, and
 * again from one that has since got some of it.
 */
final class HistoryPull {
  /** Proposes a command, and runs {@code onApplied} unless the leadership ends first. */
  interface Proposer {
    void propose(Command command, Runnable onApplied);
  }

  /** Omits the items of erased keys, whose values would otherwise reach the log after a purge. */
  interface ItemFilter {
    void omitErasedItems(
        List<HistoryMessage.Item> items, Consumer<List<HistoryMessage.Item>> callback);
  }

  private static final long FIRST_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(32).toNanos();

  /** The interval at which sites that have refused are asked again, while another is cut off. */
  private static final long REFUSAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** Adding this many rows takes about one slice. */
  private static final int COMMAND_ITEM_COUNT = 64;

  private final Environment environment;
  private final int partition;
  private final HistoryGap gap;
  private final boolean isGivenUp;
  private final List<PeerLink> links;
  private final Proposer proposer;
  private final ItemFilter filter;
  private final HistoryWindows windows;
  private final Runnable onDue;
  private final Set<Integer> refusingSites = new HashSet<>();

  /** The incarnations that have sent all of their partial items. */
  private final Set<Integer> drainedActors = new HashSet<>();

  private boolean isFinalUnion;
  private Position position = Position.START;

  /** The incarnation that has sent the partial items before {@link #position}, or else null. */
  private @Nullable Integer partialActor;

  /** What the sources of the items before {@link #position} lacked when they read them. */
  private @Nullable HistoryGap remaining;

  private JobSet remainingJobs = JobSet.EMPTY;

  private HistoryMessage.@Nullable Pull request;

  /** Whether {@link #request} is overdue. Its reply counts until another request replaces it. */
  private boolean isTimedOut;

  private int sourceSite;
  private long nextPollNanos = Long.MIN_VALUE;
  private long timeoutNanos = FIRST_TIMEOUT_NANOS;

  /** The size of the last reply's largest item. */
  private int itemBytes = HistoryWindows.MAX_REQUEST_BYTES;

  /** The sites for which a permit is requested, and the permit that is being granted. */
  private final Set<Integer> awaitedSites = new HashSet<>();

  private final Map<Integer, HistoryWindows.Permit> grantedPermits = new HashMap<>();
  private HistoryWindows.@Nullable Permit requestPermit;

  /** {@code onDue} runs when a {@link #poll} can send the next request. */
  HistoryPull(
      Environment environment,
      int partition,
      HistoryGap gap,
      boolean isGivenUp,
      List<PeerLink> links,
      Proposer proposer,
      ItemFilter filter,
      HistoryWindows windows,
      Runnable onDue) {
    this.windows = windows;
    this.onDue = onDue;
    this.environment = environment;
    this.partition = partition;
    this.gap = gap;
    this.isGivenUp = isGivenUp;
    this.proposer = proposer;
    this.filter = filter;
    // The origin, which has no gap of its own, is asked first.
    this.links =
        links.stream()
            .sorted(Comparator.comparing(link -> link.getSite() != Actor.getSite(gap.actor())))
            .toList();
  }

  /** Returns whether the first part of {@code current} is still the gap of this pull. */
  boolean isFor(HistoryGap current, boolean isCurrentGivenUp) {
    return isGivenUp == isCurrentGivenUp
        && (isGivenUp
            ? current.equals(gap)
            : current.actor() == gap.actor() && current.afterSequence() == gap.afterSequence());
  }

  /** Returns whether a request is due, and doubles the timeout of an unanswered one. */
  private boolean startPoll() {
    if (getNowNanos() < nextPollNanos) {
      return false;
    }
    if (request != null && !isTimedOut) {
      isTimedOut = true;
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
    }
    return true;
  }

  /** Like {@link #poll} for a range that is given up. {@code isDrained} tests an incarnation. */
  void pollNewSources(IntPredicate isDrained) {
    if (!startPoll()) {
      return;
    }
    for (PeerLink link : links) {
      if (!link.isRetired() && hasAppliedGap(link) && !refusingSites.contains(link.getSite())) {
        StreamMessage.Status status = Objects.requireNonNull(link.getStatus());
        boolean lacksRange = status.missingHistory().stream().anyMatch(range -> range.covers(gap));
        if (!isDrained.test(status.actor()) || !lacksRange) {
          sendRequest(link, status.actor());
          return;
        }
      }
    }
    forgetRefusals();
  }

  /** Sends the next request, or repeats the last one, if that is due. */
  void poll(boolean isOriginRetired) {
    if (!startPoll()) {
      return;
    }
    List<PeerLink> peers = links.stream().filter(link -> !link.isRetired()).toList();
    List<PeerLink> sources = peers.stream().filter(this::hasAppliedGap).toList();
    for (PeerLink link : sources) {
      if (!refusingSites.contains(link.getSite())) {
        sendRequest(link, null);
        return;
      }
    }
    if (sources.size() == peers.size() && pullUnion(sources, isOriginRetired)) {
      return;
    }
    forgetRefusals();
  }

  private void forgetRefusals() {
    nextPollNanos = refusingSites.isEmpty() ? Long.MIN_VALUE : getNowNanos() + REFUSAL_NANOS;
    refusingSites.clear();
  }

  /** Takes the next step of the union. Returns false if that must wait for the retirement. */
  private boolean pullUnion(List<PeerLink> sources, boolean isOriginRetired) {
    if (isOriginRetired && !isFinalUnion) {
      isFinalUnion = true;
      request = null;
      drainedActors.clear();
      position = Position.START;
    }
    for (PeerLink link : sources) {
      int actor = Objects.requireNonNull(link.getStatus()).actor();
      if (!drainedActors.contains(actor)) {
        sendRequest(link, actor);
        return true;
      }
    }
    if (isFinalUnion) {
      nextPollNanos = Long.MAX_VALUE;
      proposer.propose(
          new Command.EndHistoryPull(gap, gap, JobSet.ALL, /* isFinal= */ true, null, getDay()),
          () -> {});
    }
    return isFinalUnion;
  }

  private boolean hasAppliedGap(PeerLink link) {
    StreamMessage.Status status = link.getStatus();
    return status != null
        && link.isUsable()
        && status.appliedSequences().get(gap.actor()) >= gap.lastSequence();
  }

  /** Only the complete sources can continue from each other's positions. */
  private void sendRequest(PeerLink link, @Nullable Integer nextPartialActor) {
    HistoryWindows.Permit permit = grantedPermits.remove(link.getSite());
    if (permit == null) {
      awaitPermit(link.getSite());
      return;
    }
    requestPermit = permit;
    isTimedOut = false;
    int grantedBytes = permit.start(itemBytes, Duration.ofNanos(timeoutNanos));
    // A repetition must equal its original, whose reply may still arrive.
    int maxBytes = request == null ? grantedBytes : request.maxBytes();
    if (partialActor != null && !partialActor.equals(nextPartialActor)) {
      position = Position.START;
    }
    partialActor = nextPartialActor;
    if (position.equals(Position.START)) {
      remaining = null;
      remainingJobs = JobSet.EMPTY;
    }
    boolean acceptsPartial = partialActor != null && !isGivenUp;
    request =
        new HistoryMessage.Pull(partition, gap, position, acceptsPartial, isFinalUnion, maxBytes);
    sourceSite = link.getSite();
    nextPollNanos = getNowNanos() + timeoutNanos;
    link.send(request);
  }

  private void awaitPermit(int site) {
    if (awaitedSites.add(site)) {
      windows.requestPermit(
          site,
          permit -> {
            awaitedSites.remove(site);
            grantedPermits.put(site, permit);
            onDue.run();
            grantedPermits.remove(site);
          });
    }
  }

  void receiveRefusal(int site, HistoryMessage.Refusal refusal) {
    if (site == sourceSite && refusal.pull().equals(request)) {
      request = null;
      Objects.requireNonNull(requestPermit).close();
      refusingSites.add(site);
      nextPollNanos = Long.MIN_VALUE;
    }
  }

  /** Proposes the items of {@code reply}, and runs {@link #onDue} once they are applied. */
  void receiveItems(int site, HistoryMessage.Items reply) {
    if (site != sourceSite
        || !reply.pull().equals(request)
        || (partialActor != null && partialActor != reply.sourceActor())) {
      return;
    }
    request = null;
    timeoutNanos = FIRST_TIMEOUT_NANOS;
    nextPollNanos = Long.MAX_VALUE;
    Objects.requireNonNull(requestPermit)
        .complete(TimeUnit.MICROSECONDS.toNanos(reply.readMicros()));
    itemBytes = reply.items().stream().mapToInt(item -> item.delta().length).max().orElse(0);
    if (reply.next() != null) {
      position = reply.next();
    } else if (partialActor != null) {
      drainedActors.add(partialActor);
    }
    remaining = HistoryGap.span(remaining, reply.missingRange());
    remainingJobs = remainingJobs.union(reply.missingJobs());
    Runnable onApplied =
        () -> {
          nextPollNanos = Long.MIN_VALUE;
          onDue.run();
        };
    var end =
        new Command.EndHistoryPull(
            gap,
            remaining,
            remainingJobs,
            /* isFinal= */ partialActor == null,
            isGivenUp ? partialActor : null,
            getDay());
    // The end would overtake the items, whose background commands wait for credit.
    Runnable onAdded = reply.next() == null ? () -> proposer.propose(end, onApplied) : onApplied;
    filter.omitErasedItems(reply.items(), items -> proposeItems(items, onAdded));
  }

  private void proposeItems(List<HistoryMessage.Item> items, Runnable onApplied) {
    if (items.isEmpty()) {
      onApplied.run();
    }
    for (int start = 0; start < items.size(); start += COMMAND_ITEM_COUNT) {
      int end = Math.min(start + COMMAND_ITEM_COUNT, items.size());
      proposer.propose(
          new Command.AddHistory(items.subList(start, end), null),
          end == items.size() ? onApplied : () -> {});
    }
  }

  private int getDay() {
    return HistoryIndex.getDay(environment.siteClock().getLatestMillis());
  }

  private long getNowNanos() {
    return environment.clock().getMonotonicNanos();
  }
}
