package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RevertPlanner.StoredWrite;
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
  private final Map<String, CrdtRecord> rowsById = new TreeMap<>();

  /** Whether the writes get the entries of format version 4. */
  boolean isVersion4;

  HistoryReplica(int site) {
    this(new Replica(site));
  }

  HistoryReplica(Replica replica) {
    this.replica = replica;
  }

  void update(String job, Update.Builder update) {
    write(job, Mutation.of(update.build()));
  }

  void write(String job, Mutation mutation) {
    write(job, mutation, null);
  }

  void write(String job, Mutation mutation, ReadContext context) {
    var recorded =
        new Mutation.Recorded(
            new Author("app", null, job), 1, replica.selectRules(mutation), isVersion4);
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
        rowsById.put(RecordedWrite.fromRow(row).getId(), row);
      }
    }
  }

  RevertPlanner.Result planRevert(String job) {
    return planRevert(job, Integer.MAX_VALUE);
  }

  RevertPlanner.Result planRevert(String job, int maxEntryCount) {
    List<StoredWrite> writes = listStoredWrites();
    return RevertPlanner.planRevert(
        "k", replica.record, writes, job, replica.sequences, Map.of(), maxEntryCount);
  }

  boolean hasWriteOf(String job) {
    return listWrites().stream().anyMatch(write -> write.belongsTo(job));
  }

  void expireOldestEntries(int count) {
    List.copyOf(rowsById.keySet()).reversed().subList(0, count).forEach(rowsById::remove);
  }

  /** Merges the writes of {@code lost} that this site lacks, as the rejoin of a salvage does. */
  void rejoin(HistoryReplica lost, int salvageActor) {
    int actor = lost.replica.actor;
    var fork = new Fork(actor, replica.sequences.get(actor), salvageActor);
    VersionVector sequences = fork.rename(lost.replica.sequences);
    RecordDiff diff = Fork.rename(List.of(fork), lost.replica.record, replica.record, Map.of());
    replica.record = replica.record.join(replica.sequences, diff, sequences);
    replica.sequences = replica.sequences.max(sequences);
    replica.clockMillis = Math.max(replica.clockMillis, lost.replica.clockMillis);
    lost.rowsById.forEach(
        (id, row) ->
            rowsById.putIfAbsent(
                id,
                CrdtRecord.EMPTY.join(
                    VersionVector.EMPTY,
                    Fork.rename(List.of(fork), row, CrdtRecord.EMPTY, Map.of()),
                    VersionVector.EMPTY)));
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
    rowsById.putAll(other.rowsById);
    other.rowsById.putAll(rowsById);
    replica.clockMillis = Math.max(replica.clockMillis, other.replica.clockMillis);
    other.replica.clockMillis = replica.clockMillis;
  }

  List<StoredWrite> listStoredWrites() {
    return rowsById.values().stream().map(StoredWrite::fromRow).toList();
  }

  List<RecordedWrite> listWrites() {
    return rowsById.values().stream().map(RecordedWrite::fromRow).toList();
  }

  List<HistoryEntry> listEntries(Restriction restriction) {
    var access = new HistoryAccess(restriction, replica.record, null, listWrites(), Map.of());
    return listStoredWrites().stream()
        .map(write -> access.render(write, Replica.SITE_NAMES))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the record, or null if it is absent. */
  RecordBody read() {
    return replica.record.isPresent() ? replica.read() : null;
  }

  /** Returns the displayed fields, or null if the record is absent. */
  Value getFields() {
    return replica.record.isPresent()
        ? RecordBody.fromBytes(replica.record.render(null, Replica.SITE_NAMES)).fields()
        : null;
  }
}
