package io.curie.simulator;

import static io.curie.simulator.Schema.INDEX;
import static io.curie.simulator.Schema.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.runtime.Tuning;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A large site in which some partitions lose their majority. */
final class PartialOutageTest {
  private static final int RECORD_COUNT = 600;
  private static final int TERM_COUNT = 40;

  private final ScriptedCluster sites =
      new ScriptedCluster(1, ClusterSettings.of(1, 12, 48, 1, Tuning.DEFAULT));

  @Test
  void otherPartitionsAcceptChangesToQueriedTerms() {
    assertThat(submitAll(id -> createUpdate(id, id % TERM_COUNT)).cardinality())
        .isEqualTo(RECORD_COUNT);
    // The first round lets the gateways learn.
    for (int round = 0; round < 2; round++) {
      assertThat(submitAll(id -> createQuery(id % TERM_COUNT)).cardinality())
          .isEqualTo(RECORD_COUNT);
    }

    sites.cluster.getNodes(0).get(10).crash();
    sites.cluster.getNodes(0).get(11).crash();
    sites.runSeconds(3);

    BitSet readableIds = submitAll(id -> new Request.Get(TABLE, "case" + id, null));
    assertThat(readableIds.cardinality()).isStrictlyBetween(RECORD_COUNT / 2, RECORD_COUNT);
    BitSet writableIds = submitAll(id -> createUpdate(id, TERM_COUNT));
    assertThat(writableIds)
        .as(
            "%d readable and %d writable records",
            readableIds.cardinality(), writableIds.cardinality())
        .isEqualTo(readableIds);
  }

  /** Returns the ids of the records whose request succeeded. */
  private BitSet submitAll(IntFunction<Request> requestFactory) {
    var succeededIds = new BitSet();
    for (int next = 0; next < RECORD_COUNT; next++) {
      int id = next;
      sites.cluster.submit(
          0,
          requestFactory.apply(id),
          response -> succeededIds.set(id, !(response instanceof Response.Failure)));
    }
    sites.cluster.awaitResponses();
    return succeededIds;
  }

  private static Request createUpdate(int id, int status) {
    return new Request.UpdateRecord(
        TABLE, "case" + id, Update.builder().set("status", status).build(), null);
  }

  private static Request createQuery(int status) {
    return new Request.Query(
        TABLE, INDEX, Where.equal("status", status), Order.ANY, 100, null, null);
  }
}
