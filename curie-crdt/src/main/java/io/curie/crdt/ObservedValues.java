package io.curie.crdt;

import static io.curie.crdt.ContentDigest.hashBytes;

import io.curie.crdt.CanonicalNumbers.Conversion;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import io.curie.protocol.ValueCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * 64-bit fingerprints of what a read displayed. A record keeps no replaced values, so only they can
 * tell a stale input of a form from one that the user changed. Not thread-safe.
 *
 * <p>There is one fingerprint for each register with its value, another if it has a number that is
 * not {@linkplain CanonicalNumbers canonical}, another if a double would round it, another if it is
 * an array with an empty string, and one for each set element, its double if that differs, the type
 * of each field, the content summary of each map and set, and each field in conflict. Before format
 * version 3, only resolved registers had a fingerprint of their type.
 *
 * <pre>
 * observed values = boolean(has all elements) bytes(long*)
 * </pre>
 */
final class ObservedValues {
  /** Keeps a context within the limit on a request line. A register counts once. */
  static final int MAX_COUNT = 4096;

  /** Follows a path like a kind, but is not one. */
  private static final int CONFLICT = EntryKey.ERASURE + 1;

  /** Marks each displayed register, whereas REGISTER marks only a resolved one. */
  private static final int REGISTER_PATH = EntryKey.RESOLUTION + 1;

  /** Marks an array whose empty strings were replaced by null. */
  private static final int BLANKS = REGISTER_PATH + 1;

  /** Marks a counter that displayed only its increments after a retraction. */
  private static final int LATER_NUMBER = BLANKS + 1;

  private final boolean hasAllElements;

  /** Holds the fingerprints in its first {@link #length} bytes. */
  private final byte[] encoded;

  private final int length;

  /** Built on first use, because most contexts are never used for a write. */
  private long @Nullable [] sorted;

  private ObservedValues(boolean hasAllElements, byte[] encoded, int length) {
    this.length = length;
    this.hasAllElements = hasAllElements;
    this.encoded = encoded;
  }

  /**
   * Returns what a read of {@code fields}, or of all if that is null, displays. Beyond {@link
   * #MAX_COUNT} fingerprints it omits the set elements, and returns null if that is not enough.
   */
  static @Nullable ObservedValues ofRead(CrdtRecord record, @Nullable Projection fields) {
    EntryReader reader = record.openReader();
    var collector = new Collector(MAX_COUNT, record.hasConflicts(), Mutation.Rules.CURRENT);
    if (fields != null) {
      collector.addMembers(new Field(fields.selectEntries(reader), 0));
    } else {
      collector.visitFields(reader, record.hasOrphanFloors());
    }
    if (!record.getSuppressedEntries().isEmpty()) {
      collector.addResolvedFields(record.getSuppressedEntries(), reader, fields);
    }
    collector.addLaterNumbers(record, fields);
    return collector.isFull() ? null : collector.finish();
  }

  /**
   * Returns all that the sorted {@code entries} of {@code record}, without orphan floors, display.
   */
  static ObservedValues ofEntries(CrdtRecord record, List<Entry> entries, Mutation.Rules rules) {
    var collector = new Collector(Integer.MAX_VALUE, true, rules);
    collector.addMembers(new Field(entries, 0));
    collector.addLaterNumbers(record, null);
    return collector.finish();
  }

  void encode(ByteWriter writer) {
    writer.writeBoolean(hasAllElements).writeVarInt(length).writeRaw(encoded, 0, length);
  }

  static ObservedValues decode(ByteReader reader) {
    boolean hasAllElements = reader.readBoolean();
    byte[] encoded = reader.readBytes();
    return new ObservedValues(hasAllElements, encoded, encoded.length);
  }

  /** Returns whether {@link #containsElement} is exact; otherwise it is always false. */
  boolean hasAllElements() {
    return hasAllElements;
  }

  boolean containsRegister(Entry register) {
    return length > 0 && contains(hashRegister(register));
  }

