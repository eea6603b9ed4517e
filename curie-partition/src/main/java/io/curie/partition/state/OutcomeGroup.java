package io.curie.partition.state;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Response.Failure;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the writes of one {@link WriteId.Group}. Few of them differ.
 *
 * <pre>
 * group = list(varint(body digest) nullable(error) list(varint(slot - previous slot)))
 *         [list(varint(slot) bytes(version))]
 * </pre>
 *
 * Only the applied writes of named keys have versions, since format version 3.
 */
final class OutcomeGroup {
  /** What happened to a write. {@code failure} is null if it was applied. */
  record Outcome(long bodyDigest, @Nullable Failure failure) {
    static Outcome of(long bodyDigest, @Nullable CurieException error) {
      return new Outcome(bodyDigest, error == null ? null : Failure.of(error));
    }

    @Nullable CurieException getError() {
      return failure == null ? null : failure.toException();
    }
  }

  private final SequencedMap<Outcome, BitSet> slotsByOutcome = new LinkedHashMap<>(2);

  private final Map<Integer, byte[]> versionsBySlot = new TreeMap<>();

  boolean isEmpty() {
    return slotsByOutcome.isEmpty();
  }

  @Nullable Outcome find(int slot) {
    for (Map.Entry<Outcome, BitSet> entry : slotsByOutcome.entrySet()) {
      if (entry.getValue().get(slot)) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Returns whether a write with another digest than {@code bodyDigest} has an outcome. */
  boolean hasOtherDigest(long bodyDigest) {
    return !isEmpty() && slotsByOutcome.firstEntry().getKey().bodyDigest() != bodyDigest;
  }

  void add(int slot, Outcome outcome) {
    slotsByOutcome.computeIfAbsent(outcome, _ -> new BitSet()).set(slot);
  }

  void addVersion(int slot, WriteVersion version) {
    var writer = new ByteWriter();
    WriteVersionCodec.encode(version, writer);
    versionsBySlot.put(slot, writer.toByteArray());
  }

  @Nullable WriteVersion findVersion(int slot) {
    byte[] bytes = versionsBySlot.get(slot);
    return bytes == null ? null : WriteVersionCodec.decode(new ByteReader(bytes));
  }

  byte[] toBytes() {
    var writer = new ByteWriter().writeVarInt(slotsByOutcome.size());
    slotsByOutcome.forEach(
        (outcome, slots) -> {
          writer.writeVarLong(outcome.bodyDigest());
          writer.writeNullable(outcome.getError(), CurieException::encode);
          writer.writeVarInt(slots.cardinality());
          int previousSlot = 0;
          for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            writer.writeVarInt(slot - previousSlot);
            previousSlot = slot;
          }
        });
    if (!versionsBySlot.isEmpty()) {
      writer.writeVarInt(versionsBySlot.size());
      versionsBySlot.forEach((slot, version) -> writer.writeVarInt(slot).writeBytes(version));
    }
    return writer.toByteArray();
  }

  static OutcomeGroup fromBytes(byte[] bytes) {
    var reader = new ByteReader(bytes);
    var group = new OutcomeGroup();
    for (int outcomeCount = reader.readCount(); outcomeCount > 0; outcomeCount--) {
      var outcome = Outcome.of(reader.readVarLong(), reader.readNullable(CurieException::decode));
      var slots = new BitSet();
      for (int slotCount = reader.readCount(), slot = 0; slotCount > 0; slotCount--) {
        slot += reader.readVarInt();
        slots.set(slot);
      }
      group.slotsByOutcome.put(outcome, slots);
    }
    for (int count = reader.hasRemaining() ? reader.readCount() : 0; count > 0; count--) {
      group.versionsBySlot.put(reader.readVarInt(), reader.readBytes());
    }
    return group;
  }
}
