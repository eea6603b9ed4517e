package io.curie.shard.bundle;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.Response.Failure;
import io.curie.records.IndexPrefix;
import io.curie.shard.rpc.IndexRead;
import io.curie.shard.rpc.ItemReply;
import io.curie.shard.rpc.PartReply;
import io.curie.shard.rpc.ReplicaReply.BundleReplies;
import io.curie.shard.rpc.ReplicaRequest.ReadBundle;
import io.curie.shard.rpc.ReplicaSelector.Assignment;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.SiteClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Index reads that leave together, in one call to each shard that any of them needs. */
final class Bundle {
  /** Receives the outcome of one read. */
  interface Listener {
    /** Takes a reply of any type. The partitions that no part names have no match. */
    void addPart(PartReply part);

    /** Follows the last part, or reports that some partition has not answered. */
    void finish(@Nullable Failure failure);
  }

  /** Learns how a bundle's calls go, and limits its hedges. */
  interface Observer {
    void recordMedianCall(int readCount, int callCount, long durationNanos);

    void recordEnd();

    boolean tryStartHedge();
  }

  /**
   * Once all calls but one in this many have ended, the others get as long again before their
   * hedges.
   */
  private static final int CALLS_PER_HEDGED_CALL = 4;

  private static final int MAX_READ_COUNT = 2048;
  private static final int MAX_REQUEST_BYTES = 256 << 10;

  /** In an item, it stands for all partitions, which most reads have. */
  private static final BitSet ALL_PARTITIONS = new BitSet();

  private static final class Entry {
    final IndexRead read;
    final BitSet partitions;
    final Listener listener;

    /** The encoding for every shard, or null if each has its own savepoints. */
    final ReadBundle.@Nullable Item sharedItem;

    final BitSet unanswered;

    Entry(IndexRead read, ReadBundle.@Nullable Item sharedItem, Listener listener) {
      this.read = read;
      this.sharedItem = sharedItem;
      this.listener = listener;
      partitions = read.getPartitions();
      unanswered = (BitSet) partitions.clone();
    }
  }

  /** The call to one shard, with its retries and its hedge. */
  private final class Call {
    final Assignment assignment;
    final BitSet unanswered;
    boolean hasEnded;
    final SiteClient client = siteClient.withCancellation(() -> hasEnded);

    Call(Assignment assignment) {
      this.assignment = assignment;
      unanswered = (BitSet) assignment.partitions().clone();
    }

    void start() {
      Scatter.consumeAssignment(
          client,
          assignment,
          BundleReplies.class,
          Bundle.this::createRequest,
          part -> {
            addPart(part);
            return null;
          },
          this::end,
          failure -> {
            failReads(unanswered, failure);
            end();
          });
    }

    /** A hedge counts only as a whole, and only before any part of the first call. */
    void hedgeIfUnanswered() {
      if (isUnanswered() && observer.tryStartHedge()) {
        Scatter.startElsewhere(
            client,
            assignment,
            BundleReplies.class,
            Bundle.this::createRequest,
            parts -> {
              if (isUnanswered()) {
                parts.forEach(this::addPart);
                end();
              }
            });
      }
    }

    boolean isUnanswered() {
      return !hasEnded && unanswered.equals(assignment.partitions());
    }

    void addPart(Part<BundleReplies> part) {
      // A second reply about a partition would list its keys twice.
      if (!hasEnded) {
        unanswered.andNot(part.partitions());
        addReplies(part.partitions(), part.reply().replies());
      }
    }

    void end() {
      if (!hasEnded) {
        hasEnded = true;
        recordCallEnd();
      }
    }
  }

  private final SiteClient siteClient;
  private final List<Entry> entries = new ArrayList<>();
  private final List<IndexPrefix> prefixes = new ArrayList<>();
  private final BitSet partitions = new BitSet();
  private long minEpoch;
  private long requestBytes;
  private final List<Call> calls = new ArrayList<>();
  private final Observer observer;
  private long startNanos;
  private int endedCallCount;

  Bundle(SiteClient siteClient, Observer observer) {
    this.siteClient = siteClient;
    this.observer = observer;
  }

