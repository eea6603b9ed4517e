package io.curie.partition.stream;

import com.google.common.collect.Iterables;
import io.curie.control.api.BranchProgress;
import io.curie.control.api.BranchProgress.PeerMatch;
import io.curie.control.api.Epoch;
import io.curie.control.api.LagStage;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.StageFrontier;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.history.HistoryView;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.partition.stream.StreamMessage.Unavailable;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/**
 * A partition leader's streams to and from all other sites. Receivers subscribe, so a delta crosses
 * to each site once, and any site can relay an actor that another cannot reach. All state here is
 * volatile: a new leader learns it again from the next statuses.
 */
public final class StreamExchange {
  private final Environment environment;
  private final SiteDirectory directory;
  private final AdmissionBudget admissionBudget;
  private final int partition;
  private final int localActor;
  private final DeltaLogView deltas;
  private final HistoryView history;
  private final LongSupplier restartSequence;
  private final ObjLongConsumer<DeltaRun> stager;
  private final StatusVerifier verifier;
  private final List<PeerLink> links = new ArrayList<>();
  private final List<StreamSender> senders = new ArrayList<>();
  private final TreeMap<Integer, StreamReceiver> receivers = new TreeMap<>();
  private long heartbeatCount;
  private long localSealedEpoch;
  private boolean hasAllSeals;
  private boolean isRelaying;

  /**
   * Creates the exchange. {@code stager} proposes {@link DeltaLog#stage} to the partition's log.
   */
  public StreamExchange(
      Environment environment,
      SiteDirectory directory,
      LargeMessageLimit largeMessages,
      StreamOutbox outbox,
      AdmissionBudget admissionBudget,
      int partition,
      int localActor,
      DeltaLogView deltas,
      HistoryView history,
      LongSupplier restartSequence,
      ObjLongConsumer<DeltaRun> stager,
      StatusVerifier verifier) {
    this.restartSequence = restartSequence;
    this.environment = environment;
    this.directory = directory;
    this.admissionBudget = admissionBudget;
    this.partition = partition;
    this.localActor = localActor;
    this.deltas = deltas;
    this.history = history;
    this.stager = stager;
    this.verifier = verifier;
    for (int site = 0; site < environment.cluster().sites().size(); site++) {
      if (site != environment.address().site()) {
        links.add(new PeerLink(environment, directory, outbox, site));
        senders.add(
            new StreamSender(
                environment, partition, deltas, verifier, links.getLast(), largeMessages));
      }
    }
    List.copyOf(deltas.getActors()).forEach(this::addReceiver);
  }

  public void close() {
    receivers.values().forEach(StreamReceiver::close);
  }

  public List<PeerLink> getLinks() {
    return links;
  }

  public PeerLink getLink(int site) {
    return links.get(getLinkIndex(site));
  }

  public void receiveStatus(Status status) {
    PeerLink link = getLink(status.sender().site());
    if (link.isOutdated(status)) {
      return;
    }
    if (verifier.verifyStatus(status)
        && directory.mayStreamWith(status.actor(), link.isStreamActive(status.actor()))) {
      acceptStatus(status);
    } else {
      link.recordRefusedStatus();
    }
  }

  /** Returns whether {@link #flush} may have to pass the seal on to another site. */
  public boolean receivePart(Address sender, BatchPart part) {
    PeerLink link = getLink(sender.site());
    link.recordMessage(sender);
    StreamReceiver receiver = receivers.get(part.content().run().actor());
    if (receiver == null) {
      return false;
    }
    if (receiver.getSource() == null) {
      // The batch counts although it has outlasted the link's timeout.
      receiver.selectSource(links);
    }
    if (receiver.getSubscriptionId(link) != 0 && receiver.receivePart(part)) {
      sendStatus(link);
    }
    receiver.sendAcknowledgment(partition);
    return isRelaying;
  }