  /** Like {@link #containsRegister}, but it compares numbers by value, also inside an array. */
  boolean containsEquivalentRegister(Entry register) {
    long hash = hashCanonicalRegister(register);
    return contains(hash) || contains(Summary.mixBits(hash));
  }

  /** Like {@link #containsEquivalentRegister}, but "" also equals null inside the array. */
  boolean containsArrayIgnoringBlanks(Entry register) {
    long hash = hashCanonicalRegister(register, Conversion.EMPTY_STRINGS_TO_NULL);
    return contains(hash) || contains(Summary.mixBits(hash)) || contains(hashContent(hash, BLANKS));
  }

  private static long hashCanonicalRegister(Entry register) {
    return hashCanonicalRegister(register, Conversion.NONE);
  }

  private static long hashCanonicalRegister(Entry register, Conversion conversion) {
    int offset = register.offset();
    byte[] canonical =
        CanonicalNumbers.rewriteRegister(
            register.bytes(),
            offset,
            offset + register.keyLength(),
            offset + register.getLength(),
            conversion);
    return canonical == null ? hashRegister(register) : hashBytes(canonical, 0, canonical.length);
  }

  /** Returns whether the read listed {@code register} in a conflict that displayed a counter. */
  boolean containsListedRegister(Entry register) {
    return contains(hashContent(hashCanonicalRegister(register), CONFLICT));
  }

  boolean containsElement(Entry element) {
    return contains(hashElement(element));
  }

  /** Returns whether the set at {@code path} had another element whose double is {@code number}. */
  boolean containsRoundedElement(byte[] path, BigDecimal number) {
    return contains(hashRoundedElement(hashType(path, EntryKey.ELEMENT), number));
  }

  private static long hashRoundedElement(long typeHash, BigDecimal number) {
    byte[] term = TermCodec.encodeNumber(number);
    return hashContent(typeHash, hashBytes(term, 0, term.length));
  }

  /** Returns true only if the read returned the value of {@code entry}, which its record had. */
  boolean containsEntry(Entry entry) {
    byte[] path = entry.copyPrefix(entry.pathLength());
    // The conflict of a nested field omits the members of hidden objects.
    return (EntryKey.skipName(path, 0) == path.length && containsConflict(path))
        || (entry.getKind() == EntryKey.REGISTER
            ? containsRegister(entry)
            : containsType(path, entry.getKind()));
  }

  /**
   * Returns whether the read displayed only a part of the counter; see {@link RetractedCounter}.
   */
  boolean containsLaterNumber(byte[] path) {
    return containsType(path, LATER_NUMBER);
  }

  /** As above, and whether that part was {@code number}. */
  boolean containsLaterNumber(byte[] path, BigInteger number) {
    return contains(hashLaterNumber(path, number));
  }

  private static long hashLaterNumber(byte[] path, BigInteger number) {
    byte[] bytes = number.toByteArray();
    return hashContent(hashType(path, LATER_NUMBER), hashBytes(bytes, 0, bytes.length));
  }

  boolean containsConflict(byte[] path) {
    return contains(hashType(path, CONFLICT));
  }

  /** Returns whether the field displayed {@code kind}; MARKER stands for a map. */
  boolean displaysType(byte[] path, int kind) {
    return containsType(path, kind == EntryKey.REGISTER ? REGISTER_PATH : kind);
  }

  /** Like {@link #displaysType}, but true for a register only if its field was resolved. */
  boolean containsType(byte[] path, int kind) {
    return length > 0 && contains(hashType(path, kind));
  }

  /** Returns whether the read selected the field, and found only suppressed values. */
  boolean containsSuppressedField(byte[] path) {
    return containsType(path, EntryKey.RESOLUTION);
  }

  /** Returns whether the read found a conflict whose objects had exactly these entries. */
  boolean containsObjects(Field field) {
    return contains(hashObjects(field));
  }

