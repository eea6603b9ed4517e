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
import io.curie.shard.rpc.SiteClient;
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

  private final SiteClient siteClient;
  private final List<Entry> entries = new ArrayList<>();
  private final List<IndexPrefix> prefixes = new ArrayList<>();
  private final BitSet partitions = new BitSet();
  private long minEpoch;
  private long requestBytes;
  private int callCount;
  private int endedCallCount;

  Bundle(SiteClient siteClient) {
    this.siteClient = siteClient;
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
   *
   * @param onHalfEnded runs when the median call ends
   * @param onEnded runs when the last call ends
   */
  void send(Runnable onHalfEnded, Runnable onEnded) {
    List<Assignment> assignments = Scatter.assignPartitions(siteClient, partitions);
    callCount = assignments.size();
    // The local call is first in the list. It starts last, so that the others overlap with it.
    for (Assignment assignment : assignments.reversed()) {
      var unanswered = (BitSet) assignment.partitions().clone();
      Runnable onCallEnded =
          () -> {
            if (++endedCallCount == callCount / 2 + 1) {
              onHalfEnded.run();
            }
            if (endedCallCount == callCount) {
              onEnded.run();
            }
          };
      Scatter.consumeAssignment(
          siteClient,
          assignment,
          BundleReplies.class,
          this::createRequest,
          part -> {
            unanswered.andNot(part.partitions());
            addReplies(part.partitions(), part.reply().replies());
            return null;
          },
          onCallEnded,
          failure -> {
            failReads(unanswered, failure);
            onCallEnded.run();
          });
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
