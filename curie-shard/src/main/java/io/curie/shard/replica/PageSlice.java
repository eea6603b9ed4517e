package io.curie.shard.replica;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Projection;
import io.curie.crdt.RecordAccess;
import io.curie.partition.state.RecordSource;
import io.curie.protocol.RecordData;
import io.curie.records.IndexHit;
import io.curie.records.TermSavepoint;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaReply.Row;
import io.curie.shard.rpc.ReplicaRequest.ReadPage;
import io.curie.shard.rpc.ReplyLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of one reply to a {@link ReadPage}. */
class PageSlice {
  static final int MAX_SLICE_KEY_COUNT = 2048;
  static final int MAX_SLICE_RECORD_COUNT = 256;

  final ReadPage request;
  final List<Row> rows = new ArrayList<>();
  List<TermSavepoint> savepoints = List.of();
  long branchDigest;

  private final RecordRenderer renderer;
  private final @Nullable Projection projection;
  private long remainingBytes;

  PageSlice(ReadPage request, RecordRenderer renderer, ReplyLimits limits) {
    this.request = request;
    this.renderer = renderer;
    projection = Projection.of(request.fields());
    remainingBytes = limits.getMaxSliceBytes(request.partitions());
  }

  /** Returns whether {@code record} is accessible and passes {@code filter}. */
  boolean isSelected(CrdtRecord record, Predicate<CrdtRecord> filter) {
    RecordAccess access = renderer.access();
    return ReplicaCall.isolateFailure(
        () -> (access == null || access.allowsRecord(record)) && filter.test(record));
  }

  void add(IndexHit hit, CrdtRecord record, RecordSource source) {
    RecordData data =
        request.includesRecords()
            ? renderer.render(source, hit.key(), record, projection, request.omitsContext())
            : null;
    rows.add(new Row(hit, data));
    remainingBytes -= Math.max(record.getSizeBytes(), ReplicaReply.estimateRowBytes(data));
  }

  /** A record that yields no row still counts toward the work of this slice. */
  void skip(CrdtRecord record) {
    remainingBytes -= record.getSizeBytes();
  }

  boolean isFull() {
    return rows.size() == request.limit() || remainingBytes <= 0;
  }

  ReplicaReply finish(@Nullable IndexHit end) {
    return new ReplicaReply.Page(rows, end, savepoints, branchDigest);
  }
}
