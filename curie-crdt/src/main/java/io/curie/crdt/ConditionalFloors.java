package io.curie.crdt;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Applies the conditional floors of counters.
 *
 * <p>A copy of the number that a counter already has must write no value, which would survive a
 * concurrent removal. Yet the increments that it observed must not add to another site's assignment
 * of that number. So it stores floors for them, which only assignments of that number include.
 * Their entry is an orphan floor, so it makes neither its field nor its record present.
 *
 * <p>One that a rejoin has added applies to certain assignments or bases instead, whatever their
 * numbers. It names each of these <em>targets</em> by a floor of the target's own run.
 */
final class ConditionalFloors {
  private ConditionalFloors() {}

  /**
   * Makes the assignments of its number include the floors of {@code conditionalFloor}. The mutable
   * list {@code preceding} has the entries before it, without orphan floors.
   */
  static void applyToAssignments(Entry conditionalFloor, List<Entry> preceding) {
    for (int index = preceding.size() - 1; index >= 0; index--) {
      Entry entry = preceding.get(index);
      if (!Counters.isAssignment(entry)
          || !entry.hasCommonPrefix(conditionalFloor, conditionalFloor.pathLength() + 1)) {
        return;
      }
      if (appliesTo(conditionalFloor, entry)) {
        preceding.set(
            index, includeFloors(entry, listEffectiveFloors(conditionalFloor, preceding)));
      }
    }
  }

  /**
   * Returns a conditional floor that adds {@code floors} to {@code target}, which is an assignment,
   * a base or another conditional floor.
   */
  static Entry createForEntry(Entry target, List<Entry> floors, Stamp stamp) {
    Set<Entry> included = new TreeSet<>(Entry::compareKey);
    included.addAll(floors);
    included.addAll(target.isFloor() ? listTargets(target) : List.of(Counters.createFloor(target)));
    return Counters.createConditionalFloor(
        target.copyPrefix(target.pathLength()),
        Counters.getAmount(target),
        List.copyOf(included),
        stamp);
  }

  static boolean hasTargets(Entry conditionalFloor) {
    return !listTargets(conditionalFloor).isEmpty();
  }

  private static List<Entry> listTargets(Entry conditionalFloor) {
    return Entries.filter(Counters.listIncludedFloors(conditionalFloor), Counters::isAssignment);
  }

  private static boolean appliesTo(Entry conditionalFloor, Entry assignment) {
    List<Entry> targets = listTargets(conditionalFloor);
    return targets.isEmpty()
        ? !Counters.isBase(assignment)
            && Counters.getAmount(assignment).equals(Counters.getAmount(conditionalFloor))
        : targets.stream().anyMatch(target -> Counters.isSameRun(assignment, target));
  }

  /**
   * Returns whether {@code entry} is a conditional floor of an increment among the sorted {@code
   * entries}. Any other one has no effect, so a site can prune it without the others.
   */
  static boolean isEffective(Entry entry, List<Entry> entries) {
    return Counters.isConditionalFloor(entry) && !listEffectiveFloors(entry, entries).isEmpty();
  }

  private static List<Entry> listEffectiveFloors(Entry conditionalFloor, List<Entry> entries) {
    return Entries.filter(
        Counters.listIncludedFloors(conditionalFloor),
        floor ->
            !Counters.isAssignment(floor) && !Counters.listRemainingRun(floor, entries).isEmpty());
  }

  private static Entry includeFloors(Entry assignment, List<Entry> floors) {
    if (floors.isEmpty()) {
      return assignment;
    }
    Map<Entry, Entry> floorsByRun = new TreeMap<>(Entry::compareKey);
    Counters.listIncludedFloors(assignment).forEach(floor -> floorsByRun.put(floor, floor));
    floors.forEach(floor -> floorsByRun.merge(floor, floor, Counters::selectHigherFloor));
    return Counters.replaceIncludedFloors(
        assignment, new ArrayList<>(floorsByRun.values()), assignment.stamp());
  }
}
