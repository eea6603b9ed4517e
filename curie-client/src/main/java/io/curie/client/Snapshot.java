package io.curie.client;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SnapshotRequest;
import java.util.Map;

/**
 * The state of one site at one instant, with every write that it had acknowledged before the
 * opening; thread-safe. Its reads fail with {@code snapshot_expired} once it is lost.
 */
public final class Snapshot implements AutoCloseable {
  private final CurieClient client;
  private final Response.SnapshotInfo info;

  Snapshot(CurieClient client, Response.SnapshotInfo info) {
    this.client = client;
    this.info = info;
  }

  /**
   * Returns a handle whose gets, multi-gets, scans, queries and counts read this snapshot. Its
   * writes change the current records, and its other reads fail with {@code invalid_request}.
   */
  public Table getTable(String name) {
    return new Table(client, name, /* omitsContext= */ false, this);
  }

  /** Returns for each other site's name the wall time up to which its writes are included. */
  public Map<String, Long> getAsOfMillis() {
    return info.asOfMillis();
  }

  /** Returns what a {@link SnapshotRequest.Read} of any client names this snapshot by. */
  public byte[] getToken() {
    return info.snapshot().clone();
  }

  /** Returns {@code read} for this snapshot, for example for a {@link ParallelScan}. */
  public Request wrapRead(Request read) {
    return new SnapshotRequest.Read(info.snapshot(), read);
  }

  /**
   * Frees the snapshot. If the site does not answer, the lease ends it, so this reports no error.
   */
  @Override
  public void close() {
    client.execute(new SnapshotRequest.Close(info.snapshot()));
  }
}