  /** Adds {@code read}. The bundle must not have been sent. */
  void addRead(IndexRead read, Listener listener) {
    var entry = new Entry(read, read.hasSavepoints() ? null : createSharedItem(read), listener);
    entries.add(entry);
    partitions.or(entry.partitions);
    minEpoch = Math.max(minEpoch, read.getMinEpoch());
    requestBytes +=
        entry.sharedItem == null ? QueryBundler.MAX_READ_BYTES / 8 : entry.sharedItem.read().length;
  }

  int getReadCount() {
    return entries.size();
  }

  boolean isFull() {
    return entries.size() >= MAX_READ_COUNT || requestBytes >= MAX_REQUEST_BYTES;
  }

  /**
   * Starts the calls. Each has its own retries, so a partition without a majority fails only the
   * reads that need it.
   */
  void send() {
    startNanos = siteClient.environment().clock().getMonotonicNanos();
    Scatter.assignPartitions(siteClient, partitions).forEach(each -> calls.add(new Call(each)));
    // The local call is first in the list. It starts last, so that the others overlap with it.
    calls.reversed().forEach(Call::start);
  }

  private void recordCallEnd() {
    long elapsedNanos = siteClient.environment().clock().getMonotonicNanos() - startNanos;
    if (++endedCallCount == calls.size() / 2 + 1) {
      observer.recordMedianCall(entries.size(), calls.size(), elapsedNanos);
    }
    if (endedCallCount == calls.size()) {
      observer.recordEnd();
    } else if (endedCallCount == calls.size() - Math.max(1, calls.size() / CALLS_PER_HEDGED_CALL)) {
      // The delay follows this bundle's own calls. A fixed one would double an overload.
      siteClient.schedule(
          Duration.ofNanos(elapsedNanos), () -> calls.forEach(Call::hedgeIfUnanswered));
    }
  }

  private ReadBundle.Item createSharedItem(IndexRead read) {
    boolean readsAll =
        read.getPartitions().cardinality() == siteClient.environment().cluster().partitionCount();
    byte[] encoded = encodeRead(readsAll ? read.withPartitions(ALL_PARTITIONS) : read);
    IndexPrefix prefix = read.findProbedPrefix();
    if (prefix == null) {
      return new ReadBundle.Item(ReadBundle.NO_PREFIX, 0, encoded);
    }
    if (!prefixes.contains(prefix)) {
      prefixes.add(prefix);
    }
    return new ReadBundle.Item(
        prefixes.indexOf(prefix), prefix.computeHash(read.getWhere()), encoded);
  }

  private static byte[] encodeRead(IndexRead read) {
    var writer = new ByteWriter(256);
    read.encode(writer);
    return writer.toByteArray();
  }

  /** Returns the entries of the items of a call about {@code subset}, in their order. */
  private List<Entry> listEntries(BitSet subset) {
    List<Entry> listed = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      if (entry.partitions.intersects(subset)) {
        listed.add(entry);
      }
    }
    return listed;
  }

  private ReadBundle createRequest(BitSet subset) {
    List<ReadBundle.Item> items = new ArrayList<>(entries.size());
    for (Entry entry : listEntries(subset)) {
      items.add(
          entry.sharedItem != null
              ? entry.sharedItem
              : new ReadBundle.Item(
                  ReadBundle.NO_PREFIX,
                  0,
                  encodeRead(entry.read.narrowTo(intersect(entry.partitions, subset)))));
    }
    return new ReadBundle(subset, minEpoch, prefixes, items);
  }

  private void addReplies(BitSet subset, List<ItemReply> replies) {
    List<Entry> called = listEntries(subset);
    for (ItemReply reply : replies) {
      Entry entry = called.get(reply.itemIndex());
      if (!entry.unanswered.isEmpty()) {
        entry.listener.addPart(new PartReply(intersect(entry.partitions, subset), reply.reply()));
      }
    }
    for (Entry entry : called) {
      if (!entry.unanswered.isEmpty()) {
        entry.unanswered.andNot(subset);
        if (entry.unanswered.isEmpty()) {
          entry.listener.finish(null);
        }
      }
    }
  }

  private void failReads(BitSet failedPartitions, Failure failure) {
    for (Entry entry : entries) {
      if (entry.unanswered.intersects(failedPartitions)) {
        entry.unanswered.clear();
        entry.listener.finish(failure);
      }
    }
  }

  private static BitSet intersect(BitSet left, BitSet right) {
    var intersection = (BitSet) left.clone();
    intersection.and(right);
    return intersection;
  }
}
