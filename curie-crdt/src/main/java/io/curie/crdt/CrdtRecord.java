package io.curie.crdt;

import static io.curie.crdt.RecordFlags.HAS_CONFLICTS;
import static io.curie.crdt.RecordFlags.HAS_EXACT_FLAGS;
import static io.curie.crdt.RecordFlags.HAS_ORPHAN_FLOORS;
import static io.curie.crdt.RecordFlags.HAS_OVERLAPS;
import static io.curie.crdt.RecordFlags.HAS_RESOLUTIONS;
import static io.curie.crdt.RecordFlags.IS_ERASED;
import static io.curie.crdt.RecordFlags.IS_FRAGMENTED;
import static io.curie.crdt.RecordFlags.IS_PRESENT;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.RecordContent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state of one record: a dot store (Almeida, Shoker and Baquero, "Delta State
 * Replicated Data Types") whose causal context is its partition's vector, so a removed value leaves
 * no tombstone; {@link Existence} describes that of a delete. docs/data-model.md has the merge
 * rules. Thread-safe.
 *
 * <p>An ordinary record is a single array, which is also its stored form. A larger one keeps its
 * entries in a {@link FragmentList}. The empty record has no bytes.
 *
 * <pre>
 * record = version flags vector(frontier) [bytes(suppressed entries)] (fragment | fragment list)
 * </pre>
 */
public final class CrdtRecord {
  public static final CrdtRecord EMPTY = new CrdtRecord(new byte[0], 0, null, null, null, 0);

  /**
   * In {@link #pruneFloors}, the owner of a tombstone or a {@link Cancellation}, which any site may
   * need. No actor has it.
   */
  public static final int ALL_OWNERS = -1;

  private static final int FLAGS_OFFSET = 1;
  private static final int FRONTIER_OFFSET = 2;

  /** The whole encoding, or with a {@code fragmentList} its part before the fragments. */
  private final byte[] bytes;

  /** The used part of {@link #bytes}, which is all of it unless the record borrows a buffer. */
  private final int length;

  private final @Nullable RecordBuffer buffer;
  private final @Nullable FragmentList fragmentList;

  /** Lets a successor refer to this record without retaining its bytes. */
  private final Object identity = new Object();

  private final @Nullable Object predecessorIdentity;
  private final long changedFieldMask;

  /** Keeps what has been parsed. A race between threads only repeats work. */
  private @Nullable EntryReader reader;

  /** Caches {@link #hasConflicts} of a record without {@link RecordFlags#HAS_EXACT_FLAGS}. */
  private @Nullable Boolean computedHasConflicts;

  private CrdtRecord(
      byte[] bytes,
      int length,
      @Nullable RecordBuffer buffer,
      @Nullable FragmentList fragmentList,
      @Nullable Object predecessorIdentity,
      long changedFieldMask) {
    this.bytes = bytes;
    this.length = length;
    this.buffer = buffer;
    this.fragmentList = fragmentList;
    this.predecessorIdentity = predecessorIdentity;
    this.changedFieldMask = changedFieldMask;
  }

  /** Decodes a record. An ordinary one wraps {@code bytes} without copying or parsing them. */
  public static CrdtRecord fromBytes(byte[] bytes) {
    return decode(bytes, bytes.length, null);
  }

  static CrdtRecord decode(byte[] bytes, int length, @Nullable RecordBuffer buffer) {
    if (length == 0) {
      return EMPTY;
    }
    var reader = new ByteReader(bytes, 0, length);
    Formats.checkVersion("record", reader);
    if ((reader.readByte() & IS_FRAGMENTED) == 0) {
      return new CrdtRecord(bytes, length, buffer, null, null, 0);
    }
    readHeader(reader, bytes[FLAGS_OFFSET]);
    byte[] header = Arrays.copyOf(bytes, reader.position());
    return new CrdtRecord(header, header.length, null, FragmentList.decode(reader), null, 0);
  }

  /** Returns the encoding, which must not be modified. Only a fragmented record assembles it. */
  public byte[] toBytes() {
    if (fragmentList == null) {
      return buffer == null ? bytes : Arrays.copyOf(bytes, length);
    }
    var writer = new ByteWriter(getSizeBytes() + 4 * fragmentList.fragments().size() + 256);
    fragmentList.encode(writer.writeRaw(bytes));
    return writer.toByteArray();
  }

  /** Returns a view of {@link #toBytes}, which spares a record that borrows a buffer the copy. */
  public ByteBuffer toByteBuffer() {
    return fragmentList == null ? ByteBuffer.wrap(bytes, 0, length) : ByteBuffer.wrap(toBytes());
  }

  /** Returns whether an update shares the unchanged parts of this record instead of copying it. */
  public boolean isFragmented() {
    return fragmentList != null;
  }

  /** Returns whether there is nothing to store. */
  public boolean isEmpty() {
    return length == 0;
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
    if (hasFlag(HAS_EXACT_FLAGS | HAS_CONFLICTS) || !isPresent()) {
      return hasFlag(HAS_CONFLICTS);
    }
    if (computedHasConflicts == null) {
      computedHasConflicts = RecordFlags.hasConflicts(openReader(), hasFlag(HAS_OVERLAPS));
    }
    return computedHasConflicts;
  }

  boolean hasOrphanFloors() {
    return hasFlag(HAS_ORPHAN_FLOORS);
  }

  /** Returns whether {@link #pruneFloors} has candidates. */
  public boolean hasPruningCandidates() {
    if (!hasOrphanFloors()) {
      return false;
    }
    if (!isPresent()) {
      return true;
    }
    return OrphanFloors.hasCandidate(
        this, listStoredOutline(), Existence.needsTombstones(openReader()));
  }

  public boolean hasTombstone() {
    return hasOrphanFloors() && !Existence.listTombstones(openReader()).isEmpty();
  }

  /** Returns the size that the limit of a record applies to. It is equal in all replicas. */
  public long getDataSizeBytes() {
    return getSummary().dataSize();
  }

  /** Like {@link #getSizeBytes}, but equal in all replicas. It decodes all entries. */
  public int computeLogicalSizeBytes() {
    return Fragments.estimateSize(listStoredEntries());
  }

  /**
   * Returns the approximate length of {@link #toBytes}, in constant time. It can differ between
   * replicas, which may split a record into different fragments.
   */
  public int getSizeBytes() {
    return length + (fragmentList == null ? 0 : fragmentList.byteCount());
  }

  /**
   * Returns each actor's last sequence that changed this record since it was last empty. It may
   * differ between converged sites.
   */
  public VersionVector getFrontier() {
    return openReader().getActors();
  }

  /** Returns a hash of the content that is equal in converged sites; 0 if absent and not erased. */
  public long getDigest() {
    if (!isPresent() && !isErased()) {
      return 0;
    }
    return hasFlag(HAS_ORPHAN_FLOORS | HAS_RESOLUTIONS)
        ? Entries.computeDigest(removeOrphanFloors(listStoredEntries()))
        : Entries.computeDigest(openReader());
  }

  /** Like {@link #getDigest}, but it also covers the conflict flag, which each replica derives. */
  public long getDigestWithFlags() {
    return hasConflicts() ? Summary.mixBits(getDigest()) : getDigest();
  }

  /**
   * Returns what a read of this record observes, in a partition that has applied {@code sequences}.
   *
   * @param fields the fields that the read returns, or null for all
   */
  public ReadContext getContext(VersionVector sequences, @Nullable Projection fields) {
    boolean mayHaveTotals = fragmentList == null || fragmentList.summary().totalCount() > 0;
    List<Entry> counterEntries = mayHaveTotals ? openReader().listCounterEntries() : List.of();
    List<Entry> observedTotals = List.of();
    if (!counterEntries.isEmpty()) {
      observedTotals = new ArrayList<>(removeOrphanFloors(counterEntries));
      observedTotals.replaceAll(IncrementTimes::removeTimes);
    }
    long stateDigest = getStateDigest();
    return new ReadContext(
        getFrontier(),
        sequences,
        getOldestSequences(),
        stateDigest,
        computeStateTag(stateDigest),
        observedTotals,
        ObservedValues.ofRead(this, fields),
        ReadScope.ofRead(this, fields),
        ReadContext.NO_BRANCH_IDS);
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
  public byte[] render(@Nullable Projection fields, List<String> siteNames) {
    return new Renderer(this, Renderer.allocateBuffer(this, fields)).render(fields, siteNames);
  }

  /** Returns all values of a present record. Unlike {@link #render}, it abbreviates no conflict. */
  public RecordContent toContent() {
    var renderer = new Renderer(this, Renderer.allocateBuffer(this, null));
    renderer.disableAbbreviation();
    return RecordContent.fromBody(renderer.render(null, List.of()));
  }

  /**
   * Returns the effect of {@code mutation} on this record.
   *
   * @param context limits the removals to what it observed; this record must not be {@link
   *     #isBehind behind} it
   * @throws CurieException for {@code context_required}, {@code type_mismatch}, {@code
   *     precondition_failed}, {@code too_large}, {@code erased}, and {@code invalid_request} if a
   *     counter would overflow
   */
  public Delta evaluate(
      Mutation mutation, @Nullable ReadContext context, Dot dot, long timestampMillis) {
    return evaluate(mutation, context, dot, timestampMillis, 0, getFrontier());
  }

  /**
   * As above, but an increment continues only a counter run whose total follows {@code
   * restartSequence}, so that no run is continued on both sides of a {@link Fork}.
   *
   * @param sequences what the partition has applied
   */
  public Delta evaluate(
      Mutation mutation,
      @Nullable ReadContext context,
      Dot dot,
      long timestampMillis,
      long restartSequence,
      VersionVector sequences) {
    var stamp = new Stamp(dot, Math.clamp(timestampMillis, 0, Fragment.MAX_TIMESTAMP));
    return MutationEvaluator.evaluate(this, mutation, context, stamp, restartSequence, sequences);
  }

  /**
   * Like {@link #evaluate}, also for an import. The deltas have consecutive dots, and none is
   * empty.
   */
  public List<Delta> evaluateAll(
      Mutation mutation,
      @Nullable ReadContext context,
      Dot firstDot,
      long timestampMillis,
      long restartSequence,
      VersionVector sequences) {
    if (mutation instanceof Mutation.Recorded recorded) {
      return RecordedWrite.evaluateWrite(
          recorded, this, context, firstDot, timestampMillis, restartSequence, sequences, null);
    }
    if (mutation instanceof Mutation.Revert revert) {
      return AccessEntries.removeOutdated(
          this, RevertPlan.fromBytes(revert.plan()).listDeltas(this, firstDot, timestampMillis));
    }
    if (mutation instanceof Mutation.Copy || mutation instanceof Mutation.CopyHistory) {
      return CopySteps.evaluateMutation(this, mutation, firstDot);
    }
    if (mutation instanceof Mutation.Restricted restricted) {
      Mutation write = restricted.mutation();
      return new RecordAccess(restricted.restriction())
          .evaluateWrite(
              this,
              restricted,
              context,
              read ->
                  evaluateAll(write, read, firstDot, timestampMillis, restartSequence, sequences));
    }
    if (mutation instanceof Mutation.Import row) {
      return AccessEntries.removeOutdated(
          this,
          new ImportEvaluator(
                  this, row, context, firstDot, timestampMillis, restartSequence, sequences)
              .listDeltas());
    }
    Delta delta =
        evaluate(mutation, context, firstDot, timestampMillis, restartSequence, sequences);
    return delta.isEmpty() ? List.of() : AccessEntries.removeOutdated(this, List.of(delta));
  }

  /**
   * Returns the record after {@code delta}, or this instance if the delta has no effect. Each delta
   * must be applied once, after all that its origin had applied.
   */
  public CrdtRecord apply(Delta delta) {
    return applyAll(List.of(delta), null);
  }

  /** Like an {@link #apply} of each of {@code deltas}, but the result is a direct successor. */
  public CrdtRecord applyAll(List<Delta> deltas) {
    return applyAll(deltas, null);
  }

  /** As above, but the result may borrow {@code output}, which this record must not borrow. */
  public CrdtRecord applyAll(List<Delta> deltas, @Nullable RecordBuffer output) {
    var edit = new RecordEdit(this, output == null ? new SlotTablePool() : output.tables);
    for (int index = 0; index < deltas.size(); index++) {
      edit.applyDelta(deltas.get(index));
    }
    CrdtRecord result = edit.finish(output);
    if (result.equals(this) || result.isEmpty() || identity.equals(result.predecessorIdentity)) {
      return result;
    }
    var successor =
        new CrdtRecord(
            result.bytes,
            result.length,
            result.buffer,
            result.fragmentList,
            identity,
            edit.getFieldMask());
    successor.reader = result.reader;
    return successor;
  }

  /** Returns this record's state for a receiver that has applied {@code receiverSequences}. */
  public RecordDiff diff(VersionVector receiverSequences) {
    // An erasure is always sent in full, so that it reaches even a restored backup.
    VersionVector seen = isErased() ? VersionVector.EMPTY : receiverSequences;
    return RecordDiff.create(listStoredEntries(), getFrontier(), seen);
  }

  /**
   * Merges another site's state, and returns this instance if that has no effect.
   *
   * @param localSequences what this partition has applied; covers the vector given to {@link #diff}
   * @param remoteSequences what the source partition had applied when it created {@code diff}
   */
  public CrdtRecord join(
      VersionVector localSequences, RecordDiff diff, VersionVector remoteSequences) {
    CrdtRecord joined = DiffJoin.tryJoinFragment(this, localSequences, diff, remoteSequences);
    return joined == null ? joinEntries(localSequences, diff, remoteSequences) : joined;
  }

  /** Like {@link #join}, but it decodes and encodes all entries. */
  CrdtRecord joinEntries(
      VersionVector localSequences, RecordDiff diff, VersionVector remoteSequences) {
    List<Entry> before = listStoredEntries();
    List<Entry> after = diff.join(before, localSequences, remoteSequences);
    return isUnchanged(before, after)
        ? this
        : create(getFrontier().max(diff.getFrontier()), after, Entries.getFieldMask(before, after));
  }

  /**
   * Removes each floor without a total whose run has provably ended, and each tombstone that no
   * {@code keep} can be concurrent with, unless the record is marked or kept.
   *
   * @param isSeenByOwner given a run's actor and a floor's dot, whether this partition has applied
   *     all that the actor wrote before it applied the floor
   */
  public CrdtRecord pruneFloors(BiPredicate<Integer, Dot> isSeenByOwner) {
    return pruneFloors(isSeenByOwner, _ -> true);
  }

  /** As above, but keeps the floors of the runs whose first dot fails {@code isRunPrunable}. */
  public CrdtRecord pruneFloors(
      BiPredicate<Integer, Dot> isSeenByOwner, Predicate<Dot> isRunPrunable) {
    if (!hasOrphanFloors()) {
      return this;
    }
    List<Entry> before = listStoredEntries();
    boolean needsTombstones = isPresent() && Existence.needsTombstones(openReader());
    List<Entry> after =
        OrphanFloors.prune(this, before, needsTombstones, isSeenByOwner, isRunPrunable);
    return isUnchanged(before, after) ? this : create(getFrontier(), after, 0);
  }

  /** Omits the content, which is patient data. */
  @Override
  public String toString() {
    return "CrdtRecord[sizeBytes=" + getSizeBytes() + ", frontier=" + getFrontier() + "]";
  }

  /** Returns whether both records have the same bytes, and so the same behavior. */
  @SuppressWarnings("ReferenceEquality") // Spares a shared list its encoding.
  public boolean hasSameEncoding(CrdtRecord other) {
    return Arrays.equals(bytes, 0, length, other.bytes, 0, other.length)
        && (fragmentList == other.fragmentList || Arrays.equals(toBytes(), other.toBytes()));
  }

  /** Returns this record, or a copy if it borrows a buffer. */
  public CrdtRecord toOwned() {
    return buffer == null ? this : fromBytes(toBytes());
  }

  /** Returns the entries that replicate: the visible and the suppressed ones. */
  List<Entry> listStoredEntries() {
    return getSuppressedEntries().addTo(openReader().listAll());
  }

  /** Like {@link #listStoredEntries}, for {@link EntryReader#listOutline}. */
  private List<Entry> listStoredOutline() {
    return getSuppressedEntries().addTo(openReader().listOutline());
  }

  /** See {@link ChangeFrontier}. */
  VersionVector getChangeFrontier() {
    return hasOrphanFloors() ? ChangeFrontier.compute(this, listStoredOutline()) : getFrontier();
  }

  boolean isDeletedConcurrently() {
    return hasConflicts() && Existence.isDeletedConcurrently(openReader());
  }

  /**
   * Returns a hash that every change alters, even one that was undone. It is equal in converged
   * sites.
   */
  long computeStateTag(long stateDigest) {
    return Summary.mixBits(
        stateDigest + RemovalEntries.computeDigest(this) + (isDeletedConcurrently() ? 1 : 0));
  }

  /**
   * Like {@link #computeStateTag}, but it can differ between converged sites. Until format version
   * 5, it was the entity tag.
   */
  long computeLocalStateTag(long stateDigest) {
    return stateDigest
        + Summary.mixBits(getChangeFrontier().getSum())
        + (isDeletedConcurrently() ? 1 : 0);
  }

  /** Returns whether the record has a conflict or a discarded value. */
  boolean hasCompetingValues() {
    return hasConflicts() || hasFlag(HAS_RESOLUTIONS);
  }

  SuppressedEntries getSuppressedEntries() {
    if (!hasFlag(HAS_RESOLUTIONS)) {
      return SuppressedEntries.NONE;
    }
    ByteReader header = openHeader();
    return SuppressedEntries.decode(header, VersionVector.decode(header));
  }

  /** Returns a reader of the visible entries. */
  EntryReader openReader() {
    EntryReader opened = reader;
    if (opened == null) {
      opened = createReader();
      reader = opened;
    }
    return opened;
  }

  Summary getSummary() {
    return fragmentList == null ? Summary.of(openReader().listAll()) : fragmentList.summary();
  }

  /** Returns a hash of the visible entries' ids, which reads no value. */
  public long getIdDigest() {
    return fragmentList != null || openReader().getFragmentCount() == 0 || hasOrphanFloors()
        ? getSummary().idDigest()
        : Summary.sumIdHashes(openReader().getFragment(0));
  }

  /**
   * Returns a hash of the visible entries' ids, keys and values. It is equal in converged sites.
   */
  long getStateDigest() {

    EntryReader entries = openReader();

    long digest =
        getIdDigest()
            + (fragmentList == null
                ? ContentDigest.compute(entries)
                : fragmentList.contentDigest().getSum(entries));
    if (hasOrphanFloors()) {
      List<Entry> outline = entries.listOutline();
      digest -=
          ContentDigest.sumHashes(outline) - ContentDigest.sumHashes(removeOrphanFloors(outline));
    }
    return digest;
  }

  /** Returns a superset of the fields that differ from {@code before}, as a field mask. */
  long getChangedFieldMask(CrdtRecord before) {
    if (before.identity.equals(identity)) {
      return 0;
    }
    return before.identity.equals(predecessorIdentity) ? changedFieldMask : -1;
  }

  private VersionVector getOldestSequences() {
    if (fragmentList != null) {
      return fragmentList.oldestSequences();
    }
    return openReader().getFragmentCount() == 0
        ? VersionVector.EMPTY
        : openReader().getFragment(0).getOldestSequences();
  }

  private EntryReader createReader() {
    if (isEmpty()) {
      return EntryReader.EMPTY;
    }
    ByteReader header = openHeader();
    VersionVector frontier = readHeader(header, bytes[FLAGS_OFFSET]);
    if (fragmentList != null) {
      return new EntryReader(fragmentList.fragments(), frontier);
    }
    return header.hasRemaining()
        ? new EntryReader(new Fragment(header, frontier, buffer))
        : new EntryReader(FragmentArray.EMPTY, frontier);
  }

  private ByteReader openHeader() {
    return new ByteReader(bytes, FRONTIER_OFFSET, length - FRONTIER_OFFSET);
  }

  /** Reads the header after its {@code flags}, and returns the frontier. */
  private static VersionVector readHeader(ByteReader header, int flags) {
    VersionVector frontier = VersionVector.decode(header);
    if ((flags & HAS_RESOLUTIONS) != 0) {
      SuppressedEntries.skip(header);
    }
    return frontier;
  }

  @Nullable FragmentList getFragmentList() {
    return fragmentList;
  }

  /** Returns the next version of this fragmented record. {@code frontier} has the same actors. */
  CrdtRecord replaceFragments(
      VersionVector frontier, FragmentList list, SuppressedEntries suppressed, long fieldMask) {
    EntryReader newReader = openReader().replaceFragments(list.fragments(), frontier);
    return list.isSmall()
        ? create(frontier, newReader.listAll(), suppressed, fieldMask)
        : create(list, newReader, suppressed, fieldMask);
  }

  /** Applies {@code delta} by decoding and encoding all entries. */
  CrdtRecord rewrite(Delta delta) {
    List<Entry> before = listStoredEntries();
    List<Entry> after = delta.applyTo(before, delta.listEntries());
    return isUnchanged(before, after)
        ? this
        : create(getFrontier().including(delta.getDot()), after, delta.getFieldMask());
  }

  private CrdtRecord create(VersionVector frontier, List<Entry> stored, long fieldMask) {
    if (!Entries.containsResolution(stored)) {
      return create(frontier, stored, SuppressedEntries.NONE, fieldMask);
    }
    var merge = new ResolutionMerge(stored);
    return create(frontier, merge.getVisibleEntries(), merge.getSuppressedEntries(), fieldMask);
  }

  private CrdtRecord create(
      VersionVector frontier, List<Entry> visible, SuppressedEntries suppressed, long fieldMask) {
    if (Fragments.fitsInFragment(visible)) {
      return createSuccessor(frontier, SlotTable.of(visible), suppressed, fieldMask, null);
    }
    FragmentList list = FragmentList.of(visible, frontier);
    return create(list, new EntryReader(list.fragments(), frontier), suppressed, fieldMask);
  }

  /** Encodes the next version of this record, in {@code output} if that is given and suffices. */
  CrdtRecord createSuccessor(
      VersionVector frontier,
      SlotTable visible,
      SuppressedEntries suppressed,
      long fieldMask,
      @Nullable RecordBuffer output) {
    if (visible.size() == 0 && suppressed.isEmpty()) {
      return EMPTY;
    }
    if (!visible.fitsInFragment()) {
      return create(frontier, visible.listEntries(), suppressed, fieldMask);
    }
    boolean keepsFlags =
        !visible.mayChangeFlags() && hasFlag(HAS_EXACT_FLAGS) && !hasOrphanFloors();
    int flags =
        keepsFlags
            ? bytes[FLAGS_OFFSET] & 0xFF
            : RecordFlags.tryCompute(visible, !suppressed.isEmpty());
    // Only suppressed entries or hundreds of actors make a header large.
    boolean fits =
        suppressed.isEmpty()
            && visible.getMaxFragmentBytes() + FRONTIER_OFFSET + frontier.getMaxSizeBytes()
                <= RecordBuffer.CAPACITY_BYTES;
    RecordBuffer target = fits ? output : null;
    ByteWriter writer = target == null ? visible.openOutput() : target.openWriter();
    writeHeader(
        flags == RecordFlags.UNKNOWN ? 0 : flags | HAS_EXACT_FLAGS, frontier, suppressed, writer);
    visible.writeFragment(frontier, writer);
    byte[] encoded = target == null ? writer.toByteArray() : writer.array();
    var result = new CrdtRecord(encoded, writer.size(), target, null, identity, fieldMask);
    if (flags == RecordFlags.UNKNOWN) {
      result.initializeFlags();
    }
    return result;
  }

  private CrdtRecord create(
      FragmentList list, EntryReader listReader, SuppressedEntries suppressed, long fieldMask) {
    byte[] header =
        writeHeader(0, listReader.getActors(), suppressed, new ByteWriter()).toByteArray();
    var result = new CrdtRecord(header, header.length, null, list, identity, fieldMask);
    result.reader = listReader;
    result.initializeFlags();
    return result;
  }

  private static ByteWriter writeHeader(
      int flags, VersionVector frontier, SuppressedEntries suppressed, ByteWriter writer) {
    writer.writeByte(Formats.VERSION);
    frontier.encode(writer.writeByte(suppressed.isEmpty() ? flags : flags | HAS_RESOLUTIONS));
    if (!suppressed.isEmpty()) {
      suppressed.encode(writer, frontier);
    }
    return writer;
  }

  /** Completes a new record, before it is published. */
  private void initializeFlags() {
    int layoutFlags =
        (bytes[FLAGS_OFFSET] & HAS_RESOLUTIONS) | (isFragmented() ? IS_FRAGMENTED : 0);
    bytes[FLAGS_OFFSET] =
        (byte)
            (layoutFlags
                | HAS_EXACT_FLAGS
                | RecordFlags.compute(openReader(), getSummary(), hasFlag(HAS_RESOLUTIONS)));
  }

  private static boolean isUnchanged(List<Entry> before, List<Entry> after) {
    return Entries.isPairwise(before, after, Entry::hasSameId);
  }

  private List<Entry> removeOrphanFloors(List<Entry> entries) {
    return hasOrphanFloors() ? Entries.removeOrphanFloors(entries) : entries;
  }

  private boolean hasFlag(int flag) {
    return !isEmpty() && (bytes[FLAGS_OFFSET] & flag) != 0;
  }
}
