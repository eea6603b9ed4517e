package io.curie.server.api;

import io.curie.protocol.AdminOperation;
import io.curie.protocol.AttributedWrite;
import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.Request;
import io.curie.protocol.RevertJob;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Role;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The kinds of request that permissions, metrics and the audit log distinguish. */
enum Operation {
  GET(Role.READ),
  MULTI_GET(Role.READ),
  SCAN(Role.READ),
  CONFLICTS(Role.READ),
  CHANGES(Role.READ),
  HISTORY(Role.READ),
  QUERY(Role.READ),
  COUNT(Role.COUNT),
  /** Opens or closes a snapshot. Its reads are checked like others. */
  SNAPSHOT(Role.COUNT),
  UPDATE(Role.WRITE),
  DELETE(Role.WRITE),
  BULK(Role.WRITE),
  IMPORT(Role.WRITE),
  /** Writes nothing, but can test a guess of a value that a context read, as a write can. */
  PREVIEW_IMPORTS(Role.WRITE),
  REVERT(Role.WRITE),
  PREVIEW_REVERT(Role.WRITE),
  RESTORE(Role.ADMIN),
  ERASE(Role.ADMIN),
  PUT_TABLE(Role.ADMIN),
  PUT_INDEX(Role.ADMIN),
  DROP_INDEX(Role.ADMIN),
  ADMIN(Role.ADMIN),
  /**
   * Reads definitions, topology or status. It discloses no record and is audited only if forbidden.
   */
  DESCRIBE(Role.COUNT);

  final Role requiredRole;
  final String label = name().toLowerCase(Locale.ROOT);

  Operation(Role requiredRole) {
    this.requiredRole = requiredRole;
  }

  static Operation of(Request request) {
    return switch (request) {
      case Request.Get _ -> GET;
      case Request.UpdateRecord write -> write.update().isRestore() ? RESTORE : UPDATE;
      case Request.Query _ -> QUERY;
      case Request.Count _ -> COUNT;
      case Request.DeleteRecord _ -> DELETE;
      case Request.ImportRecord _ -> IMPORT;
      case Request.PreviewImports _ -> PREVIEW_IMPORTS;
      case Request.MultiGet _ -> MULTI_GET;
      case Request.Bulk bulk when bulk.isErasure() -> ERASE;
      case Request.Bulk bulk ->
          bulk.operations().stream().anyMatch(Update::isRestoreWrite) ? RESTORE : BULK;
      case ReadHistory _ -> HISTORY;
      case RevertJob revert -> revert.isDryRun() ? PREVIEW_REVERT : REVERT;
      case AttributedWrite write -> of(write.request());
      case Request.Scan _ -> SCAN;
      case Request.ListConflicts _ -> CONFLICTS;
      case Request.ReadChanges _ -> CHANGES;
      case Request.EraseRecord _ -> ERASE;
      case Request.PutTable _ -> PUT_TABLE;
      case Request.PutIndex _ -> PUT_INDEX;
      case Request.DropIndex _ -> DROP_INDEX;
      case Request.Admin admin -> admin.findOperation() == AdminOperation.STATUS ? DESCRIBE : ADMIN;
      case Request.GetTable _,
          Request.ListTables _,
          Request.GetIndex _,
          Request.ListIndexes _,
          GetQuerySchedule _,
          Request.GetTopology _ ->
          DESCRIBE;
      case SnapshotRequest.Open _, SnapshotRequest.Close _ -> SNAPSHOT;
      case SnapshotRequest.Read read -> of(read.request());
      case Request.After after -> of(after.request());
      case Request.Keyed keyed -> of(keyed.request());
    };
  }

  /** {@code table} is null for a request about the whole cluster. */
  boolean isAllowed(Credential credential, @Nullable String table) {
    return ((this == DESCRIBE || this == SNAPSHOT) && table == null)
        || credential.allows(requiredRole, table);
  }
}
