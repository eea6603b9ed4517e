package io.curie.shard.replica;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.Encoded;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a request saw in {@code partition}.
 *
 * @param tip the last delta that the issuing site had written in {@code partition}, or null if
 *     there is none or release 0.1.0 issued the version. A rolled-back site reuses {@code epochs},
 *     but not the tip's branch.
 * @param termMarks the branches of {@code epochs}, which stand for the other partitions and sites;
 *     empty without a tip
 * @param inheritedTips recent tips of the versions that the request waited for. A term mark misses
 *     a rollback to an image from its own epoch.
 */
public record Version(
    VersionVector epochs,
    int partition,
    @Nullable BranchTip tip,
    List<CoordinatorTermMark> termMarks,
    List<ObservedTip> inheritedTips) {

  /** A tip of {@code partition} that was written in {@code epoch} of its actor, or earlier. */
  @Encoded
  public record ObservedTip(int partition, BranchTip tip, long epoch) {
    /** Both tips must be in the history of one site. */
    public boolean isImpliedBy(ObservedTip other) {
      return partition == other.partition
          && tip.actor() == other.tip.actor()
          && tip.sequence() <= other.tip.sequence();
    }
  }

  public Version(
      VersionVector epochs,
      int partition,
      @Nullable BranchTip tip,
      List<CoordinatorTermMark> termMarks) {
    this(epochs, partition, tip, termMarks, List.of());
  }

  public Version(VersionVector epochs, int partition, @Nullable BranchTip tip) {
    this(epochs, partition, tip, List.of());
  }

  /** Returns {@link #tip}, and then {@link #inheritedTips}. */
  public Stream<ObservedTip> listTips() {
    return Stream.concat(
        Stream.ofNullable(tip).map(own -> new ObservedTip(partition, own, epochs.get(own.actor()))),
        inheritedTips.stream());
  }
}
