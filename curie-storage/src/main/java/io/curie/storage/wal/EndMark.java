package io.curie.storage.wal;

/**
 * What a recovery must find. It is stored outside the segments and only after the data that it
 * describes is durable, so it tells lost data from a write that a crash interrupted.
 *
 * @param logPosition the end of the last synced frame
 * @param checkpointPosition the log position of the store's last durable checkpoint
 * @param segmentId the only segment that can hold acknowledged frames after {@code logPosition}, or
 *     {@link #NO_SEGMENT}
 * @param isExact whether no frame after {@code logPosition} was acknowledged. Before format version
 *     3, marks were synced late.
 * @param summary a record that stands for the last frame if that is lost, or no bytes
 */
public record EndMark(
    long logPosition, long checkpointPosition, long segmentId, boolean isExact, byte[] summary) {
  static final long NO_SEGMENT = 0;
  static final byte[] NO_SUMMARY = {};

  /** The mark that every log and store satisfy. */
  public static final EndMark ZERO = new EndMark(0, 0, NO_SEGMENT, false);

  public EndMark(long logPosition, long checkpointPosition, long segmentId, boolean isExact) {
    this(logPosition, checkpointPosition, segmentId, isExact, NO_SUMMARY);
  }

  EndMark toInexact() {
    return new EndMark(logPosition, checkpointPosition, segmentId, false);
  }
}
