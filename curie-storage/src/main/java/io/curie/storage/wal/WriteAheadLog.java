package io.curie.storage.wal;

import static java.util.Objects.requireNonNullElse;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A checksummed log of self-delimiting records, with group commit. A position counts the record
 * bytes since the log's creation. Confined to the shard's thread.
 *
 * <p>At most one {@link Frame} is being written, and it shares no block with another, so a crash
 * damages no synced frame. A gap before an intact frame or before the {@link EndMark} is therefore
 * lost data, and nothing after an exact mark was acknowledged. Any other mark may lag. If the later
 * {@link Sectors} of the log file that it names are all valid, an incomplete frame was never
 * synced. Otherwise the log {@link #hasUncertainTail}.
 *
 * <p>Log files are prewritten and recycled, so that a sync changes no file metadata. They need no
 * order or header: each frame states its position, and a recycled log file's stale frames precede
 * the checkpoint.
 */
public final class WriteAheadLog {
  public static final int DEFAULT_LOG_FILE_BYTES = 8 << 20;

  private static final Pattern LOG_FILE_NAME = Pattern.compile("[0-9a-f]{16}\\.wal");
  private static final int MIN_FREE_LOG_FILE_LIMIT = 8;
  private static final int DEFAULT_MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int MAX_IDLE_BUFFER_BYTES = 4 << 20;
  private static final byte[] BLANK_HEADER = new byte[Frame.HEADER_BYTES];

  private static final class LogFile {
    final long id;
    final String name;
    long endPosition;

    /** Whether the log file is to be deleted instead of recycled. */
    boolean isObsolete;

    LogFile(long id) {
      this.id = id;
      name = HexFormat.of().toHexDigits(id) + ".wal";
    }
  }

  /** Where a frame is stored. Recovery holds the content of only one log file at a time. */
  private record FrameLocation(LogFile logFile, int offset, long position, long endPosition) {}

  private final Disk disk;
  private final int logFileBytes;
  private final RandomGenerator random;
  private final Deque<LogFile> usedLogFiles = new ArrayDeque<>();
  private final Deque<LogFile> freeLogFiles = new ArrayDeque<>();
  private ByteWriter openFrame = new ByteWriter().writeRaw(BLANK_HEADER);
  private byte[] submittedBlocks = new byte[0];
  private Runnable durabilityListener = () -> {};
  private Supplier<byte[]> summarizer = () -> EndMark.NO_SUMMARY;
  private long maxUnsyncedBytes = DEFAULT_MAX_UNSYNCED_BYTES;

  /** The frames after the checkpoint of {@link #recover}, until the next one. */
  private List<FrameLocation> recoveredFrames = List.of();

  /** The {@link EndMark#summary} of the frame that ends at {@link #submittedPosition}. */
  private byte[] lastSummary = EndMark.NO_SUMMARY;

  private long submittedPosition;
  private long durablePosition;
  private int logFileOffset;
  private boolean isAllocating;
  private boolean isWriting;
  private boolean hasUncertainTail;

  /** The log file that the durable end mark names. It is neither recycled nor deleted. */
  private long markedLogFileId;

  /** Whether a spare log file is needed, even if one is free. */
  private boolean isAllocationDue;

  private boolean hasUnsyncedDeletion;
  private long truncatedPosition;

  /** The highest checkpoint that was ever durable. It exceeds that of a rolled-back store. */
  private long highestCheckpointPosition;

  /**
   * Covers the log between the last two checkpoints, since a new log file is written twice. Unless
   * the disk is full, it falls by only one per checkpoint: a file system that discards freed blocks
   * delays every sync meanwhile.
   */
  private int freeLogFileLimit = MIN_FREE_LOG_FILE_LIMIT;

  private boolean hasAllocationFailed;
  private long spareBytes = Long.MAX_VALUE;
  private boolean hasReserve = true;

  /** Creates a log that does no I/O before {@link #recover}. {@code random} names the log files. */
  public WriteAheadLog(Disk disk, int logFileBytes, RandomGenerator random) {
    this.disk = disk;
    this.logFileBytes = logFileBytes;
    this.random = random;
    // The first frame opens another log file, so that it cannot mix with a torn tail.
    logFileOffset = logFileBytes;
  }

  /**
   * Opens the log and replays the records from {@code checkpointPosition} up to the first gap.
   *
   * @param recordReader reads exactly one record per call
   * @return false if synced records or a durable checkpoint are lost. Every recovery then fails in
   *     the same way, and skips new records, until a checkpoint passes the gap.
   */
  public boolean recover(long checkpointPosition, Consumer<ByteReader> recordReader) {

    EndMark storedMark = disk.readEndMark();
    EndMark mark = requireNonNullElse(storedMark, EndMark.ZERO);
    markedLogFileId = mark.logFileId();
    List<FrameLocation> frames = readLogFiles(checkpointPosition);
    hasUncertainTail &= !mark.isExact();
    // Later records may depend on a snapshot that only the lost checkpoint held.
    boolean hasCheckpoint = checkpointPosition >= mark.checkpointPosition();
    boolean isIntact = hasCheckpoint;
    long position = checkpointPosition;
    int intactCount = 0;
    for (FrameLocation frame : frames) {
      isIntact &= Math.max(frame.position(), checkpointPosition) == position;
      intactCount += isIntact ? 1 : 0;
      position = Math.max(position, frame.endPosition());
    }
    // Without its mark or its last log file a log has an unknown end, which a gap of one byte
    // records.
    boolean isEndLost = storedMark == null && (position > 0 || !usedLogFiles.isEmpty());
    if (markedLogFileId != EndMark.NO_LOG_FILE && usedLogFiles.stream().noneMatch(this::isMarked)) {
      isEndLost = true;
      markedLogFileId = EndMark.NO_LOG_FILE;
    }
    durablePosition = Math.max(isEndLost ? position + 1 : position, mark.logPosition());
    submittedPosition = durablePosition;
    if (hasCheckpoint && durablePosition == mark.logPosition()) {
      lastSummary = mark.summary();
    }
    highestCheckpointPosition = Math.max(checkpointPosition, mark.checkpointPosition());
    readRecords(frames.subList(0, intactCount), checkpointPosition, recordReader);
    EndMark newMark = createEndMark(markedLogFileId);
    disk.resetEndMark(hasUncertainTail ? newMark.toInexact() : newMark);
    truncate(checkpointPosition);
    recoveredFrames = hasCheckpoint ? frames : List.of();
    tick();
    return isIntact && position == durablePosition;
  }

  /**
   * Reads the records of {@link #recover} again, and those after gaps. It must precede the next
   * checkpoint.
   */
  public void readRecoveredRecords(Consumer<ByteReader> recordReader) {
    readRecords(recoveredFrames, truncatedPosition, recordReader);
  }

  /**
   * Reads the records that {@link #recover} has skipped, and the summary of a lost last frame. It
   * must precede the next write.
   *
   * @param gapListener receives the start of each gap, before the records that follow it
   * @return false if the log's end or its checkpoint is lost
   */
  public boolean readRecordsAfterGaps(LongConsumer gapListener, Consumer<ByteReader> recordReader) {
    long position = truncatedPosition;
    for (int start = 0, end = 0; start < recoveredFrames.size(); start = end) {
      long gapPosition = position;
      do {
        position = recoveredFrames.get(end++).endPosition();
      } while (end < recoveredFrames.size() && recoveredFrames.get(end).position() == position);
      if (recoveredFrames.get(start).position() > gapPosition) {
        gapListener.accept(gapPosition);
        readRecords(recoveredFrames.subList(start, end), gapPosition, recordReader);
      } else if (start > 0) {
        // Frames overlap only if the log files come from different histories.
        return false;
      }
    }
    if (position < durablePosition && lastSummary.length > 0) {
      gapListener.accept(position);
      recordReader.accept(new ByteReader(lastSummary));
      return true;
    }
    return !recoveredFrames.isEmpty() && position == durablePosition;
  }

  /**
   * Sets the source of a record that summarizes the buffered ones. The end mark stores it beside
   * their frame, unless it is too large.
   */
  public void setSummarizer(Supplier<byte[]> summarizer) {
    this.summarizer = summarizer;
  }

  /**
   * Buffers the summary that {@link #recover} found in the end mark, which the next frame replaces.
   */
  public void appendRecoveredSummary() {
    openFrame.writeRaw(lastSummary);
  }

  public boolean isWriting() {
    return isWriting;
  }

  /** Returns whether the next record will be the first of its frame. */
  public boolean isFrameEmpty() {
    return getEndPosition() == submittedPosition;
  }

  /** Sets the size of the unsynced records from which {@link #hasSpace} is false. */
  public void setMaxUnsyncedBytes(long maxUnsyncedBytes) {
    this.maxUnsyncedBytes = maxUnsyncedBytes;
  }

  /**
   * Returns whether {@link #recover} found an invalid sector after the last frame, and no exact end
   * mark. Either a power loss garbled a write in progress, or acknowledged frames are damaged.
   * Every recovery finds the same until the next frame is durable.
   */
  public boolean hasUncertainTail() {
    return hasUncertainTail;
  }

  /** Sets the task that runs whenever {@link #getDurablePosition} has advanced. */
  public void setDurabilityListener(Runnable listener) {
    durabilityListener = listener;
  }

  /** Buffers the record that {@code encoder} writes, and returns the position after it. */
  public long append(Consumer<ByteWriter> encoder) {
    encoder.accept(openFrame);
    return getEndPosition();
  }

  public long getEndPosition() {
    return submittedPosition + openFrame.size() - Frame.HEADER_BYTES;
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  /**
   * Starts to write the buffered records, unless a write is in progress or no log file is
   * available. The owner calls this after each batch of appends and of durability notifications.
   */
  public void flush() {
    if (isWriting) {
      return;
    }
    if (isFrameEmpty()) {
      if (logFileOffset == 0 && !isMarked(usedLogFiles.getLast())) {
        // The mark alone moves to a replacement log file, so that the obsolete one can be deleted.
        startWrite(usedLogFiles.getLast(), 0);
      }
      return;
    }
    int length = openFrame.size();
    int storedBytes = Sectors.getStoredBytes(length);
    if (storedBytes > logFileBytes - logFileOffset) {
      if (freeLogFiles.isEmpty()) {
        return;
      }
      usedLogFiles.add(freeLogFiles.remove());
      logFileOffset = 0;
      allocateSpareLogFile();
    }
    LogFile logFile = usedLogFiles.getLast();
    Frame.writeHeader(openFrame.array(), length, logFile.id, submittedPosition);
    submittedPosition = getEndPosition();
    logFile.endPosition = submittedPosition;
    byte[] summary = summarizer.get();
    lastSummary = summary.length <= EndMarkFiles.MAX_SUMMARY_BYTES ? summary : EndMark.NO_SUMMARY;
    packOpenFrame(storedBytes);
    startWrite(logFile, storedBytes);
  }

  /** Releases the log files that end at or before the durable {@code checkpointPosition}. */
  public void truncate(long checkpointPosition) {
    if (checkpointPosition > truncatedPosition) {
      recoveredFrames = List.of();
      int neededCount = Math.max(MIN_FREE_LOG_FILE_LIMIT, usedLogFiles.size() + 1);
      freeLogFileLimit = spareBytes > 0 ? Math.max(neededCount, freeLogFileLimit - 1) : neededCount;
    }
    truncatedPosition = checkpointPosition;
    highestCheckpointPosition = Math.max(highestCheckpointPosition, checkpointPosition);
    while (freeLogFiles.size() > freeLogFileLimit) {
      disk.deleteFile(freeLogFiles.remove().name);
    }
    // A checkpoint may run ahead of the log, and the log file of the write in progress must stay.
    long releasedPosition = Math.min(checkpointPosition, durablePosition);
    while (usedLogFiles.size() > 1
        && !isMarked(usedLogFiles.element())
        && usedLogFiles.element().endPosition <= releasedPosition) {
      LogFile logFile = usedLogFiles.remove();
      if (!logFile.isObsolete && freeLogFiles.size() < freeLogFileLimit) {
        freeLogFiles.add(logFile);
      } else {
        disk.deleteFile(logFile.name);
      }
    }
  }

  /**
   * Starts to replace every existing log file, so that no file keeps a record that is durable now.
   * The owner waits for {@link #hasLeftObsoleteLogFiles}, checkpoints and truncates, and then calls
   * {@link #finishReplacingLogFiles} until it returns true.
   */
  public void startReplacingLogFiles() {
    usedLogFiles.forEach(logFile -> logFile.isObsolete = true);
    freeLogFiles.forEach(logFile -> logFile.isObsolete = true);
    hasUnsyncedDeletion = true;
    isAllocationDue = true;
    allocateSpareLogFile();
  }

  /** Returns whether new records go to a log file that is not obsolete. */
  public boolean hasLeftObsoleteLogFiles() {
    return !usedLogFiles.isEmpty() && !usedLogFiles.getLast().isObsolete;
  }

  /**
   * Returns whether the obsolete log files are durably deleted, and otherwise works toward that.
   */
  public boolean finishReplacingLogFiles() {
    truncate(truncatedPosition);
    if (usedLogFiles.element().isObsolete || isAllocating) {
      return false;
    }
    if (hasUnsyncedDeletion) {
      // Creating a file syncs the directory, after the deletions that were requested before it.
      hasUnsyncedDeletion = false;
      isAllocationDue = true;
      allocateSpareLogFile();
    }
    return !isAllocationDue;
  }

  /**
   * Returns whether the owner may accept more client data. The result turns false while prewritten
   * space remains for votes and for records in flight.
   */
  public boolean hasSpace() {
    return spareBytes > 0 && hasReserve();
  }

  /** Returns {@link Disk#getSpareBytes} as of the last {@link #refreshSpace}. */
  public long getSpareBytes() {
    return spareBytes;
  }

  /** Returns whether the disk still takes writes, even if it is too full for more client data. */
  public boolean hasReserve() {
    return hasReserve
        && !(hasAllocationFailed && freeLogFiles.isEmpty())
        && getEndPosition() - durablePosition < maxUnsyncedBytes;
  }

  /** Refreshes {@link #hasSpace} and retries a failed allocation. Call it periodically. */
  public void tick() {
    refreshSpace();
    allocateSpareLogFile();
  }

  /** Refreshes {@link #hasSpace} and {@link #hasReserve}. */
  public void refreshSpace() {
    spareBytes = disk.getSpareBytes();
    hasReserve = spareBytes > 0 || disk.hasReserve();
  }

  private boolean isMarked(LogFile logFile) {
    return logFile.id == markedLogFileId;
  }

  private EndMark createEndMark(long logFileId) {
    return new EndMark(submittedPosition, highestCheckpointPosition, logFileId, true, lastSummary);
  }

  private void readRecords(
      List<FrameLocation> frames, long startPosition, Consumer<ByteReader> recordReader) {
    LogFile logFile = null;
    byte[] content = {};
    for (FrameLocation location : frames) {
      if (!location.logFile().equals(logFile)) {
        logFile = location.logFile();
        content = disk.readFile(logFile.name);
      }
      Frame frame = Frame.read(content, location.offset(), location.logFile().id);
      if (frame == null) {
        throw new IllegalStateException(
            "log file=" + location.logFile().name + " was damaged during the recovery");
      }
      var reader = new ByteReader(frame.payload());
      reader.skip((int) Math.max(0, startPosition - frame.position()));
      while (reader.hasRemaining()) {
        recordReader.accept(reader);
      }
    }
  }

  /** Registers all log files as used and returns their frames that end after the checkpoint. */
  private List<FrameLocation> readLogFiles(long checkpointPosition) {
    List<LogFile> logFiles = new ArrayList<>();
    List<FrameLocation> frames = new ArrayList<>();
    for (String name : disk.listFiles()) {
      if (!LOG_FILE_NAME.matcher(name).matches()) {
        continue;
      }
      var logFile = new LogFile(HexFormat.fromHexDigitsToLong(name, 0, 16));
      logFiles.add(logFile);
      byte[] content = disk.readFile(name);
      int offset = 0;
      int tailOffset = 0;
      while (offset < content.length) {
        Frame frame = Frame.read(content, offset, logFile.id);
        offset += frame == null ? Sectors.SECTOR_BYTES : frame.storedBytes();
        if (frame != null && frame.getEndPosition() > checkpointPosition) {
          frames.add(
              new FrameLocation(
                  logFile, offset - frame.storedBytes(), frame.position(), frame.getEndPosition()));
          logFile.endPosition = Math.max(logFile.endPosition, frame.getEndPosition());
          tailOffset = offset;
        }
      }
      int damageEnd = content.length < logFileBytes ? logFileBytes : Sectors.findDamageEnd(content);
      // If it were recycled, its invalid sectors would make a later tail uncertain.
      logFile.isObsolete = damageEnd > 0;
      hasUncertainTail |= isMarked(logFile) && damageEnd > tailOffset;
    }
    logFiles.sort(
        Comparator.<LogFile>comparingLong(logFile -> logFile.endPosition)
            .thenComparing(this::isMarked));
    usedLogFiles.addAll(logFiles);
    frames.sort(Comparator.comparingLong(FrameLocation::position));
    return frames;
  }

  private void packOpenFrame(int storedBytes) {
    if (submittedBlocks.length < storedBytes || submittedBlocks.length > MAX_IDLE_BUFFER_BYTES) {
      submittedBlocks = new byte[storedBytes];
    }
    Sectors.pack(openFrame.array(), openFrame.size(), submittedBlocks);
    if (openFrame.array().length > MAX_IDLE_BUFFER_BYTES) {
      openFrame = new ByteWriter().writeRaw(BLANK_HEADER);
    } else {
      openFrame.truncate(Frame.HEADER_BYTES);
    }
  }

  private void startWrite(LogFile logFile, int length) {
    isWriting = true;
    disk.write(
        logFile.name,
        logFileOffset,
        submittedBlocks,
        length,
        createEndMark(logFile.id),
        () -> completeWrite(logFile));
    logFileOffset += length;
  }

  private void completeWrite(LogFile logFile) {
    isWriting = false;
    markedLogFileId = logFile.id;
    durablePosition = submittedPosition;
    durabilityListener.run();
  }

  private void allocateSpareLogFile() {
    if (isAllocating || !(freeLogFiles.isEmpty() || isAllocationDue)) {
      return;
    }
    isAllocating = true;
    var logFile = new LogFile(random.nextLong());
    disk.createFile(
        logFile.name,
        logFileBytes,
        isCreated -> {
          isAllocating = false;
          hasAllocationFailed = !isCreated;
          if (isCreated) {
            addNewLogFile(logFile);
            flush();
          }
        });
  }

  private void addNewLogFile(LogFile logFile) {
    isAllocationDue = false;
    // The free log files are either all obsolete or none is.
    while (!freeLogFiles.isEmpty()
        && (freeLogFiles.element().isObsolete || freeLogFiles.size() >= freeLogFileLimit)) {
      disk.deleteFile(freeLogFiles.remove().name);
    }
    if (hasUnsyncedDeletion && !hasLeftObsoleteLogFiles()) {
      usedLogFiles.add(logFile);
      logFileOffset = 0;
      allocateSpareLogFile();
    } else {
      freeLogFiles.add(logFile);
    }
  }
}
