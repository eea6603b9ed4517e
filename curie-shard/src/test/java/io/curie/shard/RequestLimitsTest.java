package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that are small, but would expand. */
final class RequestLimitsTest {
  private static final FieldPath LONG_PATH = FieldPath.of("x".repeat(40_000));
  private static final List<Integer> NUMBERS = IntStream.range(0, 1000).boxed().toList();
  private static final List<Value> ELEMENTS = Value.from(NUMBERS).asList();

  private final FakeSite site = new FakeSite(3, 1, 4, 1);

  @Test
  void oversizedRequestsAreRefusedBeforeAnyReplicaSeesThem() {
    site.putIndex("by_a", "a");
    Value members = Value.from(NUMBERS.stream().collect(Collectors.toMap(String::valueOf, _ -> 1)));
    var set = new TypedValue(TypedValue.Type.SET, Value.from(NUMBERS));
    List<FieldPath> fields = Collections.nCopies(100, LONG_PATH);
    Request.RecordWrite legalWrite =
        createWrite(new FieldEdit.EditElements(LONG_PATH, ELEMENTS.subList(0, 90), List.of()));

    for (Request request :
        List.of(
            createWrite(new FieldEdit.EditElements(LONG_PATH, ELEMENTS, List.of())),
            createWrite(new FieldEdit.EditElements(LONG_PATH, List.of(), ELEMENTS)),
            createWrite(new FieldEdit.SetValue(LONG_PATH, members)),
            createWrite(
                new FieldEdit.SetValue(LONG_PATH, Value.from(Collections.nCopies(1 << 20, true)))),
            createWrite(new FieldEdit.Put(LONG_PATH, set, true)),
            new Request.Bulk(TABLE, Collections.nCopies(100, legalWrite), null),
            new Request.Get(TABLE, "k", fields),
            new Request.MultiGet(TABLE, List.of("k"), fields),
            new Request.Scan(TABLE, 1, null, fields),
            new Request.Count(
                TABLE,
                "by_a",
                Where.ALL.andIn("a", Collections.nCopies(10_000, "x".repeat(200))),
                null))) {
      assertThat(site.submit(0, request))
          .singleElement()
          .extracting(response -> ((Response.Failure) response).code())
          .isEqualTo(ErrorCode.TOO_LARGE);
    }
  }

  @Test
  void counterThatCouldOutgrowTheLongestNumberIsRefused() {
    assertThat(site.executeFailing(createWrite(createCounter(1000))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    site.execute(createWrite(createCounter(25)), Response.Written.class);
  }

  @Test
  void groupOfStoredOversizedCounterFailsOnlyItsCount() {
    site.putIndex("by_a", "a");
    var write = (Request.UpdateRecord) createWrite(createCounter(1000));
    // Only an earlier release accepted such a counter, and it added up equal puts.
    var put =
        new Mutation.Edit(
            write.update().edits(),
            false,
            Requirement.NONE,
            Mutation.Protection.NONE,
            Mutation.Rules.VERSION_2);
    CrdtRecord record = CrdtRecord.EMPTY;
    for (int actor : List.of(16, 17)) {
      record = record.apply(CrdtRecord.EMPTY.evaluate(put, null, new Dot(actor, 1), 0));
    }
    int partition = site.getPartition("k");
    for (int node = 0; node < 3; node++) {
      site.getRecords(node, partition)
          .put(partition, RecordKey.of(TABLE, "k"), CrdtRecord.EMPTY, record);
    }

    assertThat(site.executeFailing(new Request.Count(TABLE, "by_a", Where.ALL, FieldPath.of("a"))))
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void oversizedOperationOfABulkFailsAlone() {
    var hugePath = FieldPath.of("x".repeat(1 << 20));
    List<Request.RecordWrite> operations =
        List.of(
            createWrite(new FieldEdit.EditElements(hugePath, ELEMENTS, List.of())),
            createWrite(new FieldEdit.Increment(LONG_PATH, 1)));

    var results =
        site.execute(new Request.Bulk(TABLE, operations, null), Response.BulkResults.class)
            .results();

    assertThat(((Response.Failure) results.get(0)).code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(results.get(1)).isInstanceOf(Response.Written.class);
  }

  @Test
  void multiGetIsLimitedByWhatItLoads() {
    List<String> keys = IntStream.range(0, 22).mapToObj(String::valueOf).toList();
    keys.forEach(
        key -> site.update(key, Update.builder().set("a", 1).set("scan", "x".repeat(3 << 20))));
    List<FieldPath> fields = List.of(FieldPath.of("a"));

    site.execute(new Request.MultiGet(TABLE, keys.subList(0, 21), fields), Response.Records.class);
    assertThat(site.executeFailing(new Request.MultiGet(TABLE, keys, fields)))
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void fullTableCanReplaceAnIndexButNotAddOne() {
    IntStream.range(0, 64).forEach(index -> site.putIndex("index" + index, "a"));

    site.putIndex("index0", "b");
    assertThat(
            site.executeFailing(new Request.PutIndex(TABLE, "extra", List.of(FieldPath.of("a")))))
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  private static Request.RecordWrite createWrite(FieldEdit edit) {
    return new Request.UpdateRecord(
        TABLE, "k", new Update(List.of(edit), false, null, Requirement.NONE), null);
  }

  private static FieldEdit createCounter(int digitCount) {
    var value =
        new TypedValue(TypedValue.Type.COUNTER, new Value.NumberValue("9".repeat(digitCount)));
    return new FieldEdit.Put(FieldPath.of("a"), value, true);
  }
}
