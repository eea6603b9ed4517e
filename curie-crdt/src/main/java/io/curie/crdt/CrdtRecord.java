package io.curie.crdt;

import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state of one record: a dot store (Almeida, Shoker and Baquero, "Delta State
 * Replicated Data Types") whose causal context is its partition's vector, so a removal leaves no
 * tombstone. docs/data-model.md has the merge rules. Thread-safe.
 *
 * <p>An ordinary record is a single array, which is also its stored form. A larger one keeps its
 * entries in a {@link SegmentList}. The empty record has no bytes.
 *
 * <pre>
 * record = version flags vector(frontier) (segment | list(bytes(segment)))
 * </pre>
 */
public final class CrdtRecord {
  public static final CrdtRecord EMPTY = new CrdtRecord(new byte[0], null, null, 0);

  private static final int FLAGS_OFFSET = 1;
  private static final int FRONTIER_OFFSET = 2;

  private static final int IS_PRESENT = 1;
  private static final int IS_ERASED = 1 << 1;
  private static final int HAS_CONFLICTS = 1 << 2;
  private static final int HAS_ORPHAN_FLOORS = 1 << 3;
  private static final int IS_SEGMENTED = 1 << 4;

  /** Some field has several values, which may be equal. */
  private static final int HAS_OVERLAPS = 1 << 5;

  /** The whole encoding, or with a {@code segmentList} its part before the segments. */
  private final byte[] bytes;

  private final @Nullable SegmentList segmentList;

  /** Lets a successor refer to this record without retaining its bytes. */
  private final Object identity = new Object();

  private final @Nullable Object predecessorIdentity;
  private final long changedFieldMask;

  /** The parsed {@link #bytes} of an ordinary record. A race between threads only repeats work. */
  private @Nullable Segment segment;

  private CrdtRecord(
      byte[] bytes,
      @Nullable SegmentList segmentList,
      @Nullable Object predecessorIdentity,
      long changedFieldMask) {
    this.bytes = bytes;
    this.segmentList = segmentList;
    this.predecessorIdentity = predecessorIdentity;
    this.changedFieldMask = changedFieldMask;
  }

  /** Wraps the bytes of an ordinary record without copying or parsing them. */
  public static CrdtRecord fromBytes(byte[] bytes) {
    if (bytes.length == 0) {
      return EMPTY;
    }
    var reader = new ByteReader(bytes);
    Formats.checkVersion("record", reader);
    if ((reader.readByte() & IS_SEGMENTED) == 0) {
      return new CrdtRecord(bytes, null, null, 0);
    }
    VersionVector frontier = VersionVector.decode(reader);
    byte[] header = Arrays.copyOf(bytes, reader.position());
    List<byte[]> segments = reader.readList(ByteReader::readBytes);
    if (segments.isEmpty()) {
      throw new MalformedDataException("segmented record has no segment");
    }
    List<Entry> entries = Segments.decodeSegments(segments, frontier);
    return new CrdtRecord(header, SegmentList.of(segments, entries), null, 0);
  }

  /** Returns the encoding, which must not be modified. Only a large record has to assemble it. */
  public byte[] toBytes() {
    if (segmentList == null) {
      return bytes;
    }
    List<byte[]> segments = Arrays.asList(segmentList.segments());
    return new ByteWriter(getSizeBytes() + 4 * segments.size() + 16)
        .writeRaw(bytes)
        .writeList(segments, (segment, writer) -> writer.writeBytes(segment))
        .toByteArray();
  }

  /** Returns whether there is nothing to store. */
  public boolean isEmpty() {
    return bytes.length == 0;
  }

  /** Returns whether a read finds the record. */
  public boolean isPresent() {
    return hasFlag(IS_PRESENT);
  }

  public boolean isErased() {
    return hasFlag(IS_ERASED);
  }

  /** Returns whether a field is in conflict or an edit survived a concurrent delete. */
  public boolean hasConflicts() {
    return hasFlag(HAS_CONFLICTS);
  }

  /** Returns whether {@link #pruneFloors} has candidates. */
  public boolean hasOrphanFloors() {
    return hasFlag(HAS_ORPHAN_FLOORS);
  }

  /** Returns the approximate length of {@link #toBytes}, in constant time. */
  public int getSizeBytes() {
    return bytes.length + (segmentList == null ? 0 : segmentList.byteCount());
  }

  /**
   * Returns each actor's last sequence that changed this record since it was last empty. It may
   * differ between converged sites.
   */
  public VersionVector getFrontier() {
    Segment parsed = segment;
    if (parsed != null) {
      return parsed.getActors();
    }
    return isEmpty() ? VersionVector.EMPTY : VersionVector.decode(readFromFrontier());
  }

  /** Returns a hash of the content that is equal in converged sites; 0 if absent and not erased. */
  public long getDigest() {
    if (!isPresent() && !isErased()) {
      return 0;
    }
    long digest = 0;
    for (Entry entry : removeOrphanFloors(openReader().listAll())) {
      long contentHash =
          Hashing.farmHashFingerprint64()
              .hashBytes(entry.bytes(), entry.offset(), entry.getLength())
              .asLong();
      digest = Summary.mixBits(digest + contentHash);
      digest = Summary.mixBits(digest + entry.getDot().actor());
      digest = Summary.mixBits(digest + entry.getDot().sequence());
      digest = Summary.mixBits(digest + entry.stamp().timestampMillis());
    }
    return digest;
  }

  /**
   * Returns what a read of this record observes, in a partition that has applied {@code sequences}.
   */
  public ReadContext getContext(VersionVector sequences) {
    EntryReader reader = openReader();
    Summary summary = getSummary(reader);
    List<Entry> totals =
        summary.totalCount() == 0
            ? List.of()
            : Entries.filter(Entries.omitPlain(reader.listOutline()), Entry::isTotal);

    return new ReadContext(
        getFrontier(), sequences, getOldestSequences(), summary.idDigest(), totals);
  }

  /**
   * Returns whether this record, in a partition that has applied {@code sequences}, lacks a change
   * that {@code context} observed. Changes to other records do not count.
   */
  public boolean isBehind(ReadContext context, VersionVector sequences) {
    return !sequences.covers(context.getSequences())
        && (!sequences.covers(context.getFrontier())
            || openReader().listAll().stream()
                .anyMatch(
                    entry -> !entry.isFloor() && context.hasObservedDeletion(entry.getDot())));
  }

  /**
   * Returns the encoded {@link io.curie.protocol.RecordBody} of a present record.
   *
   * @param fields the fields to include, or null for all
   * @param siteNames the name of each site, by its index
   */
  public byte[] render(@Nullable List<FieldPath> fields, List<String> siteNames) {
    EntryReader reader = openReader();
    List<Entry> entries =
        fields == null
            ? removeOrphanFloors(reader.listAll())
            : Renderer.selectFields(reader, fields);
    boolean isDeleted = hasConflicts() && reader.findFirst(EntryKey.EXISTENCE_KEY) == null;
    return Renderer.render(entries, hasConflicts(), isDeleted, siteNames);
  }

  /**
   * Returns the effect of {@code mutation} on this record.
   *
   * @param context limits the removals to what it observed; this record must not be {@link
   *     #isBehind behind} it
   * @throws CurieException for {@code type_mismatch}, {@code precondition_failed}, {@code
   *     too_large}, {@code erased}, and {@code invalid_request} if a counter would overflow
   */
  public Delta evaluate(
      Mutation mutation, @Nullable ReadContext context, Dot dot, long timestampMillis) {
    var stamp = new Stamp(dot, Math.clamp(timestampMillis, 0, Segment.MAX_TIMESTAMP));
    return new DeltaBuilder(this, context, stamp).build(mutation);
  }

  /**
   * Returns the record after {@code delta}, or this instance if the delta has no effect. Each delta
   * must be applied once, after all that its origin had applied.
   */
  public CrdtRecord apply(Delta delta) {
    if (delta.isEmpty() || (isErased() && !delta.isErasure())) {
      return this;
    }
    if (isEmpty() || delta.isErasure()) {
      return rewrite(delta);
    }
    if (segmentList == null) {
      return splice(getSegment(), delta);
    }
    VersionVector frontier = getFrontier();
    VersionVector newFrontier = frontier.including(delta.getDot());
    // Segments refer to actors by their index in the frontier, so a new actor rewrites them all.
    if (newFrontier.size() != frontier.size()) {
      return rewrite(delta);
    }
    SegmentList newList = segmentList.apply(delta, frontier);
    if (newList.segments().length < 2) {
      List<Entry> after = Segments.decodeSegments(Arrays.asList(newList.segments()), frontier);
      return create(newFrontier, after, delta.getFieldMask());
    }
    return newList.equals(segmentList) ? this : create(newFrontier, newList, delta.getFieldMask());
  }

  /** Returns this record's state for a receiver that has applied {@code receiverSequences}. */
  public RecordDiff diff(VersionVector receiverSequences) {
    // An erasure is always sent in full, so that it reaches even a restored backup.
    VersionVector seen = isErased() ? VersionVector.EMPTY : receiverSequences;
    return RecordDiff.create(openReader().listAll(), getFrontier(), seen);
  }

  /**
   * Merges another site's state, and returns this instance if that has no effect.
   *
   * @param localSequences what this partition has applied; covers the vector given to {@link #diff}
   * @param remoteSequences what the source partition had applied when it created {@code diff}
   */
  public CrdtRecord join(
      VersionVector localSequences, RecordDiff diff, VersionVector remoteSequences) {
    List<Entry> before = openReader().listAll();
    List<Entry> after = diff.join(before, localSequences, remoteSequences);
    return isUnchanged(before, after)
        ? this
        : create(getFrontier().max(diff.getFrontier()), after, -1);
  }

  /**
   * Removes each floor without a total whose run has provably ended.
   *
   * @param isSeenByOwner given a run's actor and a floor's dot, whether this partition has applied
   *     all that the actor wrote before it applied the floor
   */
  public CrdtRecord pruneFloors(BiPredicate<Integer, Dot> isSeenByOwner) {
    if (!hasOrphanFloors()) {
      return this;
    }
    List<Entry> before = openReader().listAll();
    List<Entry> after =
        Entries.removeOrphanFloors(
            before, floor -> isSeenByOwner.test(Counters.getRunOwner(floor), floor.getDot()));
    return isUnchanged(before, after) ? this : create(getFrontier(), after, 0);
  }

  /** Omits the content, which is patient data. */
  @Override
  public String toString() {
    return "CrdtRecord[sizeBytes=" + getSizeBytes() + ", frontier=" + getFrontier() + "]";
  }

  EntryReader openReader() {
    if (isEmpty()) {
      return new EntryReader(List.of());
    }
    return segmentList == null
        ? new EntryReader(getSegment())
        : new EntryReader(segmentList.segments(), getFrontier());
  }

  Summary getSummary(EntryReader reader) {
    return segmentList == null ? Summary.of(reader.listAll()) : segmentList.summary();
  }

  /** Returns a superset of the fields that differ from {@code before}, as a field mask. */
  long getChangedFieldMask(CrdtRecord before) {
    if (before.identity.equals(identity)) {
      return 0;
    }
    return before.identity.equals(predecessorIdentity) ? changedFieldMask : -1;
  }

  private VersionVector getOldestSequences() {
    if (segmentList != null) {
      return segmentList.oldestSequences();
    }
    return isEmpty() ? VersionVector.EMPTY : getSegment().getOldestSequences();
  }

  private Segment getSegment() {
    Segment parsed = segment;
    if (parsed == null) {
      ByteReader reader = readFromFrontier();
      VersionVector frontier = VersionVector.decode(reader);
      parsed = new Segment(bytes, reader.position(), frontier);
      segment = parsed;
    }
    return parsed;
  }

  /** Applies {@code delta} to an ordinary record, and decodes only the entries that it touches. */
  private CrdtRecord splice(Segment source, Delta delta) {
    long touched = delta.findTouchedEntries(source);
    List<Entry> before = source.select(touched);
    List<Entry> after = delta.applyTo(before, delta.getEntries());
    if (isUnchanged(before, after)) {
      return this;
    }
    int entryCount = source.size() - before.size() + after.size();
    int byteCount = bytes.length - Segments.getLength(before) + Segments.estimateSize(after);
    if (entryCount == 0 || entryCount > Segment.MAX_ENTRY_COUNT || byteCount > Segments.MAX_BYTES) {
      return rewrite(delta);
    }
    VersionVector frontier = source.getActors().including(delta.getDot());
    var writer = new ByteWriter(byteCount + source.size());
    frontier.encode(writer.writeRaw(bytes, 0, FRONTIER_OFFSET));
    SegmentWriter.splice(source, touched, after, frontier, writer);
    var result = new CrdtRecord(writer.toByteArray(), null, identity, delta.getFieldMask());
    // The flags stay if the keys do, and no touched value may compete with another.
    if ((hasFlag(HAS_OVERLAPS) && (touched & ~source.getPlainEntries()) != 0)
        || !Entries.isPairwise(before, after, (left, right) -> left.compareKey(right) == 0)) {
      result.bytes[FLAGS_OFFSET] =
          (byte) getFlags(result.openReader(), Summary.of(result.getSegment()));
    }
    return result;
  }

  /** Applies {@code delta} by decoding and encoding all entries. */
  private CrdtRecord rewrite(Delta delta) {
    List<Entry> before = openReader().listAll();
    List<Entry> after = delta.applyTo(before, delta.getEntries());
    return isUnchanged(before, after)
        ? this
        : create(getFrontier().including(delta.getDot()), after, delta.getFieldMask());
  }

  private CrdtRecord create(VersionVector frontier, List<Entry> entries, long fieldMask) {
    if (entries.isEmpty()) {
      return EMPTY;
    }
    if (!Segments.fitsInSegment(entries)) {
      List<byte[]> segments = Segments.encodeSegments(entries, frontier);
      return create(frontier, SegmentList.of(segments, entries), fieldMask);
    }
    int flags =
        Entries.isErased(entries)
            ? IS_ERASED
            : getFlags(new EntryReader(entries), Summary.of(entries));
    var writer = new ByteWriter(Segments.estimateSize(entries) + 10 * frontier.size());
    frontier.encode(writer.writeByte(Formats.VERSION).writeByte(flags));
    SegmentWriter.write(entries, frontier, writer);
    return new CrdtRecord(writer.toByteArray(), null, identity, fieldMask);
  }

  private CrdtRecord create(VersionVector frontier, SegmentList list, long fieldMask) {
    int flags = IS_SEGMENTED | getFlags(new EntryReader(list.segments(), frontier), list.summary());
    var writer = new ByteWriter().writeByte(Formats.VERSION).writeByte(flags);
    frontier.encode(writer);
    return new CrdtRecord(writer.toByteArray(), list, identity, fieldMask);
  }

  private static int getFlags(EntryReader reader, Summary summary) {
    if (summary.visibleCount() == 0) {
      return HAS_ORPHAN_FLOORS;
    }
    boolean hasConflicts =
        reader.findFirst(EntryKey.EXISTENCE_KEY) == null
            || summary.conflictCount() > 0
            || (summary.overlapCount() > 0
                && !Renderer.listConflicts(
                        Entries.removeOrphanFloors(
                            Entries.omitPlain(reader.listOutline()), _ -> true))
                    .isEmpty());
    return IS_PRESENT
        | (summary.overlapCount() > 0 ? HAS_OVERLAPS : 0)
        | (hasConflicts ? HAS_CONFLICTS : 0)
        | (summary.orphanCount() > 0 ? HAS_ORPHAN_FLOORS : 0);
  }

  private static boolean isUnchanged(List<Entry> before, List<Entry> after) {
    return Entries.isPairwise(
        before,
        after,
        (left, right) -> left.ordinal() == right.ordinal() && left.getDot().equals(right.getDot()));
  }

  private List<Entry> removeOrphanFloors(List<Entry> entries) {
    return hasOrphanFloors() ? Entries.removeOrphanFloors(entries, _ -> true) : entries;
  }

  private boolean hasFlag(int flag) {
    return !isEmpty() && (bytes[FLAGS_OFFSET] & flag) != 0;
  }

  private ByteReader readFromFrontier() {
    return new ByteReader(bytes, FRONTIER_OFFSET, bytes.length - FRONTIER_OFFSET);
  }
}
