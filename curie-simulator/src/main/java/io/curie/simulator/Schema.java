package io.curie.simulator;

import com.google.common.collect.Lists;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The table of a random simulation, and the edits that its clients make. */
final class Schema {
  static final String TABLE = "cases";
  static final String INDEX = "by_status";

  /** Its terms are selective, so a large site routes its lookups. */
  static final String NOTE_INDEX = "by_note";

  /** A set with the id of each update. */
  static final FieldPath TRACE = FieldPath.parse("trace");

  /** A constant that each update sets, so that a regional token may write every record. */
  static final FieldEdit.SetValue REGION_EDIT =
      new FieldEdit.SetValue(FieldPath.parse("region"), Value.of("north"));

  /** The indexed register, with few distinct values. */
  static final FieldPath STATUS = FieldPath.parse("status");

  /** A register whose values are unique. */
  static final FieldPath NOTE = FieldPath.parse("note");

  /** A map that is only ever written whole. */
  static final FieldPath ADDRESS = FieldPath.parse("address");

  /** A map that is written by dotted name, and unset whole. */
  static final FieldPath LAB = FieldPath.parse("lab");

  static final FieldPath SYMPTOMS = FieldPath.parse("symptoms");

  /** A counter that only deletes reset. */
  static final FieldPath VISITS = FieldPath.parse("visits");

  /** A counter that updates also unset. */
  static final FieldPath CONTACTS = FieldPath.parse("contacts");

  /** A constant that makes a record large enough for the store to append deltas to its row. */
  private static final FieldPath PADDING = FieldPath.parse("padding");

  static final List<FieldPath> LAB_FIELDS =
      List.of(FieldPath.parse("lab.kind"), FieldPath.parse("lab.result"));
  static final List<FieldPath> FIELDS =
      List.of(
          TRACE,
          STATUS,
          NOTE,
          ADDRESS,
          LAB,
          SYMPTOMS,
          VISITS,
          CONTACTS,
          PADDING,
          REGION_EDIT.path());
  static final List<Value> STATUSES =
      List.of(Value.of("new"), Value.of("open"), Value.of("closed"));

  private Schema() {}

  /** Starts the nodes, and waits until every site has the table and its indexes. */
  static void createTable(
      SimulatedCluster cluster, boolean hasSafeWrites, Request.PutIndex... otherIndexes) {
    createTable(cluster, new Request.PutTable(TABLE, hasSafeWrites), otherIndexes);
  }

  static void createTable(
      SimulatedCluster cluster, Request.PutTable definition, Request.PutIndex... otherIndexes) {
    if (!cluster.startNodes()) {
      throw new Violation("liveness", "the nodes did not become ready");
    }
    for (Request request :
        Lists.asList(
            definition, new Request.PutIndex(TABLE, INDEX, List.of(STATUS)), otherIndexes)) {
      if (cluster.call(0, request) instanceof Response.Failure failure) {
        throw new Violation("availability", request + " failed with " + failure);
      }
    }
    cluster.getEvents().runFor(Duration.ofSeconds(2));
    new ConvergenceChecker(cluster).awaitConvergence(_ -> null);
  }

  /** Returns edits of distinct fields; {@code uniqueValue} differs between all calls. */
  static List<FieldEdit> drawEdits(RandomSource random, Value uniqueValue) {
    List<FieldEdit> edits = new ArrayList<>();
    for (FieldPath field : FIELDS) {
      if (field.equals(PADDING)) {
        if (random.nextBoolean(0.1)) {
          edits.add(new FieldEdit.SetValue(field, Value.of("p".repeat(800))));
        }
      } else if (!field.equals(TRACE)
          && !field.equals(REGION_EDIT.path())
          && random.nextBoolean(0.3)) {
        boolean isUnset = !field.equals(VISITS) && random.nextBoolean(0.2);
        edits.add(isUnset ? new FieldEdit.Unset(field) : drawEdit(field, random, uniqueValue));
      }
    }
    return edits;
  }

  private static FieldEdit drawEdit(FieldPath field, RandomSource random, Value uniqueValue) {
    if (field.equals(VISITS) || field.equals(CONTACTS)) {
      return new FieldEdit.Increment(field, random.nextLong(1, 1 << 20));
    }
    if (field.equals(SYMPTOMS)) {
      List<Value> element = List.of(Value.of(random.nextInt(4)));
      return random.nextBoolean(0.6)
          ? new FieldEdit.EditElements(field, element, List.of())
          : new FieldEdit.EditElements(field, List.of(), element);
    }
    if (field.equals(ADDRESS)) {
      return new FieldEdit.SetValue(
          field, Value.from(Map.of("street", uniqueValue, "postcode", uniqueValue)));
    }
    return new FieldEdit.SetValue(
        field.equals(LAB) ? random.chooseElement(LAB_FIELDS) : field,
        field.equals(STATUS) ? random.chooseElement(STATUSES) : uniqueValue);
  }
}
