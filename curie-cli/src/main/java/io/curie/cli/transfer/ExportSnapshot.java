package io.curie.cli.transfer;

import com.google.common.io.BaseEncoding;
import io.curie.client.CurieClient;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The snapshot that an export reads: none, the user's, or one that the export opens itself. */
public final class ExportSnapshot {
  /** Within this time an interrupted export can resume. */
  private static final int LEASE_SECONDS = 600;

  private final CurieClient client;
  private final boolean isOwned;
  private volatile byte @Nullable [] token;

  private ExportSnapshot(CurieClient client, byte @Nullable [] token, boolean isOwned) {
    this.client = client;
    this.token = token;
    this.isOwned = isOwned;
  }

  public static ExportSnapshot fromOptions(
      CurieClient client, @Nullable String snapshot, boolean isConsistent) {
    if (snapshot == null) {
      return new ExportSnapshot(client, null, isConsistent);
    }
    if (!BaseEncoding.base64Url().canDecode(snapshot)) {
      throw new IllegalArgumentException("--snapshot is not a result of `curie snapshot open`");
    }
    return new ExportSnapshot(
        client, BaseEncoding.base64Url().decode(snapshot), /* isOwned= */ false);
  }

  /** Returns a text that differs between exports that cannot resume each other. */
  String describeChoice() {
    if (isOwned) {
      return " consistent";
    }
    return token == null ? "" : " " + BaseEncoding.base64Url().encode(token);
  }

  byte @Nullable [] getToken() {
    return token;
  }

  /** Continues with the snapshot of an interrupted export that made the same choice. */
  void resume(byte @Nullable [] savedToken) {
    token = savedToken;
  }

  /** Replaces the export's own snapshot, if it has that choice. */
  void openIfOwned() throws IOException {
    if (isOwned) {
      closeIfOwned();
      token =
          Responses.cast(
                  client.execute(new SnapshotRequest.Open(LEASE_SECONDS)),
                  Response.SnapshotInfo.class)
              .snapshot();
    }
  }

  /** After a failure to close it, the lease ends the snapshot. */
  public void closeIfOwned() {
    byte[] current = token;
    if (isOwned && current != null) {
      var _ = client.execute(new SnapshotRequest.Close(current));
    }
  }

  CompletableFuture<Response> executeRead(Request read) {
    return client.executeAsync(token == null ? read : new SnapshotRequest.Read(token, read));
  }
}
