package io.curie.crdt;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The specification of a revert in docs/history.md, for slots that keep their types. It knows only
 * the writes, so its result depends neither on their order nor on earlier reverts.
 */
final class RevertModel {
  enum Kind {
    /** Adds a value, and removes the observed ones: a set, an add, or a counter's assignment. */
    REPLACE,
    REMOVE,
    INCREMENT
  }

  /**
   * A write, which is also the unit that it adds.
   *
   * @param received the indexes of the writes that its site had applied
   * @param observed those of them that its context covers
   */
  record Write(
      String slot, Kind kind, long value, boolean isJob, BitSet received, BitSet observed) {}

  private final List<Write> writes = new ArrayList<>();

  /** Returns the index of {@code write}. */
  int addWrite(Write write) {
    writes.add(write);
    return writes.size() - 1;
  }

  /** Returns the values of {@code slot} after the revert. */
  Set<Long> listValues(String slot) {
    List<Write> units = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      if (write.slot.equals(slot) && write.kind != Kind.REMOVE && remainsAfterRevert(index)) {
        units.add(write);
      }
    }
    long sum =
        units.stream().filter(unit -> unit.kind == Kind.INCREMENT).mapToLong(Write::value).sum();
    Set<Long> values =
        units.stream()
            .filter(unit -> unit.kind == Kind.REPLACE)
            .map(unit -> unit.value + sum)
            .collect(Collectors.toSet());
    return values.isEmpty() && !units.isEmpty() ? Set.of(sum) : values;
  }

  private boolean remainsAfterRevert(int unit) {
    List<Write> removers = writes.stream().filter(write -> removes(write, unit)).toList();
    return !writes.get(unit).isJob
        && removers.stream().allMatch(Write::isJob)
        && (removers.isEmpty() || !removers.stream().allMatch(this::isBlocked));
  }

  /** A write cannot remove what its site has already removed. */
  private boolean removes(Write write, int unit) {
    return mayRemove(write, unit)
        && write.received.stream().noneMatch(index -> mayRemove(writes.get(index), unit));
  }

  private boolean mayRemove(Write write, int unit) {
    return write.kind != Kind.INCREMENT
        && write.slot.equals(writes.get(unit).slot)
        && write.observed.get(unit);
  }

  private boolean isBlocked(Write write) {
    for (int index = 0; index < writes.size(); index++) {
      Write other = writes.get(index);
      if (!other.isJob
          && other.kind != Kind.INCREMENT
          && other.slot.equals(write.slot)
          && !write.received.get(index)) {
        return true;
      }
    }
    return false;
  }
}