  /** Returns whether {@link #flush} has deltas that were waiting for {@code acknowledgment}. */
  public boolean receiveAcknowledgment(Address sender, TimedAcknowledgment acknowledgment) {
    return senders.get(getLinkIndex(sender.site())).receiveAcknowledgment(acknowledgment);
  }

  public void receiveUnavailable(Address sender, Unavailable unavailable) {
    StreamReceiver receiver = receivers.get(unavailable.actor());
    if (receiver != null && getLink(sender.site()).equals(receiver.getSource())) {
      receiver.receiveUnavailable(unavailable);
    }
  }

  /**
   * Records that every delta of the local actor before {@code epoch}, and every remote delta that
   * {@code epoch} admits, is in the log.
   */
  public void seal(Epoch epoch) {
    localSealedEpoch = epoch.number() - 1;
    addReceivers(epoch.vector());
    receivers.forEach((actor, receiver) -> receiver.recordAdmission(epoch.vector().get(actor)));
  }

  /** See {@link Status#hasAllSeals}. */
  public void markSealsComplete() {
    hasAllSeals = true;
  }

  /** Sends the new seals with their deltas, and the acknowledgments that are due. */
  public void flush() {
    var reader = new RunReader(deltas);
    for (StreamSender sender : senders) {
      sender.sendBatches(this::getSealedEpoch, reader);
    }
    for (StreamReceiver receiver : receivers.values()) {
      receiver.sendAcknowledgment(partition);
    }
  }

  /**
   * Reconsiders the sources and sends a status or a keep-alive to every site. Returns whether it
   * was this partition's turn.
   */
  public boolean sendHeartbeats(StatusPacer pacer) {
    boolean isDue = pacer.isStatusDue(partition, heartbeatCount++);
    receivers.values().forEach(receiver -> receiver.compareSources(links));
    selectSources();
    for (PeerLink link : links) {
      link.rotateLookup();
      Status received = link.getStatus();
      if (received == null || isDue || isStatusUrgent(link, received)) {
        sendStatus(link);
      } else {
        pacer.addKeepAlive(received.sender(), partition);
      }
    }
    return isDue;
  }

  /** Requests every stream again, because {@link DeltaLog#abandonGap} dropped received deltas. */
  public void restartStreams() {
    receivers.values().forEach(StreamReceiver::restart);
  }

  /** Returns, per remote actor, the last epoch that the coordinator may admit. */
  public VersionVector pollAdmissibleEpochs(Epoch latest) {
    return collect(receiver -> receiver.pollAdmissibleEpoch(latest, links));
  }

  /** Returns {@link BranchProgress#epochlessActors}. */
  public List<Integer> listEpochlessActors(Epoch latest) {
    List<Integer> actors = new ArrayList<>();
    VersionVector sequences = deltas.getAppliedSequences();
    for (int index = 0; index < sequences.size(); index++) {
      int actor = sequences.getActor(index);
      if (latest.vector().get(actor) == 0 && !latest.closedActors().contains(actor)) {
        actors.add(actor);
      }
    }
    return actors;
  }

  /** Returns {@link BranchProgress#unfenceableActors}. */
  public List<Integer> listUnfenceableActors() {
    List<Integer> actors = new ArrayList<>();
    receivers.forEach(
        (actor, receiver) -> {
          if (receiver.isDelayingFence()) {
            actors.add(actor);
          }
        });
    return actors;
  }

  /** Returns {@link BranchProgress#peerMatches}, without those that {@code admitted} covers. */
  public List<PeerMatch> listPeerMatches(VersionVector admitted) {
    List<PeerMatch> matches = new ArrayList<>();
    for (PeerLink link : links) {
      Status status = link.getStatus();
      if (status != null) {
        VersionVector epochs =
            admitted.covers(link.getMatchedEpochs())
                ? VersionVector.EMPTY
                : link.getMatchedEpochs();
        StreamReceiver receiver = receivers.get(status.actor());
        if (receiver != null && receiver.getOriginEpoch() > epochs.get(status.actor())) {
          epochs = epochs.with(status.actor(), receiver.getOriginEpoch());
        }
        if (!admitted.covers(epochs)) {
          matches.add(new PeerMatch(status.actor(), epochs));
        }
      }
    }
    return matches;
  }

