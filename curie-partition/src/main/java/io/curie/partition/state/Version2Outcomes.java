package io.curie.partition.state;

import io.curie.crdt.RecordKey;
import io.curie.partition.state.OutcomeGroup.Outcome;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Limits;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the operations of bulks that format version 1 or 2 applied. Those versions stored an
 * outcome under a hash of its position, so an operation that is resent in another request is found
 * only by trying every position. Each method does a bounded amount of work. Not part of the
 * replicated state.
 */
public final class Version2Outcomes {
  private static final int STEP_ROW_COUNT = 256;
  private static final int STEP_POSITION_COUNT = 250;

  private record RequestId(IdempotencyKey.Named key, long digest) {}

  private final IdempotencyTable table;

  /** The bulks that are resent whole, whose operations are therefore at their stored positions. */
  private final Set<RequestId> resentBulks = new HashSet<>();

  private LongStream.Builder loadedHashes = LongStream.builder();
  private byte @Nullable [] lastRowKey;

  /** The sorted {@link WriteId.Group#high} of each named key's group; null until all are loaded. */
  private long @Nullable [] hashes;

  /** {@code table} must hold every outcome of those versions. */
  Version2Outcomes(IdempotencyTable table) {
    this.table = table;
    table.listOpenNamedGroups().forEach(group -> loadedHashes.add(group.high()));
  }

  /** Returns true only if no search can find an outcome. */
  public boolean isEmpty() {
    return !table.mayHaveVersion2Outcomes() || (hashes != null && hashes.length == 0);
  }

  /** Starts the search for the write {@code id}, which must have a {@link WriteId#namedKey}. */
  public Search startSearch(WriteId id, RecordKey recordKey) {
    return new Search(id, recordKey);
  }

  private void loadNextRows() {
    lastRowKey =
        table.visitStoredNamedGroups(
            lastRowKey, STEP_ROW_COUNT, group -> loadedHashes.add(group.high()));
    if (lastRowKey == null) {
      hashes = loadedHashes.build().sorted().toArray();
      loadedHashes = LongStream.builder();
    }
  }

  /** The search for an outcome with one write's key and record. */
  public final class Search {
    private final WriteId storedId;
    private final boolean isInBulk;
    private final RequestId request;
    private final RecordKey recordKey;

    /** Position 0 has the write's present id, which {@link IdempotencyTable#findOutcome} checks. */
    private int position = 1;

    private boolean isKeyReused;

    private Search(WriteId id, RecordKey recordKey) {
      this.recordKey = recordKey;
      isInBulk = id.version2Id() != null;
      storedId = Objects.requireNonNullElse(id.version2Id(), id);
      request = new RequestId(Objects.requireNonNull(id.namedKey()), storedId.bodyDigest());
    }

    /** Returns whether the search has ended. */
    public boolean runStep() {
      if (hashes == null) {
        loadNextRows();
        return false;
      }
      if (isEmpty() || (position == 1 && isWholeRequestResent(hashes))) {
        return true;
      }
      IntFunction<WriteId.Group> hasher = WriteId.createKeyHasher(request.key, recordKey);
      for (int end = Math.min(position + STEP_POSITION_COUNT, Limits.MAX_ITEM_COUNT);
          position < end;
          position++) {
        Outcome outcome = findOutcome(hashes, hasher.apply(position));
        if (outcome != null) {
          isKeyReused = outcome.bodyDigest() != request.digest;
          return true;
        }
      }
      return position == Limits.MAX_ITEM_COUNT;
    }

    /** Returns whether the ended search found an outcome of another request. */
    public boolean isKeyReused() {
      return isKeyReused;
    }

    private boolean isWholeRequestResent(long[] sortedHashes) {
      Outcome outcome = findOutcome(sortedHashes, storedId.group());
      boolean isAtStoredPosition = outcome != null && outcome.bodyDigest() == request.digest;
      if (isAtStoredPosition && isInBulk) {
        resentBulks.add(request);
      }
      return isAtStoredPosition || resentBulks.contains(request);
    }

    private @Nullable Outcome findOutcome(long[] sortedHashes, WriteId.Group group) {
      return Arrays.binarySearch(sortedHashes, group.high()) < 0
          ? null
          : table.readGroup(group).find(0);
    }
  }
}
