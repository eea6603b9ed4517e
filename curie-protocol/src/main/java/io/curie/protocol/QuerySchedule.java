package io.curie.protocol;

import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import java.util.List;

/**
 * The turns in which the shards of a large site collect its queries; see {@link QueryRotation}.
 *
 * @param turnMicros the length of a turn, or 0 if queries are too few to be collected
 * @param siteMicros the time of the turns' clock when this schedule was sent
 * @param partitions the leader of element {@code n % size} collects the queries of turn {@code n}
 */
@Encoded
@Tag(160)
public record QuerySchedule(int turnMicros, @Fixed long siteMicros, List<Integer> partitions)
    implements Response {
  public static final QuerySchedule NO_TURNS = new QuerySchedule(0, 0, List.of());

  public boolean hasTurns() {
    return turnMicros > 0 && !partitions.isEmpty();
  }

  /** Returns the number of the turn at {@code timeMicros} of its clock, if it {@link #hasTurns}. */
  public long getTurn(long timeMicros) {
    return Math.floorDiv(timeMicros, turnMicros);
  }

  /** Returns the partition whose leader collects the queries of {@code turn}. */
  public int getPartition(long turn) {
    return partitions.get(Math.floorMod(turn, partitions.size()));
  }
}
