package io.curie.shard.query;

import io.curie.control.api.Epoch;
import io.curie.control.api.EpochService;
import io.curie.crdt.VersionVector;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.ScanSegment;
import io.curie.shard.replica.ChangeExecutor;
import io.curie.shard.rpc.ReplicaReply.Changes;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.SiteClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far a consumer has read each partition of a segment of the change feed. */
final class FeedProgress {
  /** Finding the epochs of old positions reads the store, so few rounds do it. */
  private static final int REFRESH_EPOCH_COUNT = 10;

  /** About {@code limit} changes of a table, with their records unless {@code options} is null. */
  record Selection(String table, int limit, @Nullable FeedOptions options) {}

  private final ScanSegment segment;
  private final BitSet partitions = new BitSet();

  /** One for each of {@link #partitions}, or none before the first round. */
  private List<Long> positions;

  /** Detects a rollback that has reused the positions. */
  private long digest;

  private VersionVector completeEpochs;
  private long refreshEpoch;
  private final @Nullable VersionVector movedEpochs;

  FeedProgress(FeedCursor cursor, SiteClient siteClient) {
    segment = cursor.extension().segment();
    siteClient.getAllPartitions().stream()
        .filter(segment::containsPartition)
        .forEach(partitions::set);
    positions = cursor.positions();
    digest = cursor.digest();
    completeEpochs = cursor.extension().completeEpochs();
    refreshEpoch = cursor.extension().refreshEpoch();
    movedEpochs = cursor.extension().movedEpochs();
  }

  FeedCursor toCursor(
      int actor, @Nullable PageCursor scan, EpochService epochs, VersionVector shownEpochs) {
    return new FeedCursor(
        actor,
        positions,
        scan,
        digest,
        new FeedCursor.Extension(
            segment,
            completeEpochs,
            epochs.listTermMarks(completeEpochs),
            refreshEpoch,
            movedEpochs),
        shownEpochs);
  }

  ScanSegment getSegment() {
    return segment;
  }

  /** The result must not be modified. */
  BitSet getPartitions() {
    return partitions;
  }

  /** Returns an immutable list. */
  List<Long> getPositions() {
    return positions;
  }

  /** Returns whether no position precedes its counterpart in {@code otherPositions}. */
  boolean hasReached(List<Long> otherPositions) {
    return IntStream.range(0, otherPositions.size())
        .allMatch(index -> positions.get(index) >= otherPositions.get(index));
  }

  /** Moves to the positions of {@code other}. No change of the table may lie in between. */
  void skipTo(FeedProgress other) {
    if (other.hasReached(positions)) {
      positions = other.positions;
      digest = other.digest;
    }
  }

  /** Reads the next changes. The first round only finds the positions. */
  void readRound(
      SiteClient siteClient,
      EpochService epochs,
      @Nullable Reservation reservation,
      Selection selection,
      Consumer<List<Part<Changes>>> onParts,
      Consumer<? super Failure> onFailure) {
    if (partitions.isEmpty()) {
      onParts.accept(new ArrayList<>());
      return;
    }
    Epoch latest = epochs.getLatestEpoch();
    boolean needsEpochs = latest != null && latest.number() >= refreshEpoch;
    if (latest != null && needsEpochs) {
      refreshEpoch = latest.number() + REFRESH_EPOCH_COUNT;
    }
    Scatter.start(
        siteClient,
        reservation,
        partitions,
        Changes.class,
        subset -> createRequest(subset, selection, needsEpochs),
        parts -> {
          if (parts.stream().mapToLong(part -> part.reply().startDigest()).sum() == digest) {
            onParts.accept(parts);
          } else {
            onFailure.accept(ChangeExecutor.CURSOR_EXPIRED);
          }
        },
        onFailure);
  }

  private ReplicaRequest createRequest(BitSet subset, Selection selection, boolean needsEpochs) {
    boolean isFirst = positions.isEmpty();
    return new ReplicaRequest.ReadChanges(
        subset,
        selection.table(),
        isFirst
            ? List.of()
            : subset.stream().mapToObj(id -> positions.get(id / segment.count())).toList(),
        movedEpochs,
        isFirst
            ? 0
            : Math.max(1, selection.limit() * subset.cardinality() / partitions.cardinality()),
        selection.options(),
        needsEpochs);
  }

  /** Passes the changes of {@code deliveredParts}. A later round has those of the others again. */
  void advance(List<Part<Changes>> deliveredParts, List<Part<Changes>> otherParts) {
    List<Long> next =
        new ArrayList<>(
            positions.isEmpty() ? Collections.nCopies(partitions.cardinality(), 0L) : positions);
    for (Part<Changes> part : deliveredParts) {
      digest += part.reply().endDigest() - part.reply().startDigest();
      var endPositions = part.reply().positions().iterator();
      part.partitions().stream().forEach(id -> next.set(id / segment.count(), endPositions.next()));
    }
    positions = Collections.unmodifiableList(next);
    Stream.concat(
            deliveredParts.stream().map(part -> part.reply().endEpochs()),
            otherParts.stream().map(part -> part.reply().startEpochs()))
        .reduce(VersionVector::min)
        .ifPresent(epochs -> completeEpochs = completeEpochs.max(epochs));
  }
}
