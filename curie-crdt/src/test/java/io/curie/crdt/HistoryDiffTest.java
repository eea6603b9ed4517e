package io.curie.crdt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.HistoryEntry.Operation;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The diffs of history rows, as incremental backups hold them. */
final class HistoryDiffTest {
  private static final int ACTOR = 2;
  private static final int SALVAGE_ACTOR = Actor.getSalvageActor(ACTOR);
  private static final long SEQUENCE = 7;

  @Test
  void rowWhoseDotTheReceiverHasSeenKeepsIt() {
    CrdtRecord row = createRow(ACTOR);

    byte[] encoded = row.diff(VersionVector.EMPTY.with(ACTOR, SEQUENCE)).toBytes();

    assertThat(toRow(RecordDiff.fromBytes(encoded)).toBytes()).isEqualTo(row.toBytes());
  }

  @Test
  void encoderRefusesAnUnknownActor() {
    List<Entry> entries = createRow(ACTOR).listStoredEntries();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Fragments.encodeList(entries, VersionVector.EMPTY, new ByteWriter()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void version4RowThatTheParentLacksGetsItsDot(boolean isRenamed) {
    CrdtRecord row = createRow(isRenamed ? SALVAGE_ACTOR : ACTOR);
    VersionVector sequences =
        VersionVector.EMPTY.with(ACTOR, isRenamed ? SEQUENCE - 1 : SEQUENCE).with(SALVAGE_ACTOR, 9);

    RecordDiff diff =
        Version4HistoryDiff.restoreDot(createVersion4Diff(row), CrdtRecord.EMPTY, sequences);

    assertThat(toRow(diff).toBytes()).isEqualTo(row.toBytes());
  }

  @Test
  void version4RowGetsTheDotOfTheParentsRow() {
    CrdtRecord row = createRow(SALVAGE_ACTOR);
    VersionVector sequences = VersionVector.EMPTY.with(ACTOR, 9).with(SALVAGE_ACTOR, 9);

    RecordDiff diff = Version4HistoryDiff.restoreDot(createVersion4Diff(row), row, sequences);

    assertThat(toRow(diff).toBytes()).isEqualTo(row.toBytes());
  }

  /** Version 4 wrote an empty frontier, and -1 as the stamp's one-byte dot. */
  private static RecordDiff createVersion4Diff(CrdtRecord row) {
    byte[] fragment = row.openReader().getFragment(0).toBytes();
    int dotEnd = fragment.length - Fragment.TIMESTAMP_BYTES;
    Arrays.fill(fragment, dotEnd - 1, dotEnd, (byte) -1);
    var writer = new ByteWriter().writeByte(Formats.VERSION);
    VersionVector.EMPTY.encode(writer);
    return RecordDiff.fromBytes(
        writer.writeVarInt(1).writeBytes(fragment).writeVarInt(0).toByteArray());
  }

  private static CrdtRecord createRow(int dotActor) {
    var write =
        new RecordedWrite(
            ACTOR,
            VersionVector.EMPTY.with(ACTOR, SEQUENCE),
            /* timeMillis= */ 1,
            /* retentionDays= */ 1,
            new Author("app", null, null),
            Operation.UPDATE,
            new byte[0]);
    return RecordedWrite.convertToRow(
            write.toDelta(new Dot(dotActor, SEQUENCE)), new RecordBuffer())
        .toOwned();
  }

  private static CrdtRecord toRow(RecordDiff diff) {
    return CrdtRecord.EMPTY.join(VersionVector.EMPTY, diff, VersionVector.EMPTY);
  }
}
