package io.curie.shard.record;

import io.curie.control.api.EpochService;
import io.curie.crdt.Restriction;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Response;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.replica.Tokens;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.ReplicaRequest;
import io.curie.shard.rpc.ReplicaRequest.HistoryPosition;
import io.curie.shard.rpc.ReplicaRequestHistoryPositionCodec;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.SiteClient;
import java.util.Map;
import java.util.function.Consumer;

/** The gateway side of a read of a record's history. */
public record HistoryService(EpochService epochs) {
  public static ReplicaRequest.HistoryScope createScope(Catalog.Table table, int partition) {
    return new ReplicaRequest.HistoryScope(
        table.maxHistoryDays(),
        table.formerActors(),
        table.formerWrites().getSequences(partition),
        table.formerWrites().recreationMillis());
  }

  public void readHistory(
      Catalog.Table table,
      ReadHistory request,
      RequestContext context,
      Consumer<Response> callback) {
    SiteClient siteClient = context.createCancellableClient();
    Tokens tokens = context.getCursorTokens();
    ReplicaRequest.PartitionKey key = siteClient.getPartitionKey(request.table(), request.key());
    // A cursor holds what the token's limits have proved so far, so no other token may use it.
    var scope = new ByteWriter().writeString("history").writeBytes(key.key().toBytes());
    siteClient.restriction().encode(scope);
    byte[] version4Scope = scope.toByteArray();
    if (siteClient.restriction().listMembers().stream().anyMatch(Restriction::limitsRecords)) {
      // The anchors have another layout since format version 5, which no release may misread.
      scope.writeByte(5);
      if (request.cursor() != null && tokens.findPayload(version4Scope, request.cursor()) != null) {
        throw new CurieException(
            ErrorCode.CURSOR_EXPIRED, "cursor is from version 0.3.0; read the history again");
      }
    }
    ByteReader position =
        request.cursor() == null
            ? null
            : tokens.verify(
                scope.toByteArray(),
                request.cursor(),
                "cursor is not from this record's history, or from a token with other limits");
    HistoryPosition after =
        position == null ? null : ReplicaRequestHistoryPositionCodec.decode(position);
    // A cursor of format version 4 ends here.
    VersionVector formerSequences =
        position != null && position.hasRemaining()
            ? VersionVector.decode(position)
            : VersionVector.EMPTY;
    Map<String, Long> asOfMillis = siteClient.nameOtherSites(epochs.getAsOfMillis());
    Scatter.start(
        siteClient,
        key.partition(),
        ReplicaReply.History.class,
        new ReplicaRequest.ReadHistoryRows(
            key,
            createScope(table, key.partition()).excludeWrites(formerSequences),
            after,
            request.limit()),
        page -> {
          byte[] cursor = null;
          if (page.next() != null) {
            var payload = new ByteWriter();
            ReplicaRequestHistoryPositionCodec.encode(page.next(), payload);
            VersionVector found = formerSequences.max(page.formerSequences());
            if (found.size() > 0) {
              found.encode(payload);
            }
            cursor = tokens.sign(scope.toByteArray(), payload);
          }
          // A table keeps its entries after its history was turned off.
          boolean hasNoHistory =
              table.historyDays() == 0
                  && after == null
                  && cursor == null
                  && page.entries().isEmpty();
          callback.accept(
              hasNoHistory
                  ? Response.Failure.of(table.createHistoryError())
                  : new HistoryPage(page.entries(), cursor, page.pendingSites(), asOfMillis));
        },
        callback);
  }
}