  /** Omits sets and counters, which tell no objects apart. */
  private static long hashObjects(Field field) {
    return Entries.computeDigest(
        Entries.filter(
            field.entries(),
            entry ->
                entry.getKindAt(field.pathLength()) <= EntryKey.CHILD && Field.canHide(entry)));
  }

  boolean containsMap(byte[] path, int memberCount) {
    return contains(hashContent(hashType(path, EntryKey.MARKER), memberCount));
  }

  /** Returns whether the field displayed a set of exactly the sorted {@code elements}. */
  boolean containsSet(byte[] path, List<Entry> elements) {
    long sum = sumHashes(hashElements(elements));
    return contains(hashContent(hashType(path, EntryKey.ELEMENT), sum));
  }

  private boolean contains(long fingerprint) {
    if (sorted == null) {
      sorted = new long[length / Long.BYTES];
      ByteBuffer.wrap(encoded, 0, length).asLongBuffer().get(sorted);
      Arrays.sort(sorted);
    }
    return Arrays.binarySearch(sorted, fingerprint) >= 0;
  }

  private static long hashRegister(Entry register) {
    return hashBytes(register.bytes(), register.offset(), register.getLength());
  }

  private static long hashElement(Entry element) {
    return hashBytes(element.bytes(), element.offset(), element.keyLength());
  }

  private static long[] hashElements(List<Entry> elements) {
    long[] hashes = new long[elements.size()];
    Arrays.setAll(hashes, index -> hashElement(elements.get(index)));
    return removeRepeats(hashes);
  }

  /** Concurrent adds give an element several adjacent entries, which count once. */
  private static long[] removeRepeats(long[] hashes) {
    int count = 0;
    for (long hash : hashes) {
      if (count == 0 || hashes[count - 1] != hash) {
        hashes[count++] = hash;
      }
    }
    return count == hashes.length ? hashes : Arrays.copyOf(hashes, count);
  }

  private static long sumHashes(long[] hashes) {
    long sum = 0;
    for (long hash : hashes) {
      sum += hash;
    }
    return sum;
  }

  private static long hashType(byte[] path, int kind) {
    return hashContent(hashBytes(path, 0, path.length), kind);
  }

  private static long hashContent(long hash, long content) {
    return Summary.mixBits(hash + content);
  }

  /** Visits the displayed values of fields. */
  private static final class Collector extends FieldVisitor {
    private static final int EXPECTED_BYTES = 64 * Long.BYTES;

    private final int maxCount;
    private final boolean hasConflicts;
    private final Mutation.Rules rules;

    /** All fingerprints but those of {@link #sets}. */
    private final ByteWriter output = new ByteWriter(EXPECTED_BYTES);

    private final List<long[]> sets = new ArrayList<>(1);
    private final List<Long> roundedElements = new ArrayList<>(0);

    /**
     * The fingerprints that count toward {@link #maxCount}, unlike the details of registers and
     * objects.
     */
    private int fieldCount;

    private long elementCount;

    Collector(int maxCount, boolean hasConflicts, Mutation.Rules rules) {
      this.rules = rules;
      this.maxCount = maxCount;
      this.hasConflicts = hasConflicts;
    }

    @Override
    boolean isFull() {
      return fieldCount > maxCount;
    }

    @Override
    void visitRegisters(Fragment fragment, int start, int end) {
      int differing = start + 1;
      while (differing < end && fragment.hasSameValue(start, differing)) {
        differing++;
      }
      if (differing < end && hasConflicts) {
        addCounted(hashContent(hashPath(fragment, start), CONFLICT));
      }
      int index = fragment.findLatest(start, end);
      addCounted(fragment.getContentHashes()[index]);
      addRegisterDetails(
          fragment.getBytes(),
          fragment.getKeyOffset(index),
          fragment.getKeyLength(index),
          fragment.getEndOffset(index));
    }

