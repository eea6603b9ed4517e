package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.protocol.Encoded;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition's share of an attempt of an atomic batch. Once prepared, it locks its keys.
 *
 * @param home the partition whose leader runs the attempt
 * @param priority lower for an older batch, which gets the keys first
 * @param timestampMillis equal in all partitions, so that the same batch wins each conflict
 * @param manifest null except in the home
 */
@Encoded
public record BatchIntent(
    WriteId attempt,
    int home,
    @Encoded.Fixed long priority,
    @Encoded.Signed long timestampMillis,
    @Encoded.With(BatchWriteCodec.Parts.class) List<Part> parts,
    @Nullable BatchManifest manifest) {
  /** The batch's operation at {@code index}. The id of {@code write} is unused. */
  public record Part(int index, WriteCommand write) {}

  public List<RecordKey> listKeys() {
    return parts.stream().map(part -> part.write().key()).toList();
  }

  /** Applies {@link WriteCommand#adaptToLag} to all parts. */
  public BatchIntent adaptToLag(long latestMillis) {
    if (WriteCommand.computeLagDays(timestampMillis, latestMillis) == 0) {
      return this;
    }
    List<Part> extended =
        parts.stream()
            .map(
                part ->
                    new Part(part.index(), part.write().adaptToLag(timestampMillis, latestMillis)))
            .toList();
    return new BatchIntent(attempt, home, priority, timestampMillis, extended, manifest);
  }

  /** Returns whether this is the whole batch, which then needs no lock and no commit. */
  public boolean isWholeBatch() {
    return manifest != null && manifest.partitions().size() == 1;
  }
}
