package io.curie.partition.leader;

import io.curie.control.api.CatchUp;
import io.curie.control.api.Epoch;
import io.curie.multiraft.Group;
import io.curie.multiraft.ProposalListener;
import io.curie.partition.catchup.StagedRows;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryIndex;
import io.curie.partition.history.HistoryMessage;
import io.curie.partition.history.HistoryView;
import io.curie.partition.history.JobSet;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.Command;
import io.curie.partition.state.PartitionView;
import io.curie.partition.stream.PeerLink;
import io.curie.partition.stream.StreamExchange;
import io.curie.partition.stream.StreamMessage;
import io.curie.records.RecordStore;
import io.curie.runtime.Address;
import io.curie.runtime.Clock;
import io.curie.runtime.work.WorkClass;
import io.curie.storage.Store;
import io.curie.storage.StoreSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A leader's work on its partition's history: it fills the gaps, serves others', and expires. */
final class HistoryLeader {
  private final LeaderServices services;
  private final Group<Optional<ApplyResult>> group;
  private final PartitionView state;
  private final StreamExchange streams;
  private final Supplier<Epoch> latestEpoch;
  private final Map<Integer, HistoryPull> pullsByActor = new TreeMap<>();

  /** The gaps that are being read, by site. Repeated requests are ignored. */
  private final Set<Map.Entry<Integer, HistoryGap>> runningReads = new HashSet<>();

  private boolean isAdopting;
  private boolean isExpiring;
  private boolean isClosed;

  HistoryLeader(
      LeaderServices services,
      Group<Optional<ApplyResult>> group,
      PartitionView state,
      StreamExchange streams,
      Supplier<Epoch> latestEpoch) {
    this.services = services;
    this.group = group;
    this.state = state;
    this.streams = streams;
    this.latestEpoch = latestEpoch;
  }

  void close() {
    isClosed = true;
  }

  /** Starts or repeats the work that is due. */
  void poll() {
    if (isClosed || !group.hasDiskSpace()) {
      return;
    }
    if (!state.getHistory().listVersion4Gaps().isEmpty()) {
      adoptGap(state.getHistory().listVersion4Gaps().getFirst());
      return;
    }
    // The records of a running catch-up come first.
    if (!isReceivingRows()) {
      for (HistoryGap gap : state.getHistory().listGaps()) {
        openPull(gap, /* isGivenUp= */ false).poll(state.getClosedActors().contains(gap.actor()));
      }
      HistoryView history = state.getHistory();
      for (HistoryGap range : history.listMissingRanges()) {
        if (history.listGaps().stream().noneMatch(gap -> gap.actor() == range.actor())) {
          openPull(range, /* isGivenUp= */ true)
              .pollNewSources(source -> history.isDrained(range.actor(), source));
        }
      }
    }
    if (!isExpiring && !state.getHistory().isEmpty()) {
      int day = getConfirmedDay();
      int hiddenRowsDay = state.getHistory().getHiddenRowsDay();
      if (state.getHistory().hasRowBefore(day)) {
        proposeRemoval(new Command.ExpireHistory(day));
      } else if (hiddenRowsDay != HistoryIndex.NO_DAY
          && latestEpoch.get().catchUp() == null
          && !state.needsAdvance(latestEpoch.get())) {
        proposeRemoval(new Command.RemoveHiddenHistory(hiddenRowsDay));
      }
    }
  }

  private void proposeRemoval(Command command) {
    isExpiring = true;
    propose(
        command,
        () -> {
          isExpiring = false;
          services.work().submit(WorkClass.CLEANUP, this::poll);
        });
  }

  private void adoptGap(HistoryGap gap) {
    if (!isAdopting) {
      isAdopting = true;
      // Version 4 was about to end the gap of a retired actor without a loss.
      HistoryGap missing = state.getClosedActors().contains(gap.actor()) ? null : gap;
      propose(
          new Command.EndHistoryPull(
              gap, missing, JobSet.ALL, /* isFinal= */ false, null, HistoryIndex.NO_DAY),
          () -> isAdopting = false);
    }
  }

  /** A catch-up stays listed for as long as its source is unreachable. */
  private boolean isReceivingRows() {
    CatchUp catchUp = latestEpoch.get().catchUp();
    return state.getRows().getPhase() == StagedRows.Phase.TRANSFERRING
        && (catchUp == null
            || catchUp.isRestore()
            || streams.getLinks().stream()
                .anyMatch(link -> link.getSite() == catchUp.sourceSite() && link.isUsable()));
  }

  private HistoryPull openPull(HistoryGap gap, boolean isGivenUp) {
    HistoryPull pull = pullsByActor.get(gap.actor());
    if (pull == null || !pull.isFor(gap, isGivenUp)) {
      pull =
          new HistoryPull(
              services.environment(),
              group.getId(),
              gap,
              isGivenUp,
              streams.getLinks(),
              this::propose,
              this::omitErasedItems,
              services.historyWindows(),
              this::poll);
      pullsByActor.put(gap.actor(), pull);
    }
    return pull;
  }

