package io.curie.crdt;

import com.google.common.primitives.Longs;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a read of one record observed. Immutable.
 *
 * <p>The record's frontier names the changes since the record was last empty. An earlier delete
 * left no trace, but it removed a prefix of each actor's dots. So the context also bounds the
 * record's dots from below, and has the partition's sequences to tell a deleted dot from an unseen
 * one.
 *
 * <p>It carries the counter totals and floors, because a later increment replaces the total that a
 * remove with this context must subtract, and {@link ObservedValues}, to tell what a form changed.
 *
 * <p>A rolled-back site reuses dots, so the context names the branch of each dot of the frontier.
 *
 * <pre>
 * context = version vector(frontier) vector(partition's sequences) vector(oldest sequences)
 *           long(state digest) list(bytes(fragment of counter entries)) observed values
 *           list(long(branch id)) scope
 * </pre>
 *
 * Version 1 has no floors, observed values or branch ids, and its digest covers only the ids.
 * Versions 1 and 2 have no {@link ReadScope}.
 */
public final class ReadContext {
  /** A dot of the frontier, with the id of the leadership that wrote it. */
  public record ObservedBranch(Dot dot, long id) {}

  static final int VERSION = 3;
  static final long[] NO_BRANCH_IDS = {};

  private final VersionVector frontier;
  private final VersionVector sequences;
  private final VersionVector oldestSequences;
  private final long stateDigest;
  private final long stateTag;
  private final List<Entry> counterEntries;
  private final @Nullable ObservedValues values;
  private final ReadScope scope;

  /** In the order of {@link #frontier}, or empty. */
  private final long[] branchIds;

  ReadContext(
      VersionVector frontier,
      VersionVector sequences,
      VersionVector oldestSequences,
      long stateDigest,
      long stateTag,
      List<Entry> counterEntries,
      @Nullable ObservedValues values,
      ReadScope scope,
      long[] branchIds) {
    this.scope = scope;
    this.frontier = frontier;
    this.sequences = sequences;
    this.oldestSequences = oldestSequences;
    this.stateDigest = stateDigest;
    this.stateTag = stateTag;
    this.counterEntries = counterEntries;
    this.values = values;
    this.branchIds = branchIds;
  }

  /** Returns a context that observes nothing, and only tells whether the record is unchanged. */
  static ReadContext ofStateDigest(long stateDigest, ReadScope scope) {
    VersionVector empty = VersionVector.EMPTY;
    return new ReadContext(
        empty,
        empty,
        empty,
        stateDigest,
        /* stateTag= */ stateDigest,
        List.of(),
        null,
        scope,
        NO_BRANCH_IDS);
  }

  boolean isEntityTag() {
    return frontier.size() == 0;
  }

  /** Returns the context of the read that issued this entity tag, given the unchanged record. */
  ReadContext expandEntityTag(CrdtRecord record) {
    return switch (scope.extent()) {
      case ALL -> record.getContext(sequences, null);
      case SELECTED -> record.getContext(sequences, scope.toProjection(record));
      case UNKNOWN -> record.getContext(sequences, null).withoutValues(scope);
    };
  }

  /** Returns whether {@code applied} lacks only deltas of {@code actors} of what the read saw. */
  public boolean isCoveredExcept(VersionVector applied, List<Integer> actors) {
    return IntStream.range(0, sequences.size())
        .map(sequences::getActor)
        .allMatch(actor -> applied.get(actor) >= sequences.get(actor) || actors.contains(actor));
  }

  /** Returns a smaller context for a mutation that compares no values. */
  public ReadContext withoutValues() {
    // Without a scope, only the values prove what the read returned.
    return scope.isUnknown() ? this : withoutValues(scope);
  }

  private ReadContext withoutValues(ReadScope newScope) {
    return new ReadContext(
        frontier,
        sequences,
        oldestSequences,
        stateDigest,
        stateTag,
        counterEntries,
        null,
        newScope,
        branchIds);
  }

  /** See {@link RecordAccess#restrictContext}. */
  ReadContext restrictTo(Predicate<Entry> isVisible, long newStateTag) {
    return new ReadContext(
        frontier,
        sequences,
        oldestSequences,
        stateDigest,
        newStateTag,
        Entries.filter(counterEntries, isVisible),
        values,
        scope,
        branchIds);
  }

  ReadContext withSequences(VersionVector newSequences) {
    return new ReadContext(
        frontier,
        newSequences,
        oldestSequences,
        stateDigest,
        stateTag,
        counterEntries,
        values,
        scope,
        branchIds);
  }

  public ReadContext withBranches(ToLongFunction<Dot> branchFinder) {
    var ids = new long[frontier.size()];
    for (int index = 0; index < frontier.size(); index++) {
      ids[index] = branchFinder.applyAsLong(getFrontierDot(index));
    }
    return new ReadContext(
        frontier,
        sequences,
        oldestSequences,
        stateDigest,
        stateTag,
        counterEntries,
        values,
        scope,
        ids);
  }

  public List<ObservedBranch> listBranches() {
    return IntStream.range(0, branchIds.length)
        .mapToObj(index -> new ObservedBranch(getFrontierDot(index), branchIds[index]))
        .toList();
  }

  private Dot getFrontierDot(int index) {
    return new Dot(frontier.getActor(index), frontier.getCounter(index));
  }

  public void encode(ByteWriter writer) {
    encode(writer, new SlotTablePool());
  }

  void encode(ByteWriter writer, SlotTablePool tables) {
    frontier.encode(writer.writeByte(VERSION));
    sequences.encode(writer);
    oldestSequences.encode(writer);
    Fragments.encodeList(counterEntries, frontier, writer.writeLong(stateDigest), tables);
    writer.writeNullable(values, ObservedValues::encode);
    writer.writeVarInt(branchIds.length);
    for (long id : branchIds) {
      writer.writeLong(id);
    }
    scope.encode(writer);
  }

  public static ReadContext decode(ByteReader reader) {
    int version = Formats.readVersion("context", VERSION, reader);
    VersionVector frontier = VersionVector.decode(reader);

    VersionVector sequences = VersionVector.decode(reader);
    VersionVector oldestSequences = VersionVector.decode(reader);
    long stateDigest = reader.readLong();
    List<Entry> counterEntries = Fragments.decodeList(reader, frontier);
    ObservedValues values = version >= 2 ? reader.readNullable(ObservedValues::decode) : null;
    long[] branchIds =
        version >= 2 ? Longs.toArray(reader.readList(ByteReader::readLong)) : NO_BRANCH_IDS;
    ReadScope scope = version >= 3 ? ReadScope.decode(reader) : ReadScope.UNKNOWN;
    return new ReadContext(
        frontier,
        sequences,
        oldestSequences,
        stateDigest,
        /* stateTag= */ stateDigest,
        counterEntries,
        values,
        scope,
        branchIds);
  }

  VersionVector getFrontier() {
    return frontier;
  }

  VersionVector getSequences() {
    return sequences;
  }

  /**
   * Returns true only if the entries of {@code dot} were gone, and always if the record was empty
   * after them.
   */
  boolean hasObservedDeletion(Dot dot) {
    long oldest = oldestSequences.get(dot.actor());
    // A join can skip an entry and its removal. Older contexts must replay without this test.
    boolean isSkipped = !scope.isUnknown() && !dot.isCoveredBy(frontier);
    return dot.isCoveredBy(sequences) && (isSkipped || oldest == 0 || dot.sequence() < oldest);
  }

  /** Returns true only if no delete has removed an entry that {@code record} had at the read. */
  boolean hasOldestEntriesIn(CrdtRecord record) {
    return record.openReader().listAll().stream()
            .filter(entry -> !entry.isFloor())
            .map(Entry::getDot)
            .filter(dot -> dot.sequence() == oldestSequences.get(dot.actor()))
            .distinct()
            .count()
        == oldestSequences.size();
  }

  /**
   * Returns what an entity tag has instead of the state digest. Every change of the record alters
   * it. It is not encoded, so a decoded context has it only if it is an entity tag.
   */
  long getStateTag() {
    return stateTag;
  }

  /** Returns whether {@code record} is as the read found it. */
  boolean isUnchanged(CrdtRecord record) {
    return stateDigest == record.getStateDigest() || stateDigest == record.getSummary().idDigest();
  }

  /** Returns the observed total of the run that {@code currentTotal} belongs to. */
  @Nullable Entry findTotal(Entry currentTotal) {
    int index = Collections.binarySearch(counterEntries, currentTotal, Entry::compareKey);
    return index < 0 ? null : counterEntries.get(index);
  }

  /** Returns the observed totals and floors of the counter whose keys start with {@code prefix}. */
  List<Entry> listCounterEntries(byte[] prefix) {
    return Entries.selectPrefix(counterEntries, prefix);
  }

  /**
   * Returns whether the record had {@code entry}, and the read did not hide it in a selected field.
   */
  boolean observes(Entry entry) {
    return entry.getDot().isCoveredBy(frontier) && !scope.hides(entry);
  }

  /**
   * Returns whether {@code record} has had no change since the read, not even one that was undone.
   */
  boolean isCurrent(CrdtRecord record) {
    if (isEntityTag()) {
      long digest = record.getStateDigest();
      return stateTag == record.computeStateTag(digest)
          || stateTag == record.computeLocalStateTag(digest);
    }
    boolean hasSameMark =
        !scope.isUnknown() && scope.isDeletedConcurrently() == record.isDeletedConcurrently();
    return isUnchanged(record)
        && sequences
            .max(frontier)
            .covers(hasSameMark ? record.getChangeFrontier() : record.getFrontier());
  }

  ReadScope getScope() {
    return scope;
  }

  @Nullable ObservedValues getValues() {
    return values;
  }
}
