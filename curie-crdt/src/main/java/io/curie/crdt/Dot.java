package io.curie.crdt;

import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.MalformedDataException;

/**
 * Identifies one delta within a partition.
 *
 * @param actor the {@link Actor} that created the delta
 * @param sequence counts the actor's deltas in the partition, from 1
 */
@Encoded
public record Dot(@Fixed int actor, long sequence) implements Comparable<Dot> {
  public Dot {
    if (actor < 0 || sequence <= 0) {
      throw new MalformedDataException("actor=" + actor + " sequence=" + sequence + " is no dot");
    }
  }

  public boolean isCoveredBy(VersionVector sequences) {
    return sequence <= sequences.get(actor);
  }

  @Override
  public int compareTo(Dot other) {
    return actor != other.actor
        ? Integer.compare(actor, other.actor)
        : Long.compare(sequence, other.sequence);
  }
}
