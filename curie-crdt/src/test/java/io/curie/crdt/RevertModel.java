package io.curie.crdt;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The specification of a revert in docs/history.md, for slots that keep their types. It knows only
 * the writes, so its result depends neither on their order nor on earlier reverts.
 */
final class RevertModel {
  enum Kind {
    /** Adds a value, and removes the observed ones: a set, an add, or a counter's assignment. */
    REPLACE,
    REMOVE,
    INCREMENT,
    /** An increment that also confirms the units whose bits the number of its read had. */
    FORM;

    boolean isIncrement() {
      return this == INCREMENT || this == FORM;
    }
  }

  /**
   * A write, which is also the unit that it adds.
   *
   * @param value a power of 2 that no other write of a counter has
   * @param received the indexes of the writes that its site had applied
   * @param observed those of them that its context covers
   */
  record Write(
      String slot,
      Kind kind,
      long value,
      long readNumber,
      @Nullable String job,
      BitSet received,
      BitSet observed) {
    boolean isJob() {
      return job != null;
    }
  }

  private final List<Write> writes = new ArrayList<>();

  /** Returns the index of {@code write}. */
  int addWrite(Write write) {
    writes.add(write);
    return writes.size() - 1;
  }

  /** Returns whether reverts may leave the counter for a person, as no order of them is exact. */
  boolean mixesJobsWithAForm() {
    List<Write> jobWrites = writes.stream().filter(Write::isJob).toList();
    return jobWrites.stream().map(Write::job).distinct().count() > 1
        && jobWrites.stream().anyMatch(write -> write.kind == Kind.FORM)
        && jobWrites.stream().anyMatch(write -> !write.kind.isIncrement());
  }

  /** Returns the sum of the increments of {@code job}, or of the users if that is null. */
  long sumIncrements(@Nullable String job) {
    return writes.stream()
        .filter(write -> write.kind.isIncrement() && Objects.equals(write.job, job))
        .mapToLong(Write::value)
        .sum();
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
    long sum = units.stream().filter(unit -> unit.kind.isIncrement()).mapToLong(Write::value).sum();
    Set<Long> values =
        units.stream()
            .filter(unit -> unit.kind == Kind.REPLACE)
            .map(unit -> unit.value + sum)
            .collect(Collectors.toSet());
    if (!values.isEmpty() || units.isEmpty()) {
      return values;
    }
    long jobBits =
        writes.stream()
            .filter(Write::isJob)
            .mapToLong(Write::value)
            .reduce(0, (left, right) -> left | right);
    Set<Long> confirmed =
        units.stream()
            .filter(unit -> unit.kind == Kind.FORM && !isReplacedForm(unit))
            .map(form -> sum | (form.readNumber & ~jobBits))
            .collect(Collectors.toSet());
    return confirmed.isEmpty() ? Set.of(sum) : confirmed;
  }

  private boolean isReplacedForm(Write form) {
    return writes.stream()
        .anyMatch(
            later ->
                later.kind == Kind.FORM
                    && !later.isJob()
                    && (later.readNumber & form.value) != 0
                    && (hasReadJobAssignment(form) || !hasReadJobAssignment(later)));
  }

  private boolean hasReadJobAssignment(Write form) {
    return writes.stream()
        .anyMatch(
            write ->
                write.isJob()
                    && write.kind == Kind.REPLACE
                    && (form.readNumber & write.value) != 0);
  }

  private boolean remainsAfterRevert(int unit) {
    List<Write> removers = writes.stream().filter(write -> removes(write, unit)).toList();
    Write write = writes.get(unit);
    // Another job's reset keeps a job's assignment from being undone, and its revert restores that.
    boolean isKept =
        write.kind == Kind.REPLACE
            && !removers.isEmpty()
            && removers.stream().noneMatch(each -> Objects.equals(each.job, write.job));
    return (!write.isJob() || isKept)
        && removers.stream().allMatch(Write::isJob)
        && (removers.isEmpty() || !removers.stream().allMatch(this::isBlocked));
  }

  /** A write cannot remove what its site has already removed. */
  private boolean removes(Write write, int unit) {
    return mayRemove(write, unit)
        && write.received.stream().noneMatch(index -> mayRemove(writes.get(index), unit));
  }

  private boolean mayRemove(Write write, int unit) {
    return !write.kind.isIncrement()
        && write.slot.equals(writes.get(unit).slot)
        && write.observed.get(unit);
  }

  private boolean isBlocked(Write write) {
    for (int index = 0; index < writes.size(); index++) {
      Write other = writes.get(index);
      if (!Objects.equals(other.job, write.job)
          && !other.kind.isIncrement()
          && other.slot.equals(write.slot)
          && !write.received.get(index)) {
        return true;
      }
    }
    return false;
  }
}