    @Override
    void visitElements(Fragment fragment, int start, int end) {
      var hashes = new long[end - start];
      for (int index = start; index < end; index++) {
        int keyLength = fragment.getKeyLength(index);
        hashes[index - start] =
            fragment.getValueOffset(index) == fragment.getEndOffset(index)
                ? fragment.getContentHashes()[index]
                : hashBytes(fragment.getBytes(), fragment.getKeyOffset(index), keyLength);
      }
      long typeHash = addType(hashPath(fragment, start), EntryKey.ELEMENT);
      addSet(typeHash, removeRepeats(hashes));
      for (int index = start; index < end; index++) {
        if (mayBeRounded(fragment.getEndOffset(index) - fragment.getValueOffset(index))) {
          addRoundedElement(typeHash, fragment.get(index));
        }
      }
    }

    @Override
    void visitIncrements(Fragment fragment, int start, int end) {
      addType(hashPath(fragment, start), EntryKey.COUNTER);
    }

    @Override
    void visitMembers(Field root) {
      addMembers(root);
    }

    private static long hashPath(Fragment fragment, int index) {
      return hashBytes(
          fragment.getBytes(), fragment.getKeyOffset(index), fragment.getShortPathLength(index));
    }

    private void addCounted(long fingerprint) {
      output.writeLong(fingerprint);
      fieldCount++;
    }

    /** Returns the added fingerprint. */
    private long addType(long pathHash, int kind) {
      long typeHash = hashContent(pathHash, kind);
      addCounted(typeHash);
      return typeHash;
    }

    /** Only an element that is a number has a value. */
    private boolean mayBeRounded(int valueLength) {
      return valueLength > CanonicalNumbers.MAX_EXACT_DOUBLE_DIGITS && !rules.isBeforeVersion5();
    }

    private void addRoundedElement(long typeHash, Entry element) {
      if (elementCount > maxCount) {
        return;
      }
      BigDecimal number = ((Value.NumberValue) Value.decode(element.readValue())).toBigDecimal();
      BigDecimal rounded = CanonicalNumbers.roundToDouble(number);
      if (rounded.compareTo(number) != 0) {
        roundedElements.add(hashRoundedElement(typeHash, rounded));
      }
    }

    private void addSet(long typeHash, long[] elements) {
      addCounted(hashContent(typeHash, sumHashes(elements)));
      sets.add(elements);
      elementCount += elements.length;
    }

    /**
     * Marks each resolved field that the read shows as a register or as absent. By the time of the
     * write, only a restored value may remain, which has no fingerprint to prove that the field was
     * read.
     */
    void addResolvedFields(
        SuppressedEntries suppressed, EntryReader reader, @Nullable Projection projection) {

      var displayed = new ObservedValues(false, output.toByteArray(), output.size());
      for (Entry resolution : Entries.filter(suppressed.entries(), Entry::isResolution)) {
        byte[] path = resolution.copyPrefix(resolution.pathLength());
        if (reader.list(EntryKey.appendKind(path, EntryKey.REGISTER)).stream()
            .anyMatch(displayed::containsRegister)) {
          addCounted(hashType(path, EntryKey.REGISTER));
        } else if (reader.findFirst(path) == null
            && (projection == null || projection.findSelectingPath(path) != null)) {
          addCounted(hashType(path, EntryKey.RESOLUTION));
        }
      }
    }

    void addLaterNumbers(CrdtRecord record, @Nullable Projection projection) {
      if (!record.hasConflicts()) {
        return;
      }
      var hiddenObjects = new HiddenObjects(record.openReader());
      byte[] path = EntryKey.ROOT_PATH;
      for (Entry entry : record.openReader().listCounterEntries()) {
        if (entry.pathLength() == path.length && entry.startsWith(path)) {
          continue;
        }
        path = entry.copyPrefix(entry.pathLength());
        BigInteger number = hiddenObjects.findLaterNumber(path);
        if (number != null && (projection == null || projection.findSelectingPath(path) != null)) {
          addCounted(hashType(path, LATER_NUMBER));
          output.writeLong(hashLaterNumber(path, number));
        }
      }
    }

