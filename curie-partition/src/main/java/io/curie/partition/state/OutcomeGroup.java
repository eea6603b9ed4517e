package io.curie.partition.state;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.Response.Failure;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the writes of one {@link WriteId.Group}. Few of them differ.
 *
 * <pre>
 * group = list(varint(body digest) nullable(error) list(varint(slot - previous slot)))
 * </pre>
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

  byte[] toBytes() {
    var writer = new ByteWriter().writeVarInt(slotsByOutcome.size());
    slotsByOutcome.forEach(
        (outcome, slots) -> {
          writer.writeVarLong(outcome.bodyDigest());
          writer.writeNullable(outcome.getError(), CurieException::encode);
          writer.writeVarInt(slots.cardinality());
          int previousSlot = 0;
          for (int slot : slots.stream().toArray()) {
            writer.writeVarInt(slot - previousSlot);
            previousSlot = slot;
          }
        });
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
    return group;
  }
}
