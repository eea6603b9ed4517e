package io.curie.shard.replica;

import io.curie.control.api.EpochService;
import io.curie.crdt.ContextAuthenticator;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Projection;
import io.curie.crdt.ReadCache;
import io.curie.crdt.ReadContext;
import io.curie.crdt.RecordAccess;
import io.curie.crdt.RecordKey;
import io.curie.crdt.Restriction;
import io.curie.partition.state.RecordSource;
import io.curie.partition.state.WriteVersion;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.RecordData;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored records into what clients receive.
 *
 * @param access null unless the client's token is restricted
 */
public record RecordRenderer(
    ReadCache readCache,
    ContextAuthenticator contextAuthenticator,
    Tokens tokens,
    EpochService epochs,
    @Nullable RecordAccess access) {
  private static final byte[] NO_CONTEXT = {};

  /** Returns the renderer that applies {@code restriction}, or this one if that is empty. */
  public RecordRenderer withRestriction(Restriction restriction) {
    return restriction.isEmpty()
        ? this
        : new RecordRenderer(
            readCache, contextAuthenticator, tokens, epochs, new RecordAccess(restriction));
  }

  /** Returns null if the request may read all records. */
  @Nullable RecordAccess findRecordLimit() {
    return access != null && access.limitsRecords() ? access : null;
  }

  /**
   * Returns {@code record}, or its {@code fields} unless that is null; null if it is absent or not
   * accessible. It throws only {@code CurieException}.
   */
  public @Nullable RecordData render(
      RecordSource partition,
      RecordKey key,
      CrdtRecord record,
      @Nullable Projection fields,
      boolean omitsContext) {
    return ReplicaCall.<@Nullable RecordData>isolateFailure(
        () -> renderRecord(partition, key, record, fields, omitsContext));
  }

  private @Nullable RecordData renderRecord(
      RecordSource partition,
      RecordKey key,
      CrdtRecord record,
      @Nullable Projection fields,
      boolean omitsContext) {
    if (!record.isPresent() || (access != null && !access.allowsRecord(record))) {
      return null;
    }
    Projection projection =
        access == null
            ? fields
            : (omitsContext ? access.widenFor(record) : access).restrictProjection(record, fields);
    if (omitsContext) {
      byte[] body = readCache.readBody(key, record, projection);
      return new RecordData(key.getKey(), body, NO_CONTEXT, signVersion(partition));
    }
    ReadCache.Result result = readCache.read(key, record, partition.getSequences(), projection);
    ReadContext context =
        access == null ? result.context() : access.restrictContext(record, result.context());
    return new RecordData(
        key.getKey(),
        result.body(),
        contextAuthenticator.sign(key, context.withBranches(partition::findBranchId)),
        signVersion(partition));
  }

  /** Returns the {@code written} version, or the present one if that is null. */
  byte[] signVersion(RecordSource partition, @Nullable WriteVersion written) {
    return written == null
        ? signVersion(partition)
        : tokens.signVersion(new Version(written.epochs(), partition.getId(), written.tip()));
  }

  /** Returns the version of the present state of {@code partition}. */
  byte[] signVersion(RecordSource partition) {
    BranchTip tip = partition.findLocalTip();
    if (tip == null && partition.getSequences().size() > 0) {
      // A token's term marks follow a tip, and every site with these epochs has this one.
      tip = new BranchTip(partition.getSequences().getActor(0), 1, BranchTip.UNKNOWN_BRANCH);
    }
    return tokens.signVersion(
        new Version(
            partition.getVersion(),
            partition.getId(),
            tip,
            tip == null ? List.of() : epochs.listTermMarks(partition.getVersion())));
  }
}