  /** Returns a new list with the stages of each remote actor up to {@link LagStage#STAGED}. */
  public List<StageFrontier> listFrontiers() {
    List<StageFrontier> frontiers = new ArrayList<>();
    receivers.values().forEach(receiver -> frontiers.addAll(receiver.listFrontiers(partition)));
    return frontiers;
  }

  /** Returns whether a new epoch is likely to admit staged deltas. */
  public boolean isAwaitingAdmission() {
    for (StreamReceiver receiver : receivers.values()) {
      if (receiver.isAwaitingAdmission()) {
        return true;
      }
    }
    return false;
  }

  /** Returns a site that has applied deltas of a gap, or -1. */
  public int findCatchUpSource() {
    for (StreamReceiver receiver : receivers.values()) {
      PeerLink source = receiver.findCatchUpSource(links);
      if (source != null) {
        return source.getSite();
      }
    }
    return -1;
  }

  /** Returns the sequences that every site which is not retired has applied. */
  public VersionVector getAcknowledgedSequences() {
    VersionVector sequences = deltas.getAppliedSequences();
    for (PeerLink link : links) {
      Status status = link.getStatus();
      if (!link.isRetired()) {
        sequences = sequences.min(status == null ? VersionVector.EMPTY : status.appliedSequences());
      }
    }
    return sequences;
  }

  /**
   * Returns the sequences that no connected site needs from the backlog. While a site is cut off,
   * only those count that the connected sites have applied: it may return to a pin of any of them,
   * and then needs the streams from that pin onward.
   */
  public VersionVector getDeliveredSequences() {
    VersionVector received = deltas.getAppliedSequences();
    VersionVector applied = received;
    boolean isAnySiteCutOff = false;
    for (PeerLink link : links) {
      Status status = link.getStatus();
      if (link.hasBacklogExpired() || (link.isDisconnected() && link.isRetired())) {
        isAnySiteCutOff |= !link.isRetired();
      } else if (status == null) {
        return VersionVector.EMPTY;
      } else {
        received = received.min(status.receivedSequences());
        applied = applied.min(status.appliedSequences());
      }
    }
    return isAnySiteCutOff ? applied : received;
  }

  /**
   * Returns 0 if every site has the branch that followed the last restart, and otherwise the first
   * sequence of that branch. Until then a rollback may have lost another branch, which continued
   * the earlier counter runs that have ended here.
   */
  public long getMinPrunableRun() {
    long sequence = restartSequence.getAsLong();
    return getAcknowledgedSequences().get(localActor) >= sequence ? 0 : sequence;
  }

  private void acceptStatus(Status status) {
    int index = getLinkIndex(status.sender().site());
    boolean needsReply = links.get(index).recordStatus(status, getComparedEpochs(status));
    senders.get(index).receiveStatus(status);
    isRelaying = senders.stream().anyMatch(sender -> sender.isRelaying(localActor));
    addReceivers(status.sealedEpochs());
    if (selectSources() || needsReply) {
      sendStatus(links.get(index));
    }
  }

  /** Returns the epochs that both sides have sealed, of the actors whose tip was verified here. */
  private VersionVector getComparedEpochs(Status status) {
    VersionVector epochs = getSealedEpochs().min(status.sealedEpochs());
    for (BranchTip tip : status.tips()) {
      if (tip.sequence() > deltas.getStagedSequence(tip.actor())) {
        epochs = epochs.with(tip.actor(), 0);
      }
    }
    return epochs;
  }

  private boolean selectSources() {
    boolean hasChanged = false;
    for (StreamReceiver receiver : receivers.values()) {
      hasChanged |= receiver.selectSource(links);
    }
    return hasChanged;
  }

