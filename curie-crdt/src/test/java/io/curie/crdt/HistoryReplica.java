package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One site's copy of one record with its history. */
final class HistoryReplica {
  final Replica replica;
  private final Map<String, RecordedWrite> writesById = new TreeMap<>();

  HistoryReplica(int site) {
    replica = new Replica(site);
  }

  void update(String job, Update.Builder update) {
    write(job, Mutation.of(update.build()));
  }

  void write(String job, Mutation mutation) {
    write(job, mutation, null);
  }

  void write(String job, Mutation mutation, ReadContext context) {
    var recorded = new Mutation.Recorded(new Author("app", null, job), 1, mutation);
    var writer = new ByteWriter();
    MutationCodec.encode(recorded, writer);
    var dot = new Dot(replica.actor, replica.sequences.get(replica.actor) + 1);
    for (Delta delta :
        replica.record.evaluateAll(
            MutationCodec.decode(new ByteReader(writer.toByteArray())),
            context,
            dot,
            ++replica.clockMillis,
            0,
            replica.sequences)) {
      replica.receive(delta);
      if (delta.isHistory()) {
        CrdtRecord row = RecordedWrite.convertToRow(delta, new RecordBuffer());
        assertThat(row.toBytes()).isEqualTo(CrdtRecord.EMPTY.rewrite(delta).toBytes());
        RecordedWrite write = RecordedWrite.fromRow(row);
        writesById.put(write.getId(), write);
      }
    }
  }

  RevertPlanner.Result planRevert(String job) {
    return RevertPlanner.planRevert("k", replica.record, listWrites(), job, replica.sequences);
  }

  RevertResult revert(String job) {
    RevertPlanner.Result plan = planRevert(job);
    if (plan.mutation() != null) {
      write(job, plan.mutation());
    }
    return plan.report();
  }

  /** Exchanges all writes with {@code other}, and sets both clocks to the later one. */
  void converge(HistoryReplica other) {
    Replica.converge(replica, other.replica);
    writesById.putAll(other.writesById);
    other.writesById.putAll(writesById);
    replica.clockMillis = Math.max(replica.clockMillis, other.replica.clockMillis);
    other.replica.clockMillis = replica.clockMillis;
  }

  List<RecordedWrite> listWrites() {
    return List.copyOf(writesById.values());
  }

  List<HistoryEntry> listEntries(Restriction restriction) {
    var access = new HistoryAccess(restriction, replica.record, null);
    return listWrites().stream()
        .map(write -> access.render(write, Replica.SITE_NAMES))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the displayed fields, or null if the record is absent. */
  Value getFields() {
    return replica.record.isPresent()
        ? RecordBody.fromBytes(replica.record.render(null, Replica.SITE_NAMES)).fields()
        : null;
  }
}
