package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Signed;
import java.util.List;
import java.util.stream.Stream;

/**
 * The incarnations, of any site, that an operator has ended. The sets only grow, and sites adopt
 * each other's.
 *
 * @param fenced the actors that are no longer listened to, so that their last epoch is the highest
 *     that some site had admitted when it learned this; ascending
 * @param retired those of {@code fenced} that await no salvage, so that their metadata may be
 *     pruned; ascending
 */
@Encoded
public record EndedActors(List<@Signed Integer> fenced, List<@Signed Integer> retired) {
  public static final EndedActors EMPTY = new EndedActors(List.of(), List.of());

  public EndedActors merge(EndedActors other) {
    return new EndedActors(getUnion(fenced, other.fenced), getUnion(retired, other.retired));
  }

  public boolean isFenced(int actor) {
    return fenced.contains(actor);
  }

  /** Returns whether {@code vector} has more of some fenced actor than {@code other}. */
  public boolean isFencedAhead(VersionVector vector, VersionVector other) {
    return fenced.stream().anyMatch(actor -> vector.get(actor) > other.get(actor));
  }

  private static List<Integer> getUnion(List<Integer> left, List<Integer> right) {
    return Stream.concat(left.stream(), right.stream()).distinct().sorted().toList();
  }
}
