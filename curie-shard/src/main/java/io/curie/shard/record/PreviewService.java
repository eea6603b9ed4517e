package io.curie.shard.record;

import io.curie.crdt.ReadContext;
import io.curie.protocol.CurieException;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.overload.RequestSize;
import io.curie.shard.replica.RecordExecutor;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.PartitionKey;
import io.curie.shard.rpc.ReplicaRequest.PreviewedRow;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The gateway side of the dry run of imports. */
record PreviewService(SiteClient siteClient, WriteCommandFactory commandFactory) {
  void previewImports(
      Catalog.Table table, Request.PreviewImports request, Consumer<Response> callback) {
    List<RequestSize> sizes = request.imports().stream().map(RequestSize::of).toList();
    List<@Nullable Failure> refusals = new ArrayList<>();
    request
        .imports()
        .forEach(row -> refusals.add(findRefusal(table, row, sizes.get(refusals.size()))));
    List<PreviewedRow> rows =
        IntStream.range(0, sizes.size())
            .filter(index -> refusals.get(index) == null)
            .mapToObj(index -> createRow(table, request.imports().get(index), sizes.get(index)))
            .toList();
    int actor = commandFactory.directory().getLayout().actor();
    long timestampMillis = siteClient.environment().siteClock().getWallMillis();
    Reservation reservation = siteClient.replies().createBoundedReservation();
    Consumer<Response> onResponse = reservation.releaseBefore(callback);
    Scatter.start(
        siteClient,
        rows.size() == 1 ? null : reservation,
        RecordExecutor.getPartitions(rows.stream().map(PreviewedRow::key).toList()),
        ReplicaReply.Previews.class,
        partitions ->
            new ReplicaRequest.PreviewImports(
                rows.stream().filter(row -> partitions.get(row.key().partition())).toList(),
                actor,
                timestampMillis),
        parts -> onResponse.accept(mergeParts(refusals, rows, parts)),
        onResponse);
  }

  private @Nullable Failure findRefusal(
      Catalog.Table table, Request.ImportRecord request, RequestSize size) {
    try {
      var _ = commandFactory.createImport(table, request);
      return size.findViolation();
    } catch (CurieException e) {
      return Failure.of(e);
    }
  }

  private PreviewedRow createRow(
      Catalog.Table table, Request.ImportRecord request, RequestSize size) {
    PartitionKey key = siteClient.getPartitionKey(table.name(), request.key());
    ReadContext context;
    try {
      context = commandFactory.parseContext(key.key(), request);
    } catch (CurieException _) {
      context = null; // Only this row is refused.
    }
    return new PreviewedRow(
        key, commandFactory.createImport(table, request), context, size.getExpandedBytes());
  }

  private static Response mergeParts(
      List<@Nullable Failure> refusals,
      List<PreviewedRow> rows,
      List<Scatter.Part<ReplicaReply.Previews>> parts) {
    Map<Integer, Iterator<ImportPreview>> previewsByPartition = new HashMap<>();
    for (Scatter.Part<ReplicaReply.Previews> part : parts) {
      Iterator<ImportPreview> previews = part.reply().previews().iterator();
      part.partitions().stream().forEach(partition -> previewsByPartition.put(partition, previews));
    }
    Iterator<PreviewedRow> sentRows = rows.iterator();
    List<ImportPreview> merged = new ArrayList<>();
    for (Failure violation : refusals) {
      merged.add(
          violation == null
              ? Objects.requireNonNull(previewsByPartition.get(sentRows.next().key().partition()))
                  .next()
              : new ImportPreview(ImportPreview.Outcome.FAILED, null, violation, null, null));
    }
    return new Response.ImportPreviews(merged);
  }
}
