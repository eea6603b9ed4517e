package io.curie.control.coordinator;

import io.curie.control.api.ControlCodecs;
import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the control group's log. */
sealed interface ControlCommand {
  /**
   * Starts {@code epoch}.
   *
   * @param segments its own summary, and those of the epochs that it admits from streams
   * @param floors per actor, the last epoch whose summary is dropped
   * @param terms null if they are unchanged
   */
  record StartEpoch(
      Epoch epoch, List<HistorySegment> segments, VersionVector floors, @Nullable TermHistory terms)
      implements ControlCommand {}

  record SetLayout(SiteLayout layout) implements ControlCommand {}

  /** Another site has seen epochs of this incarnation that this log does not hold. */
  record MarkRolledBack() implements ControlCommand {}

  default byte[] toBytes() {
    ByteWriter writer = ControlCodecs.createVersionedWriter();
    switch (this) {
      case StartEpoch command -> {
        command.epoch().encode(writer.writeByte(0));
        command.floors().encode(writer.writeList(command.segments(), HistorySegment::encode));
        writer.writeNullable(command.terms(), TermHistory::encode);
      }
      case SetLayout command -> command.layout().encode(writer.writeByte(1));
      case MarkRolledBack _ -> writer.writeByte(2);
    }
    return writer.toByteArray();
  }

  static ControlCommand fromBytes(byte[] bytes) {
    ByteReader reader = ControlCodecs.openVersioned(bytes);
    int tag = reader.readByte();
    return switch (tag) {
      case 0 ->
          new StartEpoch(
              Epoch.decode(reader),
              reader.readList(HistorySegment::decode),
              VersionVector.decode(reader),
              reader.readNullable(TermHistory::decode));
      case 1 -> new SetLayout(SiteLayout.decode(reader));
      case 2 -> new MarkRolledBack();

      default -> throw new MalformedDataException("control command has unknown tag " + tag);
    };
  }
}
