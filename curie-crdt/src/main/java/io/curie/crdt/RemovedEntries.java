package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The entries of one record that some writes of one actor removed, and no other actor's did. */
public final class RemovedEntries {
  /** Identifies an entry within its partition. */
  public record EntryId(Dot dot, int ordinal) {
    static EntryId of(Entry entry) {
      return new EntryId(entry.getDot(), entry.ordinal());
    }

    void encode(ByteWriter writer) {
      DotCodec.encode(dot, writer);
      writer.writeVarInt(ordinal);
    }

    static EntryId decode(ByteReader reader) {
      return new EntryId(DotCodec.decode(reader), reader.readVarInt());
    }
  }

  /** The removal of an entry by the write with {@code sequence}. It holds no patient data. */
  public record Removal(long sequence, EntryId id) {
    public void encode(ByteWriter writer) {
      id.encode(writer.writeVarLong(sequence));
    }

    public static Removal decode(ByteReader reader) {
      return new Removal(reader.readVarLong(), EntryId.decode(reader));
    }
  }

  private final Map<Long, List<Entry>> entriesBySequence = new TreeMap<>();

  public void recordWrite(long sequence, CrdtRecord before, CrdtRecord after) {
    Set<EntryId> keptIds =
        after.listStoredEntries().stream().map(EntryId::of).collect(Collectors.toSet());
    entriesBySequence.put(
        sequence,
        Entries.filter(before.listStoredEntries(), entry -> !keptIds.contains(EntryId.of(entry))));
  }

  /** Forgets the entries that {@code delta} of another actor removes too. */
  public void recordRemoteDelta(Delta delta) {
    entriesBySequence.replaceAll((_, entries) -> delta.applyTo(entries, List.of()));
  }

  public List<Removal> listRemovals() {
    List<Removal> removals = new ArrayList<>();
    entriesBySequence.forEach(
        (sequence, entries) ->
            entries.forEach(entry -> removals.add(new Removal(sequence, EntryId.of(entry)))));
    return removals;
  }
}
