package io.curie.storage.wal;

/**
 * What a recovery must find. It is stored outside the log files and only after the data that it
 * describes is durable, so it tells lost data from a write that a crash interrupted.
 *
 * @param logPosition the end of the last synced frame
 * @param checkpointPosition the log position of the store's last durable checkpoint
 * @param logFileId the only log file that can hold acknowledged frames after {@code logPosition},
 *     or {@link #NO_LOG_FILE}
 * @param isExact whether no frame after {@code logPosition} was acknowledged. Before format version
 *     3, marks were synced late.
 * @param summary a record that stands for the last frame if that is lost, or no bytes
 */
public record EndMark(
    long logPosition, long checkpointPosition, long logFileId, boolean isExact, byte[] summary) {
  static final long NO_LOG_FILE = 0;
  static final byte[] NO_SUMMARY = {};

  /** The mark that every log and store satisfy. */
  public static final EndMark ZERO = new EndMark(0, 0, NO_LOG_FILE, false);

  public EndMark(long logPosition, long checkpointPosition, long logFileId, boolean isExact) {
    this(logPosition, checkpointPosition, logFileId, isExact, NO_SUMMARY);
  }

  EndMark toInexact() {
    return new EndMark(logPosition, checkpointPosition, logFileId, false);
  }
}
