package io.curie.shard.record;

import io.curie.control.api.AdminArguments;
import io.curie.crdt.CopySteps;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.partition.state.EncodedWrite;
import io.curie.partition.state.WriteCommand;
import io.curie.partition.state.WriteId;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.cache.CatalogCache;
import io.curie.shard.gateway.RequestContext;
import io.curie.shard.rpc.LeaderWrite;
import io.curie.shard.rpc.SiteClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Sends the writes of one {@link CopyBatch} to their leaders. */
public final class CopyWriter {
  private final SiteClient siteClient;
  private final WriteGuard guard;
  private final CopyBatch batch;
  private final Consumer<Response> callback;
  private final boolean isClusterUpgraded;
  private final UUID keySource;

  /** By write, its error, or an empty map. */
  private final List<Map<String, String>> errors;

  private int pendingCount;

  /** Prepares the writes of {@code batch} to {@code table}. */
  public CopyWriter(
      CatalogCache catalogs,
      Catalog.Table table,
      CopyBatch batch,
      RequestContext context,
      Consumer<Response> callback) {
    this.batch = batch;
    this.callback = callback;
    siteClient = context.getSiteClient();
    guard = new WriteGuard(catalogs, table, context);
    isClusterUpgraded = siteClient.environment().isClusterAtLeast(FormatVersion.V6);
    RandomGenerator random = siteClient.environment().random();
    keySource = new UUID(random.nextLong(), random.nextLong());
    pendingCount = batch.writes().size();
    errors = new ArrayList<>(Collections.nCopies(pendingCount, Map.of()));
  }

  public void startWrites() {
    if (!siteClient.environment().isSiteAtLeast(FormatVersion.V6)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "this site has a node before release 0.4.0; upgrade it, or use that release's command");
    }
    for (int index = 0; index < batch.writes().size(); index++) {
      startWrite(index);
    }
  }

  private void startWrite(int index) {
    CopyBatch.Write write = batch.writes().get(index);
    var leaderWrite =
        new LeaderWrite(
            siteClient,
            siteClient.getPartition(batch.table(), write.key()),
            result -> finishWrite(index, result));
    Runnable sender =
        () ->
            siteClient
                .environment()
                .worker()
                .computeResult(
                    estimateBytes(write.mutation()),
                    () -> encodeWrite(index),
                    encoded -> sendWrite(leaderWrite, encoded));
    guard.confirmToken(sender, leaderWrite::fail);
  }

  private static long estimateBytes(Mutation mutation) {
    return mutation instanceof Mutation.Copy part
        ? part.steps().stream().mapToLong(step -> step.length).sum()
        : ((Mutation.CopyHistory) mutation).entry().write().effect().length;
  }

  private EncodedWrite encodeWrite(int index) {
    CopyBatch.Write write = batch.writes().get(index);
    Mutation mutation;
    try {
      mutation = checkMutation(write.mutation());
    } catch (CurieException e) {
      mutation = new Mutation.Refuse(e);
    } catch (MalformedDataException e) {
      mutation = new Mutation.Refuse(CurieException.invalidRequest("malformed copy: " + e));
    }
    return EncodedWrite.of(
        new WriteCommand(
            RecordKey.of(batch.table(), write.key()),
            guard.restrictMutation(mutation),
            null,
            WriteId.of(new IdempotencyKey.Serial(keySource, 0), index)));
  }

  private Mutation checkMutation(Mutation mutation) {
    if (!(mutation instanceof Mutation.Copy part)) {
      if (!isClusterUpgraded) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "history is copied only once every site that is not retired has run release 0.4.0; repeat the command then");
      }
      return mutation;
    }
    if (batch.checksTypes() && part.isFirst()) {
      RecordContent content = CopySteps.listStates(List.of(part)).getFirst().toContent();
      new TypeChecker(guard.getTable().fieldTypes())
          .checkImport(new RecordImport(RecordImport.Mode.CREATE, content));
    }
    return isClusterUpgraded ? part : CopySteps.convertToVersion5(part);
  }

  private void sendWrite(LeaderWrite write, EncodedWrite encoded) {
    write.startAttempt(
        new LeaderWrite.CheckedWrite(
            encoded,
            guard.getCatalogEpoch(),
            () -> guard.repeatChecks(() -> sendWrite(write, encoded), write::fail)));
  }

  private void finishWrite(int index, Response.WriteResult result) {
    guard.recordResult(result);
    if (result instanceof Response.Failure failure) {
      errors.set(index, Map.of("code", failure.code().name(), "message", failure.message()));
    }
    if (--pendingCount == 0) {
      List<RecordKey> keys =
          batch.writes().stream()
              .map(write -> RecordKey.of(batch.table(), write.key()))
              .distinct()
              .toList();
      String encodedKeys =
          AdminArguments.encode(writer -> writer.writeList(keys, RecordKey::encode));
      callback.accept(
          new Response.Admin(Value.from(Map.of("errors", errors, "keys", encodedKeys))));
    }
  }
}
