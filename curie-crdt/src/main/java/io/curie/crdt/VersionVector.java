package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.StringJoiner;

/**
 * Immutable map from {@link Actor} id to a positive counter; an absent actor has counter 0. The
 * counters are epochs in a site's vector, and delta sequence numbers in a partition's vector.
 */
public final class VersionVector {
  public static final VersionVector EMPTY = new VersionVector(new int[0], new long[0]);

  private final int[] actors;
  private final long[] counters;

  private VersionVector(int[] actors, long[] counters) {
    this.actors = actors;
    this.counters = counters;
  }

  public int size() {
    return actors.length;
  }

  /** Returns the actor at {@code index}, in ascending order. */
  public int getActor(int index) {
    return actors[index];
  }

  public long getCounter(int index) {
    return counters[index];
  }

  public long get(int actor) {
    int index = indexOf(actor);
    return index < 0 ? 0 : counters[index];
  }

  /** Returns a vector in which {@code actor} has {@code counter}. */
  public VersionVector with(int actor, long counter) {
    int index = indexOf(actor);
    if (counter == (index < 0 ? 0 : counters[index])) {
      return this;
    }
    if (index >= 0 && counter != 0) {
      long[] newCounters = counters.clone();
      newCounters[index] = counter;
      return new VersionVector(actors, newCounters);
    }
    int prefixLength = index < 0 ? -index - 1 : index;
    int suffixLength = size() - prefixLength - (index < 0 ? 0 : 1);
    int newSize = size() + (index < 0 ? 1 : -1);
    int[] newActors = Arrays.copyOf(actors, newSize);
    long[] newCounters = Arrays.copyOf(counters, newSize);
    int suffixStart = size() - suffixLength;
    System.arraycopy(actors, suffixStart, newActors, newSize - suffixLength, suffixLength);
    System.arraycopy(counters, suffixStart, newCounters, newSize - suffixLength, suffixLength);
    if (index < 0) {
      newActors[prefixLength] = actor;
      newCounters[prefixLength] = counter;
    }
    return new VersionVector(newActors, newCounters);
  }

  /** Returns the index of {@code actor}, which is negative if it is absent. */
  int indexOf(int actor) {
    // A vector has about one actor per site. Any search would mispredict a branch, unlike this
    // count.
    int index = 0;
    for (int other : actors) {
      index += (int) (((long) other - actor) >>> (Long.SIZE - 1));
    }
    return index < actors.length && actors[index] == actor ? index : ~index;
  }

  /** Returns the lowest vector that covers this one and {@code dot}. */
  VersionVector including(Dot dot) {
    return dot.isCoveredBy(this) ? this : with(dot.actor(), dot.sequence());
  }

  /** Returns a vector in which {@code actor} is present, with at most {@code counter}. */
  VersionVector withAtMost(int actor, long counter) {
    long current = get(actor);
    return current != 0 && current <= counter ? this : with(actor, counter);
  }

  /**
   * Returns this vector's actors with {@code newCounters}, which it takes over; 0 omits an actor.
   */
  VersionVector withCounters(long[] newCounters) {
    var newActors = new int[size()];
    int count = 0;
    for (int index = 0; index < size(); index++) {
      if (newCounters[index] != 0) {
        newActors[count] = actors[index];
        newCounters[count++] = newCounters[index];
      }
    }
    return count == size()
        ? new VersionVector(actors, newCounters)
        : new VersionVector(Arrays.copyOf(newActors, count), Arrays.copyOf(newCounters, count));
  }

  /** Returns the pointwise maximum. */
  public VersionVector max(VersionVector other) {
    VersionVector result = this;
    for (int index = 0; index < other.size(); index++) {
      if (other.counters[index] > get(other.actors[index])) {
        result = result.with(other.actors[index], other.counters[index]);
      }
    }
    return result;
  }

  /** Returns the pointwise minimum. */
  public VersionVector min(VersionVector other) {
    VersionVector result = this;
    for (int index = 0; index < size(); index++) {
      result = result.with(actors[index], Math.min(counters[index], other.get(actors[index])));
    }
    return result;
  }

  /** Returns whether no counter of {@code other} exceeds this vector's. */
  public boolean covers(VersionVector other) {
    for (int index = 0; index < other.size(); index++) {
      if (other.counters[index] > get(other.actors[index])) {
        return false;
      }
    }
    return true;
  }

  /** Returns the sum of the counters, which grows along every causal chain of closed vectors. */
  public long getSum() {
    long sum = 0;
    for (long counter : counters) {
      sum += counter;
    }
    return sum;
  }

  /** Returns an upper bound of what {@link #encode} writes. */
  int getMaxSizeBytes() {
    return 5 + (Integer.BYTES + 10) * size();
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(size());
    for (int index = 0; index < size(); index++) {
      writer.writeInt(actors[index]).writeVarLong(counters[index]);
    }
  }

  public static VersionVector decode(ByteReader reader) {
    int[] actors = new int[reader.readCount()];
    long[] counters = new long[actors.length];
    for (int index = 0; index < actors.length; index++) {
      actors[index] = reader.readInt();
      counters[index] = reader.readVarLong();
      if (actors[index] <= (index == 0 ? -1 : actors[index - 1]) || counters[index] <= 0) {
        throw new MalformedDataException("version vector component " + index + " is invalid");
      }
    }
    return new VersionVector(actors, counters);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VersionVector vector
        && Arrays.equals(actors, vector.actors)
        && Arrays.equals(counters, vector.counters);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(actors) + Arrays.hashCode(counters);
  }

  @Override
  public String toString() {
    var text = new StringJoiner(", ", "{", "}");
    for (int index = 0; index < size(); index++) {
      text.add("%d/%x=%d".formatted(Actor.getSite(actors[index]), actors[index], counters[index]));
    }
    return text.toString();
  }
}
