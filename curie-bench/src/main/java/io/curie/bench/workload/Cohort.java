package io.curie.bench.workload;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Cases with a postcode of their own that only the split changes, so that the open ones are known
 * at every instant of a heal. Their keys are spread among those of the other cases. Only the first
 * process writes them. Each heal of a table has the next cohort, numbered from 0.
 */
final class Cohort {
  static final int CASE_COUNT = 800;

  private static final Value CLOSED = Value.of("closed");
  private static final String KEY_INFIX = "-cohort-";
  private static final int NO_SIDE = -1;

  /**
   * What the split does to a case.
   *
   * @param togglingSide the side that opens or closes it
   * @param hasNotes whether both sides edit an unindexed field
   */
  private record Role(boolean startsOpen, int togglingSide, boolean hasNotes) {}

  /** Each side opens more cases than it closes, so that the count changes too. */
  private static final List<Role> ROLES =
      List.of(
          new Role(false, 0, false),
          new Role(false, 1, false),
          new Role(false, 0, true),
          new Role(false, 1, true),
          new Role(true, 0, false),
          new Role(true, 1, false),
          new Role(true, NO_SIDE, true),
          new Role(true, NO_SIDE, false));

  /** The open cases that an answer must include, and those that it may. */
  record Expectation(Set<String> requiredKeys, Set<String> allowedKeys) {
    /** Returns the number of missing and of unexpected keys. */
    long countWrongKeys(List<String> keys) {
      Set<String> missingKeys = new HashSet<>(requiredKeys);
      keys.forEach(missingKeys::remove);
      return missingKeys.size() + keys.stream().filter(key -> !allowedKeys.contains(key)).count();
    }

    long getCountError(long count) {
      return Math.abs(count - Math.clamp(count, requiredKeys.size(), allowedKeys.size()));
    }
  }

  private final String table;
  private final int recordCount;
  private final int number;
  private final Value postcode;

  Cohort(String table, int recordCount, int number) {
    this.number = number;
    postcode = Value.of("%05d".formatted(number));
    this.table = table;
    this.recordCount = recordCount;
  }

  static boolean isMember(String key) {
    return key.contains(KEY_INFIX);
  }

  static boolean isMember(String key, int cohortNumber) {
    return key.contains(getKeyInfix(cohortNumber));
  }

  static String getFirstKey(int cohortNumber) {
    return Registry.getKey(0) + getKeyInfix(cohortNumber) + 0;
  }

  private static String getKeyInfix(int cohortNumber) {
    return KEY_INFIX + cohortNumber + "-";
  }

  Request.UpdateRecord createCase(int index) {
    return createUpdate(
        index,
        new FieldEdit.SetValue(Registry.POSTCODE, postcode),
        editStatus(getRole(index).startsOpen()));
  }

  /**
   * Returns the writes that {@code side} makes during the split, to be sent one after the other. A
   * stream may deliver them in several epochs, so the first and the last each open one marker.
   */
  List<Request.Bulk> createChanges(int side) {
    int lastIndex = ROLES.size() + side;
    return List.of(
        createBulk(side, index -> index == side),
        createBulk(side, index -> index != side && index != lastIndex),
        createBulk(side, index -> index == lastIndex));
  }

  private Request.Bulk createBulk(int side, IntPredicate isIncluded) {
    var note = new FieldEdit.SetValue(FieldPath.of("note" + side), Value.of("contact traced"));
    List<Request.RecordWrite> writes = new ArrayList<>();
    for (int index : IntStream.range(0, CASE_COUNT).filter(isIncluded).toArray()) {
      Role role = getRole(index);
      if (role.togglingSide() == side) {
        writes.add(createUpdate(index, editStatus(!role.startsOpen())));
      }
      if (role.hasNotes()) {
        writes.add(createUpdate(index, note));
      }
    }
    return new Request.Bulk(table, writes, null);
  }

  /** Returns a read of a case that is open once a site of {@code side} has merged any change. */
  Request.Get createMarkerRead(int side) {
    return new Request.Get(table, getKey(1 - side), null);
  }

  /** Like {@link #createMarkerRead}, but the case is open once it has merged all changes. */
  Request.Get createLastMarkerRead(int side) {
    return new Request.Get(table, getKey(ROLES.size() + 1 - side), null);
  }

  Request.Query createQuery() {
    return new Request.Query(
        table, Registry.POSTCODE_INDEX, matchOpenCases(), Order.ANY, CASE_COUNT, null, null);
  }

  Request.Count createCount() {
    return new Request.Count(table, Registry.POSTCODE_INDEX, matchOpenCases(), null);
  }

  /** Returns what a site of {@code side} can answer, in either of the states that are possible. */
  Expectation getExpectation(int side, boolean mayBeSplit, boolean mayBeMerged) {
    Set<String> requiredKeys = listOpenKeys(side, !mayBeSplit);
    Set<String> allowedKeys = new HashSet<>(requiredKeys);
    Set<String> laterKeys = listOpenKeys(side, mayBeMerged);
    requiredKeys.retainAll(laterKeys);
    allowedKeys.addAll(laterKeys);
    return new Expectation(requiredKeys, allowedKeys);
  }

  private Set<String> listOpenKeys(int side, boolean isMerged) {
    return IntStream.range(0, CASE_COUNT)
        .filter(
            index -> {
              Role role = getRole(index);
              return role.startsOpen()
                  != (isMerged ? role.togglingSide() != NO_SIDE : role.togglingSide() == side);
            })
        .mapToObj(this::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private String getKey(int index) {
    return Registry.getKey((int) ((long) index * recordCount / CASE_COUNT))
        + getKeyInfix(number)
        + index;
  }

  private Request.UpdateRecord createUpdate(int index, FieldEdit... edits) {
    return new Request.UpdateRecord(
        table, getKey(index), new Update(List.of(edits), false, null, Requirement.NONE), null);
  }

  private static Role getRole(int index) {
    return ROLES.get(index % ROLES.size());
  }

  private static FieldEdit editStatus(boolean isOpen) {
    return new FieldEdit.SetValue(Registry.STATUS, isOpen ? Registry.OPEN : CLOSED);
  }

  private Where matchOpenCases() {
    return Registry.matchOpenCases(postcode);
  }
}
