package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.MalformedDataException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The entries of counters. One actor's successive increments form a run, named by the first dot. A
 * total holds the run's sum. A floor holds the sum that a remove observed, which is subtracted, so
 * that a concurrent increment brings back only itself.
 *
 * <p>An assignment replaces the assignments that it observed, as the write of a register does. Its
 * value is its number plus the increments that it did not observe, so concurrent assignments give
 * one value each. It removes the others, or else holds floors for them that only its own value
 * subtracts. Idempotent increments with one id count once. Both kinds are runs of a single write,
 * whose removal needs no floor. An assignment includes the ids that it replaces, because a copy of
 * such an increment may still arrive. See also {@link ConditionalFloors} and {@link Subtraction}.
 *
 * <p>A base accompanies an increment that is the difference from a number that its writer read. It
 * is an assignment of that number, which changes nothing while the increments that it includes
 * remain. After their concurrent removal, the counter is the entered number instead of the bare
 * difference. A base has no effect beside a proper assignment. It outlasts a removal, but not a
 * revert: a {@link Cancellation} takes the job's writes out of its number. It does the same to a
 * restored assignment, with which another job's revert has brought back removed increments.
 *
 * <pre>
 * run         = dot [IDEMPOTENT long(id)] | ASSIGNMENT dot [BASE | RESTORED]
 *             | (CONDITIONAL | CANCELLATION | ELEMENT_TOMBSTONE) dot
 * total value = [list(bytes(key of a floor) bytes(floor value)) in an assignment]
 *               [bytes(details) in a base, a restored assignment or a subtraction]
 *               [{@link IncrementTimes}] amount
 * floor value = varint(sequence of the observed total) amount
 *             | varint(sequence of the writer's last change) total value of an assignment
 *             | varint(sequence of its own dot) bytes(cancellation) amount
 * amount      = two's complement, big-endian, of any length
 * </pre>
 */
final class Counters {
  private static final int IDEMPOTENT = 3;
  static final int SUBTRACTION = 4;

  private static final int BASE = 5;
  private static final int RESTORED = 6;

  /** Above the first byte of any dot, so a counter's assignments are its last entries. */
  private static final byte ASSIGNMENT = (byte) 0x80;

  /** Follows the assignments. */
  private static final byte CONDITIONAL = (byte) 0x81;

  /** Follows the conditional floors, which it needs to have been applied. */
  private static final byte CANCELLATION = (byte) 0x82;

  /** See {@link ElementTombstones}, which are no part of a counter. */
  private static final byte ELEMENT_TOMBSTONE = (byte) 0x83;

  /** Of assignments: the bases last, and otherwise the latest first. */
  private static final Comparator<Entry> DISPLAY_ORDER =
      Comparator.comparing(Counters::isBase).thenComparing(Entry::stamp, Comparator.reverseOrder());

  private Counters() {}

  /** Returns an assignment whose {@code amount} includes the increments up to {@code floors}. */
  static Entry createAssignment(byte[] path, BigInteger amount, List<Entry> floors, Stamp stamp) {
    return Entry.of(
        createAssignmentKey(path, stamp.dot(), EntryKey.TOTAL),
        appendAssignedValue(new ByteWriter(), amount, floors),
        stamp);
  }

  /** Like {@link #createAssignment}, for the base of a difference. */
  static Entry createBase(
      byte[] path, BigInteger amount, List<Entry> floors, BaseTerms terms, Stamp stamp) {
    return createWithTerms(path, BASE, amount, floors, terms, stamp);
  }

  /**
   * Like {@link #createAssignment}, for a number that has the removed increments of {@code terms}.
   */
  static Entry createRestored(
      byte[] path, BigInteger amount, List<Entry> floors, BaseTerms terms, Stamp stamp) {
    return createWithTerms(path, RESTORED, amount, floors, terms, stamp);
  }

  /** Returns a changed copy of an {@code entry} that {@link #hasTerms}. */
  static Entry replaceTerms(
      Entry entry, BigInteger amount, List<Entry> floors, BaseTerms terms, Stamp stamp) {
    byte[] path = entry.copyPrefix(entry.pathLength());
    return createWithTerms(path, getAssignmentType(entry), amount, floors, terms, stamp)
        .withOrdinal(entry.ordinal());
  }

  private static Entry createWithTerms(
      byte[] path, int type, BigInteger amount, List<Entry> floors, BaseTerms terms, Stamp stamp) {
    return Entry.of(
        createAssignmentKey(path, stamp.dot(), type),
        appendDetails(appendFloors(new ByteWriter(), floors), terms.toBytes(), amount),
        stamp);
  }

  static Entry createCancellation(byte[] path, byte[] details, Stamp stamp) {
    var key = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER).writeByte(CANCELLATION);
    DotCodec.encode(stamp.dot(), key);
    return Entry.of(
        key.writeByte(EntryKey.FLOOR).toByteArray(),
        appendDetails(
            new ByteWriter().writeVarLong(stamp.dot().sequence()), details, BigInteger.ZERO),
        stamp);
  }

  static byte[] createElementTombstonePrefix(byte[] path) {
    return EntryKey.concatenate(path, new byte[] {EntryKey.COUNTER, ELEMENT_TOMBSTONE});
  }

  static byte[] createElementTombstoneKey(byte[] path, Dot dot) {
    var key = new ByteWriter().writeRaw(createElementTombstonePrefix(path));
    DotCodec.encode(dot, key);
    return key.writeByte(EntryKey.FLOOR).toByteArray();
  }

  static boolean isElementTombstone(Entry entry) {
    return entry.getKind() == EntryKey.COUNTER
        && entry.bytes()[entry.offset() + entry.pathLength() + 1] == ELEMENT_TOMBSTONE;
  }

  /** Returns whether {@code entry} is a floor that all sites need, and that ends no run. */
  static boolean isFloorWithDetails(Entry entry) {
    return isCancellation(entry) || isElementTombstone(entry);
  }

  static byte[] appendDetails(ByteWriter value, byte[] details, BigInteger amount) {
    return value.writeBytes(details).writeRaw(amount.toByteArray()).toByteArray();
  }

  /** Returns an entry that makes assignments of {@code amount} include {@code floors}. */
  static Entry createConditionalFloor(
      byte[] path, BigInteger amount, List<Entry> floors, Stamp stamp) {
    var key = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER).writeByte(CONDITIONAL);
    DotCodec.encode(stamp.dot(), key);
    return Entry.of(
        key.writeByte(EntryKey.FLOOR).toByteArray(),
        appendAssignedValue(new ByteWriter().writeVarLong(stamp.dot().sequence()), amount, floors),
        stamp);
  }

  /** Returns a copy of an assignment or a conditional floor. */
  static Entry replaceIncludedFloors(Entry entry, List<Entry> floors, Stamp stamp) {
    byte[] path = entry.copyPrefix(entry.pathLength());
    Entry copy =
        isConditionalFloor(entry)
            ? createConditionalFloor(path, getAmount(entry), floors, stamp)
            : copyAssignment(entry, getAmount(entry), floors, stamp);
    return copy.withOrdinal(entry.ordinal());
  }

  /** The copy has the type and the terms of {@code entry}. */
  private static Entry copyAssignment(
      Entry entry, BigInteger amount, List<Entry> floors, Stamp stamp) {
    byte[] path = entry.copyPrefix(entry.pathLength());
    return hasTerms(entry)
        ? replaceTerms(entry, amount, floors, BaseTerms.of(entry), stamp)
        : createAssignment(path, amount, floors, stamp);
  }

  /** Returns a copy of {@code floor} whose {@link #getLastSequence} is {@code sequence}. */
  static Entry replaceLastSequence(Entry floor, long sequence) {
    ByteReader value = floor.readValue();
    value.readVarLong();
    return Entry.of(
        floor.copyPrefix(floor.keyLength()),
        new ByteWriter()
            .writeVarLong(sequence)
            .writeRaw(value.readRaw(value.remaining()))
            .toByteArray(),
        floor.stamp());
  }

  static Entry selectHigherFloor(Entry first, Entry second) {
    return getLastSequence(first) >= getLastSequence(second) ? first : second;
  }

  private static byte[] appendAssignedValue(
      ByteWriter value, BigInteger amount, List<Entry> floors) {
    return appendFloors(value, floors).writeRaw(amount.toByteArray()).toByteArray();
  }

  private static ByteWriter appendFloors(ByteWriter value, List<Entry> floors) {
    value.writeVarInt(floors.size());
    for (Entry floor : floors) {
      value
          .writeBytes(floor.copyPrefix(floor.keyLength()))
          .writeBytes(floor.readValue().readRaw(floor.valueLength()));
    }
    return value;
  }

  /** Returns the floors inside an assignment or a conditional floor. */
  static List<Entry> listIncludedFloors(Entry entry) {
    ByteReader value = entry.readValue();
    if (entry.isFloor()) {
      value.readVarLong();
    }
    return value.readList(
        reader -> Entry.of(reader.readBytes(), reader.readBytes(), entry.stamp()));
  }

  /** Returns the floors that remove all increments of a counter's {@code entries}. */
  static List<Entry> createFloors(List<Entry> entries) {
    return selectIncrements(entries).stream()
        .filter(entry -> entry.isTotal() && !isSubtraction(entry))
        .map(Counters::createFloor)
        .toList();
  }

  /**
   * Returns, by id, a floor for each idempotent increment that a counter's {@code entries} have or
   * that their assignments include.
   */
  static Map<Long, Entry> collectIdempotentFloors(List<Entry> entries) {
    Map<Long, Entry> floorsById = new LinkedHashMap<>();
    for (Entry total : Entries.filter(entries, Entry::isTotal)) {
      for (Entry floor :
          isAssignment(total) ? listIncludedFloors(total) : List.of(createFloor(total))) {
        Long id = findIncrementId(floor);
        if (id != null) {
          floorsById.putIfAbsent(id, floor);
        }
      }
    }
    return floorsById;
  }

  private static byte[] createAssignmentKey(byte[] path, Dot run, int type) {
    var writer = new ByteWriter().writeRaw(createAssignmentPrefix(path));
    DotCodec.encode(run, writer);
    // A plain assignment has no type, so its dot is followed by TOTAL or FLOOR.
    if (type > EntryKey.FLOOR) {
      writer.writeByte(type);
    }
    return writer.writeByte(EntryKey.TOTAL).toByteArray();
  }

  static byte[] createAssignmentPrefix(byte[] path) {
    return EntryKey.concatenate(path, new byte[] {EntryKey.COUNTER, ASSIGNMENT});
  }

  /**
   * Returns the id under which a counter stores the first increment with {@code id} and {@code
   * amount}.
   */
  static long computeIncrementId(long id, BigInteger amount) {
    return Summary.mixBits(Summary.mixBits(id) + amount.longValue());
  }

  static byte[] createIdempotentKey(byte[] path, Dot run, long id) {
    var writer = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER);
    DotCodec.encode(run, writer);
    return writer.writeByte(IDEMPOTENT).writeLong(id).writeByte(EntryKey.TOTAL).toByteArray();
  }

  static boolean isAssignment(Entry entry) {
    return entry.getKind() == EntryKey.COUNTER
        && isAssignmentRun(entry.bytes(), entry.offset() + entry.pathLength() + 1);
  }

  static boolean isBase(Entry entry) {
    return isAssignment(entry) && getAssignmentType(entry) == BASE;
  }

  /**
   * Returns whether {@code entry} is a base or a restored assignment, and has {@link BaseTerms}.
   */
  static boolean hasTerms(Entry entry) {
    return isAssignment(entry) && getAssignmentType(entry) > EntryKey.FLOOR;
  }

  /** Returns the byte that follows the dot in the key of an {@code assignment}. */
  private static int getAssignmentType(Entry assignment) {
    ByteReader suffix = readRun(assignment);
    DotCodec.decode(suffix);
    return suffix.readByte();
  }

  static boolean isProperAssignment(Entry entry) {
    return isAssignment(entry) && !isBase(entry);
  }

  /**
   * Returns the assignment or base that gives a counter's {@code entries} their displayed value.
   */
  static @Nullable Entry findDisplayedAssignment(List<Entry> entries) {
    List<Entry> assignments = Entries.filter(entries, Counters::isAssignment);
    return assignments.isEmpty()
        ? null
        : Collections.min(assignments, orderAssignments(JobBases.findSuccessors(assignments)));
  }

  private static Comparator<Entry> orderAssignments(Map<Entry, Entry> successors) {
    return Comparator.<Entry, Boolean>comparing(successors::containsKey)
        .thenComparing(DISPLAY_ORDER);
  }

  static List<Entry> removeBases(List<Entry> entries) {
    return Entries.filter(entries, entry -> !isBase(entry));
  }

  /** Returns the numbers of {@link #groupValues}. */
  static Set<BigInteger> listValues(List<Entry> entries) {
    return groupValues(entries).stream()
        .map(group -> getValue(group.getFirst().entries()))
        .collect(Collectors.toSet());
  }

  /** Like {@link #isAssignment}, for a counter's key whose run starts at {@code runOffset}. */
  static boolean isAssignmentRun(byte[] bytes, int runOffset) {
    return bytes[runOffset] == ASSIGNMENT;
  }

  /**
   * Returns whether the key in {@code bytes} whose kind is at {@code kindOffset} is the total of a
   * run of increments. Such a key precedes all assignments of its counter.
   */
  static boolean isIncrement(byte[] bytes, int kindOffset, int keyEnd) {
    return bytes[kindOffset] == EntryKey.COUNTER
        && bytes[kindOffset + 1] >= 0
        && bytes[keyEnd - 1] == EntryKey.TOTAL;
  }

  /**
   * Like {@link #isIncrement}, if it is not idempotent and 64 such amounts cannot overflow a long.
   */
  static boolean isSmallTotal(byte[] bytes, int kindOffset, int keyEnd, int valueEnd) {
    int sequenceEnd = kindOffset + 1 + Integer.BYTES;
    while (sequenceEnd < keyEnd && bytes[sequenceEnd] < 0) {
      sequenceEnd++;
    }
    return sequenceEnd + 2 == keyEnd
        && isIncrement(bytes, kindOffset, keyEnd)
        && valueEnd > keyEnd
        && valueEnd - keyEnd < Long.BYTES;
  }

  /**
   * Like {@link #getValue}, for the {@link #isSmallTotal} entries in [start, end) of {@code
   * fragment}.
   */
  static long sumSmallTotals(Fragment fragment, int start, int end) {
    byte[] bytes = fragment.getBytes();
    long sum = 0;
    for (int index = start; index < end; index++) {
      int offset = fragment.getValueOffset(index);
      long amount = bytes[offset];
      while (++offset < fragment.getEndOffset(index)) {
        amount = amount << Byte.SIZE | (bytes[offset] & 0xFF);
      }
      sum += amount;
    }
    return sum;
  }

  static boolean isConditionalFloor(Entry entry) {
    return entry.getKind() == EntryKey.COUNTER
        && entry.bytes()[entry.offset() + entry.pathLength() + 1] == CONDITIONAL;
  }

  static boolean isCancellation(Entry entry) {
    return entry.getKind() == EntryKey.COUNTER
        && entry.bytes()[entry.offset() + entry.pathLength() + 1] == CANCELLATION;
  }

  /** Returns null unless the counter's {@code entry} is that of an idempotent increment. */
  static @Nullable Long findIncrementId(Entry entry) {
    ByteReader suffix = readRun(entry);
    DotCodec.decode(suffix);
    return suffix.readByte() == IDEMPOTENT ? suffix.readLong() : null;
  }

  /** Returns whether a later increment may continue the run of the counter's {@code entry}. */
  static boolean isContinuable(Entry entry) {
    return !isAssignment(entry) && findIncrementId(entry) == null && !isSubtraction(entry);
  }

  /** Returns whether the counter's {@code entry} is that of a {@link Subtraction}. */
  static boolean isSubtraction(Entry entry) {
    ByteReader suffix = readRun(entry);
    DotCodec.decode(suffix);
    return suffix.readByte() == SUBTRACTION;
  }

  private static ByteReader readRun(Entry entry) {
    ByteReader suffix = entry.readKeySuffix();
    suffix.skip(
        isAssignment(entry) || isConditionalFloor(entry) || isFloorWithDetails(entry) ? 1 : 0);
    return suffix;
  }

  static byte[] createTotalKey(byte[] path, Dot run) {
    var writer = new ByteWriter().writeRaw(path).writeByte(EntryKey.COUNTER);
    DotCodec.encode(run, writer);
    return writer.writeByte(EntryKey.TOTAL).toByteArray();
  }

  /** Returns the floor that removes all increments of {@code total}, with its stamp. */
  static Entry createFloor(Entry total) {
    var value = new ByteWriter().writeVarLong(total.getDot().sequence());
    return Entry.of(
        EntryKey.appendKind(total.copyPrefix(total.keyLength() - 1), EntryKey.FLOOR),
        value.writeRaw(getAmount(total).toByteArray()).toByteArray(),
        total.stamp());
  }

  /** Returns a total or a floor with its whole run renamed to {@code run}. */
  static Entry renameRun(Entry entry, Dot run, Stamp stamp) {
    Entry moved = moveToRun(entry, run, BigInteger.ZERO, stamp);
    return Entry.of(
            moved.copyPrefix(moved.keyLength()),
            entry.readValue().readRaw(entry.valueLength()),
            stamp)
        .withOrdinal(entry.ordinal());
  }

  /** Returns a total or a floor as one of {@code run}, with its amount lowered by {@code base}. */
  static Entry moveToRun(Entry entry, Dot run, BigInteger base, Stamp stamp) {
    byte[] path = entry.copyPrefix(entry.pathLength());
    byte[] key = createKeyInRun(entry, path, run);
    key[key.length - 1] = (byte) (entry.isFloor() ? EntryKey.FLOOR : EntryKey.TOTAL);
    var writer = new ByteWriter().writeRaw(key);
    if (entry.isFloor()) {
      writer.writeVarLong(getLastSequence(entry));
    } else if (isSubtraction(entry)) {
      writer.writeBytes(skipFloors(entry).readBytes());
    }
    byte[] bytes = writer.writeRaw(getAmount(entry).subtract(base).toByteArray()).toByteArray();
    return Entry.wrap(bytes, 0, key.length, bytes.length - key.length, stamp, entry.ordinal());
  }

  private static byte[] createKeyInRun(Entry entry, byte[] path, Dot run) {
    if (isAssignment(entry)) {
      return createAssignmentKey(path, run, getAssignmentType(entry));
    }
    if (isElementTombstone(entry)) {
      return createElementTombstoneKey(path, run);
    }
    if (isSubtraction(entry)) {
      return Subtraction.replaceDotInKey(entry, run);
    }
    Long id = findIncrementId(entry);
    return id != null ? createIdempotentKey(path, run, id) : createTotalKey(path, run);
  }

  /** Returns the first dot of the run of a total or a floor. */
  static Dot getRun(Entry entry) {
    return DotCodec.decode(readRun(entry));
  }

  /** Returns whether {@code entry} is the total or the floor of {@code member}'s run. */
  static boolean isSameRun(Entry entry, Entry member) {
    return entry.hasCommonPrefix(member, member.keyLength() - 1);
  }

  static int getRunOwner(Entry entry) {
    return readRun(entry).readInt();
  }

  /** Returns the sequence of the last increment that a total or a floor includes. */
  static long getLastSequence(Entry entry) {
    return entry.isFloor() ? entry.readValue().readVarLong() : entry.getDot().sequence();
  }

  static BigInteger getAmount(Entry entry) {
    ByteReader reader = skipFloors(entry);
    if (entry.isFloor() ? isFloorWithDetails(entry) : hasTerms(entry) || isSubtraction(entry)) {
      reader.skip(reader.readVarInt());
    } else if (IncrementTimes.hasTimes(entry)) {
      IncrementTimes.readTimes(reader);
    }
    return readAmount(reader);
  }

  /** Returns a reader of the details of a base, a subtraction or a cancellation. */
  static ByteReader readDetails(Entry entry) {
    return new ByteReader(skipFloors(entry).readBytes());
  }

  /** Decodes an amount that is preceded by its length. */
  static BigInteger decodeAmount(ByteReader reader) {
    return readAmount(new ByteReader(reader.readBytes()));
  }

  private static ByteReader skipFloors(Entry entry) {
    ByteReader reader = entry.readValue();
    if (entry.isFloor()) {
      reader.readVarLong();
    }
    if (includesFloors(entry)) {
      for (int count = 2 * reader.readCount(); count > 0; count--) {
        reader.skip(reader.readVarInt());
      }
    }
    return reader;
  }

  /** Returns whether {@link #listIncludedFloors} accepts {@code entry}. */
  static boolean includesFloors(Entry entry) {
    return entry.isFloor() ? isConditionalFloor(entry) : isAssignment(entry);
  }

  private static BigInteger readAmount(ByteReader reader) {
    if (!reader.hasRemaining()) {
      throw new MalformedDataException("counter entry has no amount");
    }
    return new BigInteger(reader.array(), reader.position(), reader.remaining());
  }

  /** Returns the displayed value of a counter whose {@code entries} have no orphan floor. */
  static BigInteger getValue(List<Entry> entries) {
    BigInteger sum = BigInteger.ZERO;
    Set<Long> ids = null;
    boolean hasAssignment = false;
    boolean hasSubtraction = false;
    for (Entry entry : entries) {
      if (isAssignment(entry)) {
        hasAssignment = true;
        continue;
      }
      if (isSubtraction(entry)) {
        hasSubtraction = true;
        continue;
      }
      Long id = findIncrementId(entry);
      if (id != null) {
        ids = ids == null ? new HashSet<>() : ids;
        if (!ids.add(id)) {
          continue;
        }
      }
      sum = entry.isFloor() ? sum.subtract(getAmount(entry)) : sum.add(getAmount(entry));
    }
    if (hasSubtraction) {
      sum = sum.add(Subtraction.sumParts(entries, List.of()));
    }
    Entry latestAssignment = hasAssignment ? findDisplayedAssignment(entries) : null;
    return latestAssignment == null
        ? sum
        : sum.add(getOffset(latestAssignment, entries, ids == null ? Set.of() : ids));
  }

  /**
   * Returns what {@code assignment} adds to the sum of the increments among the sorted {@code
   * entries}, of which the idempotent ones have {@code ids}.
   */
  private static BigInteger getOffset(Entry assignment, List<Entry> entries, Set<Long> ids) {
    BigInteger offset = getAmount(assignment);
    Set<Long> includedIds = new HashSet<>();
    List<Entry> floors = listIncludedFloors(assignment);
    if (!floors.isEmpty()) {
      offset =
          offset
              .add(Subtraction.sumParts(entries, floors))
              .subtract(Subtraction.sumParts(entries, List.of()));
    }
    for (Entry included : floors) {
      Long id = findIncrementId(included);
      if (id == null) {
        offset = offset.subtract(sumRemainingIncrements(included, entries));
      } else if (ids.contains(id) && includedIds.add(id)) {
        offset = offset.subtract(getAmount(included));
      }
    }
    return offset;
  }

  /** Returns the run of {@code floor} in {@code entries}, if an increment up to it remains. */
  static List<Entry> listRemainingRun(Entry floor, List<Entry> entries) {
    List<Entry> run = Entries.selectPrefix(entries, floor.copyPrefix(floor.keyLength() - 1));
    boolean isRemoved =
        run.isEmpty()
            || run.getFirst().isFloor()
            || (run.getLast().isFloor()
                && getLastSequence(run.getLast()) >= getLastSequence(floor));
    return isRemoved ? List.of() : run;
  }

  /** Returns the sum of the increments up to {@code floor} that its run has in {@code entries}. */
  private static BigInteger sumRemainingIncrements(Entry floor, List<Entry> entries) {
    List<Entry> run = listRemainingRun(floor, entries);
    if (run.isEmpty()) {
      return BigInteger.ZERO;
    }
    // A fork can end the run before the floor.
    BigInteger sum =
        getAmount(
            getLastSequence(run.getFirst()) < getLastSequence(floor) ? run.getFirst() : floor);
    return run.getLast().isFloor() ? sum.subtract(getAmount(run.getLast())) : sum;
  }

  /**
   * Returns the values of the counter with the sorted {@code entries}, as {@link Field#groupValues}
   * does. The value of an assignment is a copy of its entry whose amount includes the increments.
   */
  static List<List<Field>> groupValues(List<Entry> entries) {
    if (entries.isEmpty()) {
      return List.of();
    }
    int pathLength = entries.getFirst().pathLength();
    if (!isAssignment(entries.getLast())) {
      return List.of(List.of(new Field(entries, pathLength)));
    }
    BigInteger sum = getValue(selectIncrements(entries));
    Set<Long> ids =
        entries.stream()
            .map(Counters::findIncrementId)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    List<Entry> assignments = Entries.filter(entries, Counters::isAssignment);
    Map<Entry, Entry> successors = JobBases.findSuccessors(assignments);
    assignments.sort(orderAssignments(successors));
    Map<BigInteger, List<Field>> groups = new LinkedHashMap<>();
    for (Entry assignment : assignments) {
      // A base without effect shares the fate of the displayed value.
      boolean isOverruled = isBase(assignment) && !isBase(assignments.getFirst());
      Entry effective =
          isOverruled ? assignments.getFirst() : successors.getOrDefault(assignment, assignment);
      BigInteger value = sum.add(getOffset(effective, entries, ids));
      Entry copy = copyAssignment(assignment, value, List.of(), assignment.stamp());
      groups
          .computeIfAbsent(value, _ -> new ArrayList<>(1))
          .add(new Field(List.of(copy), pathLength));
    }
    return List.copyOf(groups.values());
  }

  /** Returns whether {@code value} is among the {@link #groupValues} of {@code entries}. */
  static boolean containsValue(List<Entry> entries, BigInteger value) {
    return groupValues(entries).stream()
        .anyMatch(group -> getValue(group.getFirst().entries()).equals(value));
  }

  static List<Entry> selectIncrements(List<Entry> entries) {
    return Entries.filter(entries, entry -> !isAssignment(entry));
  }

  static void checkRange(BigInteger value, BigInteger amount) {
    BigInteger newValue = value.add(amount);
    // A merge can exceed the range; increments toward zero are then still allowed.
    if (newValue.bitLength() >= Long.SIZE && newValue.signum() == amount.signum()) {
      throw CurieException.invalidRequest("increment would overflow the 64-bit counter");
    }
  }

  static List<Entry> addIdempotentFloors(List<Entry> floors, List<Entry> observed) {
    Set<Entry> allFloors = new TreeSet<>(Entry::compareKey);
    allFloors.addAll(floors);
    allFloors.addAll(collectIdempotentFloors(observed).values());
    return List.copyOf(allFloors);
  }
}