    /** Returns the number of members. */
    int addMembers(Field map) {
      List<Field> members = map.listChildren();
      for (int index = 0; index < members.size() && !isFull(); index++) {
        addField(members.get(index));
      }
      return members.size();
    }

    private void addField(Field field) {
      Field value = field.getDisplayedValue();
      Entry first = value.entries().getFirst();
      long pathHash = hashBytes(first.bytes(), first.offset(), field.pathLength());
      if (hasConflicts
          && (rules.isLegacy() ? field.groupValues(rules).size() > 1 : field.hasConflict())) {
        addConflict(field);
        field.listHiddenConflicts().forEach(this::addConflict);
      }
      if (value.getKind() == EntryKey.REGISTER) {
        addCounted(hashRegister(first));
        addRegisterDetails(
            first.bytes(), first.offset(), first.keyLength(), first.offset() + first.getLength());
        return;
      }
      long typeHash = addType(pathHash, value.isMap() ? EntryKey.MARKER : value.getKind());
      if (value.isMap()) {
        int memberCount = addMembers(value);
        addCounted(hashContent(typeHash, memberCount));
      } else if (value.getKind() == EntryKey.ELEMENT) {
        addSet(typeHash, hashElements(value.entries()));
        Entries.filter(value.entries(), element -> mayBeRounded(element.valueLength()))
            .forEach(element -> addRoundedElement(typeHash, element));
      }
    }

    private void addConflict(Field field) {
      Entry first = field.entries().getFirst();
      addCounted(
          hashContent(hashBytes(first.bytes(), first.offset(), field.pathLength()), CONFLICT));
      if (field.hasObjects()) {
        output.writeLong(hashObjects(field));
      } else if (field.getKind() == EntryKey.COUNTER) {
        for (Entry register : field.selectKind(EntryKey.REGISTER)) {
          addCounted(hashContent(hashCanonicalRegister(register), CONFLICT));
        }
      }
    }

    private void addRegisterDetails(byte[] bytes, int offset, int keyLength, int endOffset) {
      if (rules.isLegacy()) {
        return;
      }
      output.writeLong(hashContent(hashBytes(bytes, offset, keyLength - 1), REGISTER_PATH));
      byte[] canonical =
          CanonicalNumbers.rewriteRegister(
              bytes, offset, offset + keyLength, endOffset, Conversion.NONE);
      if (canonical != null) {
        output.writeLong(Summary.mixBits(hashBytes(canonical, 0, canonical.length)));
      }
      if (!rules.isBeforeVersion5()) {
        byte[] rounded =
            CanonicalNumbers.rewriteRegister(
                bytes, offset, offset + keyLength, endOffset, Conversion.NUMBERS_TO_DOUBLE);
        if (rounded != null && !Arrays.equals(rounded, canonical)) {
          output.writeLong(Summary.mixBits(hashBytes(rounded, 0, rounded.length)));
        }
      }
      if (bytes[offset + keyLength] == ValueCodec.ARRAY) {
        byte[] withNulls =
            CanonicalNumbers.rewriteRegister(
                bytes, offset, offset + keyLength, endOffset, Conversion.EMPTY_STRINGS_TO_NULL);
        if (withNulls != null && !Arrays.equals(withNulls, canonical)) {
          output.writeLong(hashContent(hashBytes(withNulls, 0, withNulls.length), BLANKS));
        }
      }
    }

    ObservedValues finish() {
      boolean hasAllElements = fieldCount + elementCount <= maxCount;
      for (int index = 0; hasAllElements && index < sets.size(); index++) {
        for (long element : sets.get(index)) {
          output.writeLong(element);
        }
      }
      if (hasAllElements) {
        roundedElements.forEach(output::writeLong);
      }
      return new ObservedValues(hasAllElements, output.array(), output.size());
    }
  }
}
