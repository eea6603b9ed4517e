package io.curie.raft;

import io.curie.protocol.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The entries after a compacted prefix, in a ring buffer in memory. */
public final class RaftLog {
  private static final int INITIAL_CAPACITY = 16;

  /** The prefix's membership, then that of each membership entry. */
  private final List<Membership> memberships = new ArrayList<>();

  private Entry[] entries = new Entry[INITIAL_CAPACITY];

  /** For each index from the base on, the total size of the entries up to it. */
  private long[] endOffsets = new long[INITIAL_CAPACITY];

  private long baseIndex;
  private long baseTerm;
  private long lastIndex;
  private final List<byte[]> truncatedCommands = new ArrayList<>();

  RaftLog(LogPrefix prefix) {
    reset(prefix);
  }

  /** Returns the index of the last compacted entry. */
  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public Entry getEntry(long index) {
    checkIndex(index, baseIndex + 1);
    return entries[getSlot(index)];
  }

  /** Returns the size of the entries in ({@code afterIndex}, {@code toIndex}] that are retained. */
  public long getSizeBytes(long afterIndex, long toIndex) {
    return getEndOffset(toIndex) - getEndOffset(afterIndex);
  }

  /** Returns the lowest index after which at most {@code maxBytes} lead up to {@code toIndex}. */
  public long findSuffixStart(long toIndex, long maxBytes) {
    long low = baseIndex;
    long high = toIndex;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getSizeBytes(middle, toIndex) > maxBytes) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public Membership getLatestMembership() {
    return memberships.getLast();
  }

  /** Returns the membership in effect at {@code index}, which is not before the base. */
  public Membership getMembership(long index) {
    int position = memberships.size() - 1;
    while (memberships.get(position).index() > index) {
      position--;
    }
    return memberships.get(position);
  }

  public LogPrefix getPrefix(long index) {
    return new LogPrefix(index, getTerm(index), getMembership(index));
  }

  /** Discards the entries up to {@code index}, which must be applied. */
  public void compact(long index) {
    if (index <= baseIndex) {
      return;
    }
    baseTerm = getTerm(index);
    clearSlots(baseIndex + 1, index);
    baseIndex = index;
    memberships.subList(0, memberships.indexOf(getMembership(index))).clear();
    if (entries.length > INITIAL_CAPACITY && lastIndex - baseIndex < entries.length / 64) {
      resize(entries.length / 2);
    }
  }

  /**
   * Replaces the retained entries that have the index and term of one of {@code loaded}, for a host
   * that has replayed them without their data.
   *
   * @return the index of the last such entry, or 0
   */
  public long replaceEntries(long firstIndex, List<Entry> loaded) {
    long replacedIndex = 0;
    long index = firstIndex;
    for (Entry entry : loaded) {
      if (index > baseIndex && matches(index, entry.term())) {
        entries[getSlot(index)] = entry;
        endOffsets[getSlot(index)] = getEndOffset(index - 1) + entry.getSizeBytes();
        replacedIndex = index;
      }
      index++;
    }
    return replacedIndex;
  }

  public long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  long getLastTerm() {
    return getTerm(lastIndex);
  }

  /** Returns whether the log agrees with a leader's log that has {@code term} at {@code index}. */
  boolean matches(long index, long term) {
    // Compacted entries are committed, so every later leader has them.
    return index < baseIndex || (index <= lastIndex && getTerm(index) == term);
  }

  /** Returns whether the base or a retained entry has {@code index} and {@code term}. */
  boolean contains(long index, long term) {
    return index >= baseIndex && matches(index, term);
  }

  /** Returns whether this log is more up to date than one that ends with that entry. */
  boolean endsAfter(long index, long term) {
    return getLastTerm() == term ? lastIndex > index : getLastTerm() > term;
  }

  /** Returns a copy of the entries in ({@code afterIndex}, {@code toIndex}]. */
  List<Entry> getEntries(long afterIndex, long toIndex) {
    var copy = new Entry[(int) (toIndex - afterIndex)];
    for (int offset = 0; offset < copy.length; offset++) {
      copy[offset] = getEntry(afterIndex + 1 + offset);
    }
    return Arrays.asList(copy);
  }

  void append(Entry entry) {
    if (lastIndex - baseIndex + 1 == entries.length) {
      resize(entries.length * 2);
    }
    long endOffset = getEndOffset(lastIndex) + entry.getSizeBytes();
    lastIndex++;
    entries[getSlot(lastIndex)] = entry;
    endOffsets[getSlot(lastIndex)] = endOffset;
    if (entry.type() == Entry.Type.MEMBERSHIP) {
      memberships.add(MembershipCodec.decode(new ByteReader(entry.data())));
    }
  }

  /** Returns, and forgets, the commands that were truncated, and so may never be applied. */
  public List<byte[]> pollTruncatedCommands() {
    List<byte[]> commands = List.copyOf(truncatedCommands);
    truncatedCommands.clear();
    return commands;
  }

  /** Discards the entries after {@code index}. */
  void truncate(long index) {
    checkIndex(index, baseIndex);
    for (long next = index + 1; next <= lastIndex; next++) {
      if (getEntry(next).type() == Entry.Type.COMMAND) {
        truncatedCommands.add(getEntry(next).data());
      }
    }
    clearSlots(index + 1, lastIndex);
    lastIndex = index;
    memberships.removeIf(membership -> membership.index() > index);
  }

  /** Replaces the log up to the end of {@code prefix}, keeping later entries that follow it. */
  void restore(LogPrefix prefix) {
    if (matches(prefix.index(), prefix.term())) {
      compact(prefix.index());
      // The log of an empty replica matches a snapshot at index 0, but has no membership.
      memberships.set(0, prefix.membership());
    } else {
      reset(prefix);
    }
  }

  private void reset(LogPrefix prefix) {
    clearSlots(baseIndex + 1, lastIndex);
    baseIndex = prefix.index();
    baseTerm = prefix.term();
    lastIndex = baseIndex;
    memberships.clear();
    memberships.add(prefix.membership());
  }

  private long getEndOffset(long index) {
    return endOffsets[getSlot(Math.clamp(index, baseIndex, lastIndex))];
  }

  private int getSlot(long index) {
    return (int) index & (entries.length - 1);
  }

  private void clearSlots(long firstIndex, long toIndex) {
    for (long index = firstIndex; index <= toIndex; index++) {
      entries[getSlot(index)] = null;
    }
  }

  private void resize(int capacity) {
    var newEntries = new Entry[capacity];
    var newEndOffsets = new long[capacity];
    for (long index = baseIndex; index <= lastIndex; index++) {
      newEntries[(int) index & (capacity - 1)] = entries[getSlot(index)];
      newEndOffsets[(int) index & (capacity - 1)] = endOffsets[getSlot(index)];
    }
    entries = newEntries;
    endOffsets = newEndOffsets;
  }

  private void checkIndex(long index, long firstIndex) {
    if (index < firstIndex || index > lastIndex) {
      throw new IllegalStateException(
          "log index=%d is outside [%d, %d]".formatted(index, firstIndex, lastIndex));
    }
  }
}
