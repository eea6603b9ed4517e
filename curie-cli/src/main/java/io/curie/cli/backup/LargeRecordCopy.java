package io.curie.cli.backup;

import com.google.common.collect.Lists;
import io.curie.cli.transfer.ContentWriter;
import io.curie.cli.transfer.ContentWriter.Outcome;
import io.curie.cli.transfer.ContentWriter.Status;
import io.curie.client.CurieClient;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.WriteReplay;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Copies a record in several updates, because a merge can make one larger than any request. */
record LargeRecordCopy(CurieClient client, String table) {
  /** A record of this size, once for each value of its conflicts, is within an import's limits. */
  private static final int MAX_IMPORTED_BYTES = 512 << 10;

  static boolean isNeeded(CrdtRecord record, RecordContent content) {
    return (long) record.getSizeBytes() * content.estimateStepCount() > MAX_IMPORTED_BYTES;
  }

  /**
   * Copies {@code source} by a {@link WriteReplay}, in place of an incomplete {@code stored} copy.
   */
  Outcome copyRecord(String key, CrdtRecord source, @Nullable RecordData stored)
      throws IOException {
    if (stored != null) {
      if (stored.decodeContent().equals(RecordContent.fromBody(source.render(null, List.of())))) {
        return new Outcome(Status.UNCHANGED, "");
      }
      if (client.execute(new Request.DeleteRecord(table, key, stored.context(), null))
          instanceof Response.Failure failure) {
        return ContentWriter.toRejection(failure);
      }
    }
    Deque<List<FieldEdit>> steps = new ArrayDeque<>(WriteReplay.listSteps(source));
    while (!steps.isEmpty()) {
      List<FieldEdit> edits = steps.removeFirst();
      if (sendEdits(key, edits) instanceof Response.Failure failure) {
        List<List<FieldEdit>> halves =
            failure.code() == ErrorCode.TOO_LARGE ? splitEdits(edits) : List.of();
        if (halves.isEmpty()) {
          return ContentWriter.toRejection(failure);
        }
        halves.reversed().forEach(steps::addFirst);
      }
    }
    return new Outcome(Status.CREATED, "");
  }

  /** Returns whether {@code stored} has no value that {@code whole} lacks. */
  static boolean isPartOf(RecordContent stored, RecordContent whole) {
    Set<Map.Entry<FieldPath, Value>> leaves = listLeaves(whole);
    return listLeaves(stored).stream()
        .allMatch(
            leaf ->
                leaves.contains(leaf)
                    || leaves.stream().anyMatch(other -> isIncompleteLeaf(leaf, other)));
  }

  private Response sendEdits(String key, List<FieldEdit> edits) {
    try {
      Update update = new Update(edits, /* keep= */ false, null, Requirement.NONE).asRestore();
      return client.execute(new Request.UpdateRecord(table, key, update, null));
    } catch (CurieException e) {
      return Response.Failure.of(e);
    }
  }

  /**
   * Returns two lists that together write what {@code edits} does, or none if it is indivisible.
   */
  private static List<List<FieldEdit>> splitEdits(List<FieldEdit> edits) {
    if (edits.size() == 1
        && edits.getFirst() instanceof FieldEdit.Put put
        && put.value().type() == TypedValue.Type.SET) {
      return splitList(put.value().value().asList()).stream()
          .map(half -> new TypedValue(TypedValue.Type.SET, new Value.ArrayValue(half)))
          .map(
              set ->
                  List.<FieldEdit>of(new FieldEdit.Put(put.path(), set, /* isConcurrent= */ true)))
          .toList();
    }
    return splitList(edits);
  }

  private static <T> List<List<T>> splitList(List<T> items) {
    return items.size() < 2 ? List.of() : Lists.partition(items, Math.ceilDiv(items.size(), 2));
  }

  /** A large set is written in parts, and an object before its members. */
  private static boolean isIncompleteLeaf(
      Map.Entry<FieldPath, Value> part, Map.Entry<FieldPath, Value> whole) {
    if (part.getValue() instanceof Value.ObjectValue) {
      return whole.getKey().startsWith(part.getKey());
    }
    return part.getKey().equals(whole.getKey())
        && part.getValue() instanceof Value.ArrayValue written
        && whole.getValue() instanceof Value.ArrayValue all
        && new HashSet<>(all.elements()).containsAll(written.elements());
  }

  private static Set<Map.Entry<FieldPath, Value>> listLeaves(RecordContent content) {
    Set<Map.Entry<FieldPath, Value>> leaves = new HashSet<>();
    for (Map.Entry<FieldPath, List<TypedValue>> field : content.fields().entrySet()) {
      for (TypedValue value : field.getValue()) {
        Map<FieldPath, List<TypedValue>> members = new TreeMap<>();
        RecordContent.addLeaves(field.getKey(), value, members);
        members.forEach((path, leaf) -> leaves.add(Map.entry(path, leaf.getFirst().value())));
      }
    }
    return leaves;
  }
}
