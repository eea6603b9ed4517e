package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.control.api.SiteLayout;
import io.curie.control.migration.ControlMigration;
import io.curie.crdt.VersionVector;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.Encoded.Tag;
import io.curie.storage.StoredFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of the control group's log. */
@Encoded
sealed interface ControlCommand {
  StoredFormat<ControlCommand> FORMAT =
      new StoredFormat<>(
          "control_command",
          4,
          ControlCommandCodec::encode,
          ControlCommandCodec::decode,
          Map.of(1, ControlMigration::convertCommand));

  /**
   * Starts {@code epoch}.
   *
   * @param spans its own summary, and those of the epochs that it admits from streams
   * @param floors per actor, the last epoch whose summary is dropped
   * @param terms null if they are unchanged
   */
  @Tag(0)
  record StartEpoch(
      Epoch epoch,
      List<HistorySpan> spans,
      VersionVector floors,
      @Nullable CoordinatorTermHistory terms)
      implements ControlCommand {}

  @Tag(1)
  record SetLayout(SiteLayout layout) implements ControlCommand {}

  /** Another site has seen epochs of this incarnation that this log does not hold. */
  @Tag(2)
  record MarkRolledBack() implements ControlCommand {}

  /** This site has all that any site holds of the earlier incarnations of {@code actor}'s site. */
  @Tag(3)
  record MarkComplete(@Fixed int actor) implements ControlCommand {}

  /** Like {@link SetLayout}, for a request that must apply only once. */
  @Tag(4)
  record ApplyRequest(SiteLayout layout, @Fixed long requestId) implements ControlCommand {}

  /**
   * States for how long the clients of the listed backup pin and restore have been silent, so that
   * the next coordinator continues their timeouts.
   */
  @Tag(8)
  @Encoded
  record SetIdleTimes(
      @Fixed long pinId, long pinSeconds, @Fixed long restoreId, long restoreSeconds)
      implements ControlCommand {
    static SetIdleTimes createEmpty() {
      return new SetIdleTimes(0, 0, 0, 0);
    }
  }

  /** A backup of this site was completed at the wall time {@code millis}. */
  @Tag(9)
  record RecordBackup(long millis) implements ControlCommand {}

  default byte[] toBytes() {
    return FORMAT.toBytes(this);
  }

  static ControlCommand fromBytes(byte[] bytes) {
    return FORMAT.fromBytes(bytes);
  }
}
