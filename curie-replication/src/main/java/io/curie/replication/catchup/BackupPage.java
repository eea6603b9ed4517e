package io.curie.replication.catchup;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.RecordKey;
import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a pinned partition. Every stored key has a row, so a key without one is
 * empty.
 *
 * @param sequences the causal context of the partition's records
 * @param rows the output of {@link Row#encodeAll}
 * @param digest the sum of {@link #computeDigest} over the rows' whole records
 * @param lastKey the key after which the next page starts, or null if this page is the last
 */
public record BackupPage(
    VersionVector sequences, int rowCount, byte[] rows, long digest, @Nullable RecordKey lastKey) {

  /** Bounds the time for which one page, or one restored chunk, blocks a shard. */
  public static final int MAX_ROW_COUNT = 128;

  /** A page ends with the row that reaches this size. */
  public static final int TARGET_BYTES = 256 << 10;

  public static long computeDigest(RecordKey key, CrdtRecord record) {
    return record.getDigest() ^ Arrays.hashCode(key.toBytes());
  }

  public void encode(ByteWriter writer) {
    sequences.encode(writer);
    writer.writeVarInt(rowCount).writeBytes(rows).writeLong(digest);
    writer.writeNullable(lastKey, RecordKey::encode);
  }

  public static BackupPage decode(ByteReader reader) {
    return new BackupPage(
        VersionVector.decode(reader),
        reader.readVarInt(),
        reader.readBytes(),
        reader.readLong(),
        reader.readNullable(RecordKey::decode));
  }
}
