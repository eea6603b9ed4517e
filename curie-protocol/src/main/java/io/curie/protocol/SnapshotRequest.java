package io.curie.protocol;

import io.curie.protocol.Encoded.Tag;
import java.time.Duration;

/** The operations on a snapshot: the state of one site at the end of an epoch. */
public sealed interface SnapshotRequest extends Request {
  int MIN_LEASE_SECONDS = 10;
  int DEFAULT_LEASE_SECONDS = 300;
  int MAX_LEASE_SECONDS = 3600;

  /** No read extends a snapshot beyond this age, because it delays the purge of erased records. */
  Duration MAX_AGE = Duration.ofHours(6);

  /**
   * Returns {@link Response.SnapshotInfo}.
   *
   * @param leaseSeconds how long the snapshot outlasts its last read
   */
  @Tag(110)
  record Open(int leaseSeconds) implements SnapshotRequest {
    public Open {
      if (leaseSeconds < MIN_LEASE_SECONDS || leaseSeconds > MAX_LEASE_SECONDS) {
        throw CurieException.invalidRequest(
            "lease_s must be from " + MIN_LEASE_SECONDS + " to " + MAX_LEASE_SECONDS);
      }
    }
  }

  /** Returns {@link Response.Done}, also if the snapshot has already ended. */
  @Tag(111)
  record Close(byte[] snapshot) implements SnapshotRequest {}

  /** Runs a get, multi-get, scan, query or count on {@code snapshot}. */
  @Tag(112)
  record Read(byte[] snapshot, Request request) implements SnapshotRequest {
    public Read {
      if (!acceptsRequest(request)) {
        throw CurieException.invalidRequest(
            "a snapshot serves only gets, multi-gets, scans, queries and counts");
      }
    }

    public static boolean acceptsRequest(Request request) {
      return request instanceof Get
          || request instanceof MultiGet
          || request instanceof Scan
          || request instanceof Query
          || request instanceof Count;
    }

    @Override
    public Request unwrap() {
      return request;
    }

    static Read decodeFields(ByteReader reader) {
      byte[] snapshot = reader.readBytes();
      RequestLayouts.checkNoWrapperFollows(reader, "a snapshot's read");
      return new Read(snapshot, RequestCodec.decode(reader));
    }
  }
}