  /**
   * Returns whether a stream or an admission may be waiting for the next status on {@code link}.
   */
  private boolean isStatusUrgent(PeerLink link, Status received) {
    Status sent = link.getSentStatus();
    if (!link.isUsable()
        || sent == null
        || !sent.isInboundLinkUp()
        || sent.hasAllSeals() != hasAllSeals
        || (received.subscriptions().get(localActor) == 0
            && received.sealedEpochs().get(localActor)
                > received.admittedEpochs().get(localActor))) {
      return true;
    }
    for (Map.Entry<Integer, StreamReceiver> receiver : receivers.entrySet()) {
      int actor = receiver.getKey();
      long subscriptionId = receiver.getValue().getSubscriptionId(link);
      if (subscriptionId != sent.subscriptions().get(actor)) {
        return true;
      }
      // A relayed epoch is admitted only once the statuses have compared it. All partitions must
      // do so with one site, which is the origin while only some of them avoid its link.
      boolean isRelayed =
          actor == received.actor()
              ? subscriptionId == 0
              : subscriptionId != 0 || received.subscriptions().get(actor) != 0;
      if (isRelayed
          && !verifier.getClosedActors().contains(actor)
          && receiver.getValue().getSealedEpoch()
              > Math.min(
                  verifier.getAdmittedEpochs().get(actor), received.admittedEpochs().get(actor))) {
        return true;
      }
    }
    return false;
  }

  private void sendStatus(PeerLink link) {
    VersionVector receivedSequences = deltas.getAppliedSequences();
    for (int actor : receivers.keySet()) {
      receivedSequences = receivedSequences.with(actor, deltas.getReceivedSequence(actor));
    }
    link.sendStatus(
        new Status(
            partition,
            environment.address(),
            0,
            TimeUnit.NANOSECONDS.toMillis(environment.clock().getMonotonicNanos()),
            localActor,
            link.isInboundLinkUp(),
            getMinPrunableRun(),
            deltas.getAppliedSequences(),
            receivedSequences,
            hasAllSeals,
            getSealedEpochs(),
            collect(receiver -> receiver.getSubscriptionId(link)),
            verifier.getAdmittedEpochs(),
            link.getComparedEpochs(),
            verifier.listTips(),
            deltas.listTipsBeyondGap(),
            history.listMissingRanges(),
            HistoryIndex.getConfirmedDay(environment.siteClock())));
  }

  private VersionVector getSealedEpochs() {
    VersionVector sealed = VersionVector.EMPTY.with(localActor, localSealedEpoch);
    for (int actor : Iterables.concat(receivers.keySet(), verifier.getClosedActors())) {
      sealed = sealed.with(actor, getSealedEpoch(actor));
    }
    return sealed;
  }

  private long getSealedEpoch(int actor) {
    if (actor == localActor) {
      return localSealedEpoch;
    }
    if (verifier.getClosedActors().contains(actor)) {
      return verifier.getAdmittedEpochs().get(actor);
    }
    StreamReceiver receiver = receivers.get(actor);
    return receiver == null ? 0 : receiver.getSealedEpoch();
  }

  private VersionVector collect(ToLongFunction<StreamReceiver> counter) {
    VersionVector vector = VersionVector.EMPTY;
    for (Map.Entry<Integer, StreamReceiver> receiver : receivers.entrySet()) {
      vector = vector.with(receiver.getKey(), counter.applyAsLong(receiver.getValue()));
    }
    return vector;
  }

  private void addReceivers(VersionVector vector) {
    for (int index = 0; index < vector.size(); index++) {
      addReceiver(vector.getActor(index));
    }
  }

  private void addReceiver(int actor) {
    if (actor != localActor && !receivers.containsKey(actor)) {
      receivers.put(actor, new StreamReceiver(environment, actor, deltas, admissionBudget, stager));
    }
  }

  private int getLinkIndex(int site) {
    return site < environment.address().site() ? site : site - 1;
  }
}
