package io.curie.crdt;

import io.curie.crdt.FragmentArray.Replacement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of deltas on a {@link FragmentList}, with a {@link SlotTable} for each fragment that
 * they touch. Its cost does not depend on the list's size. The first entries of the list's
 * fragments stay the bounds between the tables, also once they are removed.
 */
final class FragmentListEdit extends EntryEditor {
  /** A fragment with fewer entries is merged with its successor when it is rewritten. */
  private static final int MIN_ENTRY_COUNT = Fragment.MAX_ENTRY_COUNT / 4;

  private record OpenFragment(int index, Fragment source, SlotTable table) {}

  private final FragmentList list;
  private final EntryReader reader;
  private final SlotTablePool pool;

  /** In the order of the fragments. */
  private final List<OpenFragment> openFragments = new ArrayList<>();

  private VersionVector oldestSequences;
  private int entryCount;
  private boolean hasFullTable;

  FragmentListEdit(FragmentList list, EntryReader reader, SlotTablePool pool) {
    this.pool = pool;
    this.list = list;
    this.reader = reader;
    oldestSequences = list.oldestSequences();
    entryCount = list.getEntryCount();
  }

  @Override
  boolean clearPrefix(Delta delta, int prefixIndex) {
    int offset = delta.getPrefixOffset(prefixIndex);
    int length = delta.getPrefixLength(prefixIndex);
    int index = reader.findFragmentIndex(delta.getBytes(), offset, length);
    boolean isChanged = false;
    do {
      // Opening a table copies its fragment, which may be one value of a megabyte.
      if (findTable(index) != null
          || reader.getFragment(index).containsPrefix(delta.getBytes(), offset, length)) {
        SlotTable table = openTable(index);
        int oldSize = table.size();
        isChanged |= table.clearPrefix(delta, prefixIndex);
        entryCount += table.size() - oldSize;
      }
    } while (reader.fragmentStartsWith(++index, delta.getBytes(), offset, length));
    return isChanged;
  }

  @Override
  boolean mergeEntry(Delta delta, int ordinal) {
    int offset = delta.getKeyOffset(ordinal);
    int length = delta.getKeyLength(ordinal);
    int index = reader.findFragmentIndex(delta.getBytes(), offset, length);
    // A counter has one entry per key, whatever its dot.
    while (reader.fragmentStartsWith(index + 1, delta.getBytes(), offset, length)
        && (delta.getKind(ordinal) == EntryKey.COUNTER
            || reader.getFragment(index + 1).getStamp(0).dot().compareTo(delta.getDot()) < 0)) {
      index++;
    }
    SlotTable table = openTable(index);
    int oldSize = table.size();
    if (!table.mergeEntry(delta, ordinal)) {
      return false;
    }
    entryCount += table.size() - oldSize;
    oldestSequences = oldestSequences.withAtMost(delta.getDot().actor(), delta.getDot().sequence());
    hasFullTable |= table.size() > Fragment.MAX_ENTRY_COUNT || table.isExhausted();
    return true;
  }

  @Override
  boolean needsEncoding() {
    return hasFullTable || entryCount == 0;
  }

  @Override
  void releaseTables(SlotTablePool target) {
    for (OpenFragment open : openFragments) {
      target.releaseTable(open.table);
    }
  }

  /** Returns the list after all changes. */
  FragmentList finish() {
    List<Replacement> replacements = new ArrayList<>(openFragments.size());
    var changes = new ChangedEntries();
    for (OpenFragment open : openFragments) {
      if (open.table.isChanged()) {
        replacements.add(createReplacement(open.index, open.table));
        changes.addFragment(open);
      }
    }
    changes.addSuccessor();
    return list.replace(replacements, changes.before, changes.after, oldestSequences);
  }

  /** The removed and the added entries, each with the unchanged ones next to the changes. */
  private final class ChangedEntries {
    private static final int NO_POSITION = -1;

    final List<Entry> before = new ArrayList<>();
    final List<Entry> after = new ArrayList<>();

    /** The position in {@link #reader} that follows the last change. */
    private int endPosition = NO_POSITION;

    void addFragment(OpenFragment open) {
      Fragment source = open.source;
      reader.retainFragment(open.index, source);
      int sourceIndex = 0;
      for (int index = 0; index <= open.table.size(); index++) {
        if (index < open.table.size() && open.table.isAdded(index)) {
          startChange(reader.getPosition(open.index, sourceIndex));
          after.add(open.table.getEntry(index));
          continue;
        }
        int keptOffset =
            index < open.table.size() ? open.table.getKeyOffset(index) : Integer.MAX_VALUE;
        while (sourceIndex < source.size() && source.getKeyOffset(sourceIndex) < keptOffset) {
          startChange(reader.getPosition(open.index, sourceIndex));
          before.add(source.get(sourceIndex));
          endPosition = reader.getPosition(open.index, ++sourceIndex);
        }
        sourceIndex++;
      }
    }

    /** Adds the unchanged entry that follows the last change, if there is one. */
    void addSuccessor() {
      if (endPosition != NO_POSITION && endPosition < reader.getEndPosition()) {
        addUnchanged(endPosition);
      }
    }

    private void startChange(int position) {
      if (position != endPosition) {
        addSuccessor();
        int previous = position == 0 ? NO_POSITION : reader.getPreviousPosition(position);
        if (previous != endPosition) {
          addUnchanged(previous);
        }
        endPosition = position;
      }
    }

    private void addUnchanged(int position) {
      Entry entry = reader.getEntry(position);
      before.add(entry);
      after.add(entry);
    }
  }

  private SlotTable openTable(int fragmentIndex) {
    SlotTable table = findTable(fragmentIndex);
    if (table == null) {
      Fragment source = reader.getFragment(fragmentIndex);
      table = pool.openTable(source, /* tracksFlags= */ false);
      openFragments.add(
          countOpenBelow(fragmentIndex), new OpenFragment(fragmentIndex, source, table));
    }
    return table;
  }

  private @Nullable SlotTable findTable(int fragmentIndex) {
    int index = countOpenBelow(fragmentIndex);
    return index < openFragments.size() && openFragments.get(index).index == fragmentIndex
        ? openFragments.get(index).table
        : null;
  }

  private int countOpenBelow(int fragmentIndex) {
    int low = 0;
    int high = openFragments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (openFragments.get(middle).index < fragmentIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Replacement createReplacement(int index, SlotTable table) {
    VersionVector actors = reader.getActors();
    if (table.size() < MIN_ENTRY_COUNT && isUnchanged(index + 1)) {
      List<Entry> merged = table.listEntries();
      merged.addAll(reader.getFragment(index + 1));
      if (Fragments.fitsInFragment(merged)) {
        return new Replacement(index, index + 2, Fragments.encodeFragments(merged, actors));
      }
    }
    return new Replacement(
        index,
        index + 1,
        table.size() > 0 && table.fitsInFragment()
            ? List.of(table.encodeFragment(actors))
            : Fragments.encodeFragments(table.listEntries(), actors));
  }

  private boolean isUnchanged(int fragmentIndex) {
    SlotTable table = findTable(fragmentIndex);
    return fragmentIndex < reader.getFragmentCount() && (table == null || !table.isChanged());
  }
}
