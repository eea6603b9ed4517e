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
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * A checksummed log of self-delimiting records, with group commit. A position counts the record
 * bytes since the log's creation. Confined to the shard's thread.
 *
 * <p>At most one {@link Frame} is being written, and it shares no block with another, so a crash
 * damages no synced frame. A gap before an intact frame or before the {@link EndMark} is therefore
 * lost data, and anything after both is a torn write that was never acknowledged.
 *
 * <p>Segments are prewritten and recycled, so that a sync changes no file metadata. They need no
 * order or header: each frame states its position, and a recycled segment's stale frames precede
 * the checkpoint.
 */
public final class WriteAheadLog {
  public static final int DEFAULT_SEGMENT_BYTES = 8 << 20;

  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9a-f]{16}\\.wal");
  private static final int MIN_FREE_SEGMENT_LIMIT = 8;
  private static final int MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int MAX_IDLE_BUFFER_BYTES = 4 << 20;
  private static final byte[] BLANK_HEADER = new byte[Frame.HEADER_BYTES];

  private static final class Segment {
    final long id;
    final String name;
    long endPosition;

    /** Whether the segment is to be deleted instead of recycled. */
    boolean isObsolete;

    Segment(long id) {
      this.id = id;
      name = HexFormat.of().toHexDigits(id) + ".wal";
    }
  }

  private final Disk disk;
  private final int segmentBytes;
  private final RandomGenerator random;
  private final Deque<Segment> usedSegments = new ArrayDeque<>();
  private final Deque<Segment> freeSegments = new ArrayDeque<>();
  private ByteWriter openFrame = new ByteWriter().writeRaw(BLANK_HEADER);
  private ByteWriter submittedFrame = new ByteWriter();
  private Runnable durabilityListener = () -> {};
  private long submittedPosition;
  private long durablePosition;
  private int segmentOffset;
  private boolean isAllocating;

  /** Whether a spare segment is needed, even if one is free. */
  private boolean isAllocationDue;

  private boolean hasUnsyncedDeletion;
  private long truncatedPosition;

  /** The highest checkpoint that was ever durable. It exceeds that of a rolled-back store. */
  private long highestCheckpointPosition;

  /** Covers the log between the last two checkpoints, since a new segment is written twice. */
  private int freeSegmentLimit = MIN_FREE_SEGMENT_LIMIT;

  private boolean hasAllocationFailed;
  private boolean hasFreeSpace = true;

  /** Creates a log that does no I/O before {@link #recover}. {@code random} names the segments. */
  public WriteAheadLog(Disk disk, int segmentBytes, RandomGenerator random) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    this.random = random;
    // The first frame opens another segment, so that it cannot mix with a torn tail.
    segmentOffset = segmentBytes;
  }

  /**
   * Opens the log and replays the records from {@code checkpointPosition} up to the first gap.
   *
   * @param recordReader reads exactly one record per call
   * @return false if synced records or a durable checkpoint are lost. Every recovery then fails in
   *     the same way, and skips new records, until a checkpoint passes the gap.
   */
  public boolean recover(long checkpointPosition, Consumer<ByteReader> recordReader) {
    List<Frame> frames = readSegments(checkpointPosition);
    EndMark storedMark = disk.readEndMark();
    EndMark mark = requireNonNullElse(storedMark, EndMark.ZERO);
    // Later records may depend on a snapshot that only the lost checkpoint held.
    boolean isIntact = checkpointPosition >= mark.checkpointPosition();
    long position = checkpointPosition;
    for (Frame frame : frames) {
      isIntact &= Math.max(frame.position(), checkpointPosition) == position;
      if (isIntact) {
        var reader = new ByteReader(frame.payload());
        reader.skip((int) (position - frame.position()));
        while (reader.hasRemaining()) {
          recordReader.accept(reader);
        }
      }
      position = Math.max(position, frame.getEndPosition());
    }
    // Without its mark a used log has an unknown end, which a gap of one byte records.
    boolean isMarkLost = storedMark == null && (position > 0 || !usedSegments.isEmpty());
    durablePosition = isMarkLost ? position + 1 : Math.max(position, mark.logPosition());
    submittedPosition = durablePosition;
    highestCheckpointPosition = Math.max(checkpointPosition, mark.checkpointPosition());
    disk.resetEndMark(createEndMark());
    truncate(checkpointPosition);
    tick();
    return isIntact && position == durablePosition;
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
   * Starts to write the buffered records, unless a write is in progress or no segment is available.
   * The owner calls this after each batch of appends and of durability notifications.
   */
  public void flush() {
    if (submittedPosition > durablePosition || getEndPosition() == submittedPosition) {
      return;
    }
    int length = openFrame.size();
    if (length > segmentBytes - segmentOffset) {
      if (freeSegments.isEmpty()) {
        return;
      }
      usedSegments.add(freeSegments.remove());
      segmentOffset = 0;
      allocateSpareSegment();
    }
    Segment segment = usedSegments.getLast();
    Frame.writeHeader(openFrame.array(), length, segment.id, submittedPosition);
    submittedPosition = getEndPosition();
    segment.endPosition = submittedPosition;
    disk.write(
        segment.name,
        segmentOffset,
        openFrame.array(),
        length,
        createEndMark(),
        this::completeWrite);
    segmentOffset += Disk.alignToBlock(length);
    swapBuffers();
  }

  /** Releases the segments that end at or before the durable {@code checkpointPosition}. */
  public void truncate(long checkpointPosition) {
    if (checkpointPosition > truncatedPosition) {
      freeSegmentLimit = Math.max(MIN_FREE_SEGMENT_LIMIT, usedSegments.size() + 1);
    }
    truncatedPosition = checkpointPosition;
    highestCheckpointPosition = Math.max(highestCheckpointPosition, checkpointPosition);
    while (freeSegments.size() > freeSegmentLimit) {
      disk.deleteFile(freeSegments.remove().name);
    }
    // A checkpoint may run ahead of the log, and the segment of the write in progress must stay.
    long releasedPosition = Math.min(checkpointPosition, durablePosition);
    while (usedSegments.size() > 1 && usedSegments.element().endPosition <= releasedPosition) {
      Segment segment = usedSegments.remove();
      if (!segment.isObsolete && freeSegments.size() < freeSegmentLimit) {
        freeSegments.add(segment);
      } else {
        disk.deleteFile(segment.name);
      }
    }
  }

  /**
   * Starts to replace every existing segment, so that no file keeps a record that is durable now.
   * The owner waits for {@link #hasLeftObsoleteSegments}, checkpoints and truncates, and then calls
   * {@link #finishReplacingSegments} until it returns true.
   */
  public void startReplacingSegments() {
    usedSegments.forEach(segment -> segment.isObsolete = true);
    freeSegments.forEach(segment -> segment.isObsolete = true);
    hasUnsyncedDeletion = true;
    isAllocationDue = true;
    allocateSpareSegment();
  }

  /** Returns whether new records go to a segment that is not obsolete. */
  public boolean hasLeftObsoleteSegments() {
    return !usedSegments.isEmpty() && !usedSegments.getLast().isObsolete;
  }

  /** Returns whether the obsolete segments are durably deleted, and otherwise works toward that. */
  public boolean finishReplacingSegments() {
    truncate(truncatedPosition);
    if (usedSegments.element().isObsolete || isAllocating) {
      return false;
    }
    if (hasUnsyncedDeletion) {
      // Creating a file syncs the directory, after the deletions that were requested before it.
      hasUnsyncedDeletion = false;
      isAllocationDue = true;
      allocateSpareSegment();
    }
    return !isAllocationDue;
  }

  /**
   * Returns whether the owner may accept more client data. The result turns false while prewritten
   * space remains for votes and for records in flight.
   */
  public boolean hasSpace() {
    return hasFreeSpace
        && !(hasAllocationFailed && freeSegments.isEmpty())
        && getEndPosition() - durablePosition < MAX_UNSYNCED_BYTES;
  }

  /**
   * Refreshes {@link #hasSpace}, retries a failed allocation and syncs the end mark. Call it
   * periodically.
   */
  public void tick() {
    hasFreeSpace = disk.hasFreeSpace();
    allocateSpareSegment();
    disk.syncEndMark();
  }

  private EndMark createEndMark() {
    return new EndMark(submittedPosition, highestCheckpointPosition);
  }

  /** Registers all segments as used and returns their frames that end after the checkpoint. */
  private List<Frame> readSegments(long checkpointPosition) {
    List<Segment> segments = new ArrayList<>();
    List<Frame> frames = new ArrayList<>();
    for (String name : disk.listFiles()) {
      if (!SEGMENT_NAME.matcher(name).matches()) {
        continue;
      }
      var segment = new Segment(HexFormat.fromHexDigitsToLong(name, 0, 16));
      segments.add(segment);
      byte[] content = disk.readFile(name);
      int offset = 0;
      while (offset < content.length) {
        Frame frame = Frame.read(content, offset, segment.id);
        int payloadLength = frame == null ? 0 : frame.payload().length;
        offset += Frame.alignToSector(Frame.HEADER_BYTES + payloadLength);
        if (frame != null && frame.getEndPosition() > checkpointPosition) {
          frames.add(frame);
          segment.endPosition = Math.max(segment.endPosition, frame.getEndPosition());
        }
      }
    }
    segments.sort(Comparator.comparingLong(segment -> segment.endPosition));
    usedSegments.addAll(segments);
    frames.sort(Comparator.comparingLong(Frame::position));
    return frames;
  }

  private void swapBuffers() {
    ByteWriter idleBuffer =
        submittedFrame.array().length > MAX_IDLE_BUFFER_BYTES ? new ByteWriter() : submittedFrame;
    submittedFrame = openFrame;
    idleBuffer.truncate(0);
    openFrame = idleBuffer.writeRaw(BLANK_HEADER);
  }

  private void completeWrite() {
    durablePosition = submittedPosition;
    durabilityListener.run();
  }

  private void allocateSpareSegment() {
    if (isAllocating || !(freeSegments.isEmpty() || isAllocationDue)) {
      return;
    }
    isAllocating = true;
    var segment = new Segment(random.nextLong());
    disk.createFile(
        segment.name,
        segmentBytes,
        isCreated -> {
          isAllocating = false;
          hasAllocationFailed = !isCreated;
          if (isCreated) {
            addNewSegment(segment);
            flush();
          }
        });
  }

  private void addNewSegment(Segment segment) {
    isAllocationDue = false;
    // The free segments are either all obsolete or none is.
    while (!freeSegments.isEmpty()
        && (freeSegments.element().isObsolete || freeSegments.size() >= freeSegmentLimit)) {
      disk.deleteFile(freeSegments.remove().name);
    }
    if (hasUnsyncedDeletion && !hasLeftObsoleteSegments()) {
      usedSegments.add(segment);
      segmentOffset = 0;
      allocateSpareSegment();
    } else {
      freeSegments.add(segment);
    }
  }
}