  /** Most nodes of this site, and another site if there is one, must have reached the day. */
  private int getConfirmedDay() {
    int day = HistoryIndex.getConfirmedDay(services.environment().siteClock());
    return Math.min(
        day,
        streams.getLinks().stream()
            .filter(link -> !link.isRetired())
            .mapToInt(this::getPeerDay)
            .max()
            .orElse(day));
  }

  /** The epoch's time also arrives through a relay, but stands still after the site's rebuild. */
  private int getPeerDay(PeerLink link) {
    List<Long> asOfMillis = latestEpoch.get().asOfMillis();
    StreamMessage.Status status = link.getStatus();
    return Math.max(
        link.getSite() < asOfMillis.size()
            ? HistoryIndex.getDay(asOfMillis.get(link.getSite()))
            : 0,
        status == null ? 0 : status.siteDay());
  }

  void receive(Address sender, HistoryMessage message) {
    PeerLink link = streams.getLink(sender.site());
    // A link is unusable if the sites have diverged, or one of them is fenced.
    if (!link.isUsable() || !state.getHistory().listVersion4Gaps().isEmpty()) {
      return;
    }
    switch (message) {
      case HistoryMessage.Pull pull -> servePull(link, pull);
      case HistoryMessage.Refusal refusal -> {
        HistoryPull pull = pullsByActor.get(refusal.pull().gap().actor());
        if (pull != null) {
          pull.receiveRefusal(sender.site(), refusal);
          poll();
        }
      }
      case HistoryMessage.Items items -> {
        HistoryPull pull = pullsByActor.get(items.pull().gap().actor());
        if (pull != null && group.hasDiskSpace()) {
          pull.receiveItems(sender.site(), items);
        }
      }
    }
  }

  private void servePull(PeerLink link, HistoryMessage.Pull pull) {
    HistoryGap gap = pull.gap();
    int actor = latestEpoch.get().actor();
    var read = Map.entry(link.getSite(), gap);
    if (state.getDeltas().getAppliedSequences().get(gap.actor()) < gap.lastSequence()) {
      return; // This leader has not applied all that its predecessor has reported.
    }
    if (pull.acceptsPartial() && pull.isFinal() && !state.getClosedActors().contains(gap.actor())) {
      return; // A restore or a rejoin may still add rows here, which the sender would then miss.
    }
    HistoryGap missing = state.getHistory().findMissingRange(gap.actor());
    JobSet missingJobs = state.getHistory().getMissingJobs(gap.actor());
    if (!pull.acceptsPartial() && state.getHistory().listGaps().stream().anyMatch(gap::overlaps)) {
      link.send(new HistoryMessage.Refusal(pull));
    } else if (state.getHistory().isEmpty()) {
      link.send(
          new HistoryMessage.Items(
              pull, actor, List.of(), null, missing, missingJobs, /* readMicros= */ 0));
    } else if (runningReads.add(read)) {
      Clock clock = services.environment().clock();
      long startNanos = clock.getMonotonicNanos();
      Store store = services.records().getStore();
      StoreSnapshot snapshot = store.openSnapshot();
      services
          .work()
          .<HistoryIndex.Batch>submitOffThread(
              WorkClass.CATCH_UP_SEND,
              store::readInBackground,
              () ->
                  new HistoryIndex(pull.partition())
                      .readGap(snapshot, gap, pull.position(), pull.maxBytes()),
              batch -> {
                snapshot.close();
                runningReads.remove(read);
                long readMicros =
                    TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos() - startNanos);
                link.send(
                    new HistoryMessage.Items(
                        pull,
                        actor,
                        batch.items(),
                        batch.next(),
                        missing,
                        missingJobs,
                        readMicros));
              });
    }
  }

  private void omitErasedItems(
      List<HistoryMessage.Item> items, Consumer<List<HistoryMessage.Item>> callback) {
    int partition = group.getId();
    RecordStore records = services.records();
    records.load(
        partition,
        items.stream().map(HistoryMessage.Item::key).distinct().toList(),
        () -> {
          if (!isClosed) {
            callback.accept(
                items.stream()
                    .filter(item -> !records.get(partition, item.key()).isErased())
                    .toList());
          }
        });
  }

  private void propose(Command command, Runnable onApplied) {
    if (isClosed) {
      return;
    }
    group.propose(
        command.toBytes(),
        new ProposalListener<>() {
          @Override
          public void onApplied(Optional<ApplyResult> result) {
            onApplied.run();
          }

          @Override
          public void onUnknown() {
            pullsByActor.clear();
            isAdopting = false;
            isExpiring = false;
          }
        });
  }
}
