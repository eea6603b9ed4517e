package io.curie.crdt;

import io.curie.protocol.ByteWriter;
import java.util.Arrays;

/** The stamps of a {@link SlotTable}, including those of entries that it has lost. */
final class StampTable {
  /** The number of stamp indexes that {@link Fragment#packId} can hold. */
  private static final int CAPACITY = 2 * Fragment.MAX_ENTRY_COUNT;

  private static final int ACTOR = 0;
  private static final int SEQUENCE = 1;
  private static final int TIMESTAMP = 2;
  private static final int COLUMN_COUNT = 3;
  private static final byte NO_NUMBER = -1;

  private long[] cells = new long[4 * COLUMN_COUNT];

  /** For each stamp, its index in the fragment that is being written. */
  private final byte[] numbers = new byte[CAPACITY];

  /** The inverse of {@link #numbers}. */
  private final byte[] numberedStamps = new byte[Fragment.MAX_ENTRY_COUNT];

  private int size;
  private int numberedCount;

  void loadFragment(Fragment source) {
    size = 0;
    for (int index = 0; index < source.getStampCount(); index++) {
      add(source.getActor(index), source.getSequence(index), source.getTimestamp(index));
    }
  }

  boolean isFull() {
    return size == CAPACITY;
  }

  int getActor(int index) {
    return (int) cells[index * COLUMN_COUNT + ACTOR];
  }

  long getSequence(int index) {
    return cells[index * COLUMN_COUNT + SEQUENCE];
  }

  Stamp getStamp(int index) {
    return new Stamp(
        new Dot(getActor(index), getSequence(index)), cells[index * COLUMN_COUNT + TIMESTAMP]);
  }

  /** Compares the dot at {@code index} with {@code dot}, as {@link Dot#compareTo} does. */
  int compareDot(int index, Dot dot) {
    return getActor(index) != dot.actor()
        ? Integer.compare(getActor(index), dot.actor())
        : Long.compare(getSequence(index), dot.sequence());
  }

  /** Returns the index of the stamp of the delta that is being applied. */
  int addUnlessLast(Stamp stamp) {
    return size > 0 && compareDot(size - 1, stamp.dot()) == 0
        ? size - 1
        : add(stamp.dot().actor(), stamp.dot().sequence(), stamp.timestampMillis());
  }

  int findOrAdd(Stamp stamp) {
    for (int index = size - 1; index >= 0; index--) {
      if (compareDot(index, stamp.dot()) == 0) {
        return index;
      }
    }
    return addUnlessLast(stamp);
  }

  void startNumbering() {
    Arrays.fill(numbers, 0, size, NO_NUMBER);
    numberedCount = 0;
  }

  /** Numbers the stamps in the order of their first use, so equal entries get equal bytes. */
  int assignNumber(int index) {
    if (numbers[index] == NO_NUMBER) {
      numberedStamps[numberedCount] = (byte) index;
      numbers[index] = (byte) numberedCount++;
    }
    return numbers[index];
  }

  /** Ends the fragment that starts at {@code headerOffset} of {@code writer}. */
  void writeNumberedStamps(VersionVector actors, ByteWriter writer, int headerOffset) {
    int actorBits = Fragment.getActorBits(actors);
    long sequenceBits = 0;
    for (int number = 0; number < numberedCount; number++) {
      sequenceBits |= getSequence(numberedStamps[number]);
    }
    int dotWidth = Long.BYTES - Long.numberOfLeadingZeros(sequenceBits << actorBits) / Byte.SIZE;
    for (int number = 0; number < numberedCount; number++) {
      int index = numberedStamps[number];
      int actorIndex = actors.indexOf(getActor(index));
      if (actorIndex < 0) {
        throw new IllegalArgumentException(
            "actors=%s lacks the actor=%x of a stamp".formatted(actors, getActor(index)));
      }
      writer.writeFixed(getSequence(index) << actorBits | actorIndex, dotWidth);
      writer.writeFixed(cells[index * COLUMN_COUNT + TIMESTAMP], Fragment.TIMESTAMP_BYTES);
    }
    writer.array()[headerOffset + 1] = (byte) numberedCount;
    writer.array()[headerOffset + 2] = (byte) dotWidth;
  }

  private int add(int actor, long sequence, long timestampMillis) {
    if (size * COLUMN_COUNT == cells.length) {
      cells = Arrays.copyOf(cells, 2 * cells.length);
    }
    cells[size * COLUMN_COUNT + ACTOR] = actor;
    cells[size * COLUMN_COUNT + SEQUENCE] = sequence;
    cells[size * COLUMN_COUNT + TIMESTAMP] = timestampMillis;
    return size++;
  }
}
