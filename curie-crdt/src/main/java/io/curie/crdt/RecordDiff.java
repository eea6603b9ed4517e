package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The immutable state of a record relative to a receiver: in full the entries that the receiver has
 * not seen, and of the others only which ones survive.
 *
 * <pre>
 * diff   = version vector(frontier) list(bytes(fragment of new entries)) list(actor)
 * actor  = int(actor) list(varint(sequence - previous sequence) bitmap)
 * bitmap = the surviving ordinals, 7 to a byte; the high bit means that another byte follows
 * </pre>
 */
public final class RecordDiff {
  /** The diff of an empty record. */
  public static final RecordDiff EMPTY =
      new RecordDiff(VersionVector.EMPTY, List.of(), new TreeMap<>());

  private static final int BITS_PER_BYTE = 7;
  private static final int CONTINUATION_BIT = 1 << BITS_PER_BYTE;

  /** The components of the record's frontier that are new to the receiver, or a history row's. */
  private final VersionVector frontier;

  private final List<Entry> newEntries;
  private final SortedMap<Dot, BitSet> oldOrdinals;

  private RecordDiff(
      VersionVector frontier, List<Entry> newEntries, SortedMap<Dot, BitSet> oldOrdinals) {
    this.frontier = frontier;
    this.newEntries = newEntries;
    this.oldOrdinals = oldOrdinals;
  }

  static RecordDiff create(List<Entry> entries, VersionVector frontier, VersionVector seen) {
    // A receiver may lack the history of a write that it has seen.
    if (entries.size() == 1 && entries.getFirst().getKind() == EntryKey.HISTORY) {
      return new RecordDiff(frontier, entries, new TreeMap<>());
    }
    List<Entry> newEntries = entries;
    SortedMap<Dot, BitSet> oldOrdinals = new TreeMap<>();
    if (!isUnseenFragment(entries, seen)) {
      newEntries = new ArrayList<>();
      for (Entry entry : entries) {
        if (entry.getDot().isCoveredBy(seen)) {
          addId(oldOrdinals, entry);
        } else {
          newEntries.add(entry);
        }
      }
    }
    VersionVector unseenFrontier = frontier;
    for (int index = 0; index < frontier.size(); index++) {
      if (frontier.getCounter(index) <= seen.get(frontier.getActor(index))) {
        unseenFrontier = unseenFrontier.with(frontier.getActor(index), 0);
      }
    }
    return new RecordDiff(unseenFrontier, newEntries, oldOrdinals);
  }

  /** Such entries, as in a full backup, pass from record to record without being decoded. */
  private static boolean isUnseenFragment(List<Entry> entries, VersionVector seen) {
    return entries instanceof Fragment fragment && !fragment.hasDotIn(seen);
  }

  /** Returns a diff whose join also keeps the receiver's {@code entries}. */
  RecordDiff retainEntries(List<Entry> entries) {
    SortedMap<Dot, BitSet> ordinals = new TreeMap<>();
    oldOrdinals.forEach((dot, bits) -> ordinals.put(dot, (BitSet) bits.clone()));
    entries.forEach(entry -> addId(ordinals, entry));
    return new RecordDiff(frontier, newEntries, ordinals);
  }

  List<Entry> getNewEntries() {
    return newEntries;
  }

  VersionVector getFrontier() {
    return frontier;
  }

  /**
   * The dot store join: an entry stays if both sides have it, or if the side that lacks it has not
   * seen its dot. An erasure always stays, and so does a history row that was sent.
   */
  List<Entry> join(List<Entry> local, VersionVector localSequences, VersionVector remoteSequences) {
    if (local.isEmpty() && isUnseenFragment(newEntries, localSequences)) {
      return newEntries;
    }
    if (newEntries.size() == 1 && newEntries.getFirst().getKind() == EntryKey.HISTORY) {
      return local.isEmpty() ? newEntries : local;
    }
    return openJoin(localSequences, remoteSequences).applyTo(local);
  }

  /** Returns the parts of {@link #join} that do not depend on the local entries. */
  DiffJoin openJoin(VersionVector localSequences, VersionVector remoteSequences) {
    return new DiffJoin(newEntries, oldOrdinals, localSequences, remoteSequences);
  }

  /** Returns the approximate length of {@link #toBytes}. */
  public int estimateSize() {
    return Fragments.estimateSize(newEntries) + Long.BYTES * oldOrdinals.size();
  }

  public byte[] toBytes() {
    var writer = new ByteWriter(estimateSize() + 64);
    frontier.encode(writer.writeByte(Formats.VERSION));
    Fragments.encodeList(newEntries, frontier, writer);
    Map<Integer, List<Dot>> dotsByActor = new TreeMap<>();
    for (Dot dot : oldOrdinals.keySet()) {
      dotsByActor.computeIfAbsent(dot.actor(), _ -> new ArrayList<>()).add(dot);
    }
    writer.writeVarInt(dotsByActor.size());
    for (List<Dot> dots : dotsByActor.values()) {
      writer.writeInt(dots.getFirst().actor()).writeVarInt(dots.size());
      long previousSequence = 0;
      for (Dot dot : dots) {
        writer.writeVarLong(dot.sequence() - previousSequence);
        encodeBitmap(Objects.requireNonNull(oldOrdinals.get(dot)), writer);
        previousSequence = dot.sequence();
      }
    }
    return writer.toByteArray();
  }

  public static RecordDiff fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    Formats.checkVersion("diff", reader);
    VersionVector frontier = VersionVector.decode(reader);
    List<byte[]> fragments = reader.readList(ByteReader::readBytes);
    List<Entry> newEntries =
        fragments.size() == 1
            ? new Fragment(fragments.getFirst(), 0, frontier)
            : Fragments.decodeFragments(fragments, frontier);
    // The stamp of a single entry is read later; see Version4HistoryDiff.
    if (newEntries.size() > 1) {
      Formats.checkSorted("diff", newEntries);
    }
    SortedMap<Dot, BitSet> oldOrdinals = new TreeMap<>();
    for (int actorCount = reader.readCount(); actorCount > 0; actorCount--) {
      int actor = reader.readInt();
      long sequence = 0;
      for (int dotCount = reader.readCount(); dotCount > 0; dotCount--) {
        sequence += reader.readVarLong();
        oldOrdinals.put(new Dot(actor, sequence), decodeBitmap(reader));
      }
    }
    Formats.checkEnd("diff", reader);
    return new RecordDiff(frontier, newEntries, oldOrdinals);
  }

  static void addId(Map<Dot, BitSet> ordinalsByDot, Entry entry) {
    ordinalsByDot.computeIfAbsent(entry.getDot(), _ -> new BitSet()).set(entry.ordinal());
  }

  private static void encodeBitmap(BitSet ordinals, ByteWriter writer) {
    for (int base = 0; base < ordinals.length(); base += BITS_PER_BYTE) {
      int bits = base + BITS_PER_BYTE < ordinals.length() ? CONTINUATION_BIT : 0;
      for (int bit = 0; bit < BITS_PER_BYTE; bit++) {
        bits |= ordinals.get(base + bit) ? 1 << bit : 0;
      }
      writer.writeByte(bits);
    }
  }

  private static BitSet decodeBitmap(ByteReader reader) {
    var ordinals = new BitSet();
    int bits = CONTINUATION_BIT;
    for (int base = 0; bits >= CONTINUATION_BIT; base += BITS_PER_BYTE) {
      bits = reader.readByte();
      for (int bit = 0; bit < BITS_PER_BYTE; bit++) {
        ordinals.set(base + bit, (bits >>> bit & 1) == 1);
      }
    }
    return ordinals;
  }
}
