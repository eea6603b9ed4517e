package io.curie.shard.replica;

import io.curie.control.api.TermMark;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a request saw in {@code partition}.
 *
 * @param tip the last delta that the issuing site had written in {@code partition}, or null if
 *     there is none or release 0.1.0 issued the version. A rolled-back site reuses {@code epochs},
 *     but not the tip's branch.
 * @param termMarks the branches of {@code epochs}, which stand for the other partitions and sites;
 *     empty without a tip
 */
public record Version(
    VersionVector epochs, int partition, @Nullable BranchTip tip, List<TermMark> termMarks) {
  public Version(VersionVector epochs, int partition, @Nullable BranchTip tip) {
    this(epochs, partition, tip, List.of());
  }
}
