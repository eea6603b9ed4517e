package io.curie.partition.state;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last leaders that wrote one actor's deltas in a partition. Each leader starts a branch with a
 * random id, so, as with Raft's terms, two copies of the partition that hold the same branch agree
 * on all deltas before it, and on those in it that both have. The history is an ordinary record, so
 * it reaches other sites and backups together with the deltas that it describes.
 */
public record BranchHistory(List<Branch> branches) {
  public static final BranchHistory EMPTY = new BranchHistory(List.of());

  static final InternalRecords<Branch> RECORDS =
      new InternalRecords<>(
          "_branches",
          FieldPath.parse("branches"),
          (branch, writer) -> writer.writeVarLong(branch.firstSequence()).writeLong(branch.id()),
          reader -> new Branch(reader.readVarLong(), reader.readLong()));

  /** In the same records, the history of the deltas that a rejoin gave to the salvage actor. */
  static final InternalRecords<Branch> SALVAGED_RECORDS =
      new InternalRecords<>(
          RECORDS.table(), FieldPath.parse("salvaged"), RECORDS.encoder(), RECORDS.decoder());

  private static final int MAX_BRANCH_COUNT = 128;

  /** The deltas of one leader, of which the first records the branch itself. */
  public record Branch(long firstSequence, long id) {}

  /** Returns the key of the history of {@code actor}: the first candidate in {@code partition}. */
  public static RecordKey getKey(int actor, int partition, int partitionCount) {
    return RECORDS.findKey(Integer.toString(actor), partition, partitionCount);
  }

  static int getActor(RecordKey key) {
    return Integer.parseInt(key.getKey().substring(0, key.getKey().indexOf('/')));
  }

  public static BranchHistory fromRecord(CrdtRecord record) {
    return new BranchHistory(RECORDS.readList(record));
  }

  /** Returns the mutation that stores this history with {@code branch} appended. */
  Mutation append(Branch branch) {
    List<Branch> kept = new ArrayList<>(branches);
    kept.add(branch);
    if (kept.size() > MAX_BRANCH_COUNT) {
      kept.removeFirst();
    }
    return RECORDS.createMutation(kept);
  }

  /**
   * Returns the sequence up to which the deltas that both copies have are the same.
   *
   * @throws CurieException if one history no longer reaches back to the fork
   */
  long findLastCommonSequence(BranchHistory other) {
    long commonStart =
        branches.stream()
            .filter(other.branches::contains)
            .mapToLong(Branch::firstSequence)
            .max()
            .orElse(0);
    if (commonStart == 0
        && !other.branches.isEmpty()
        && !branches.isEmpty()
        && (isTruncated() || other.isTruncated())) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "a partition has had more than " + MAX_BRANCH_COUNT + " leaders since the fork");
    }
    return Stream.concat(branches.stream(), other.branches.stream())
        .filter(branch -> branch.firstSequence() > commonStart)
        .mapToLong(branch -> branch.firstSequence() - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public long findBranchId(long sequence) {
    for (Branch branch : branches.reversed()) {
      if (branch.firstSequence() <= sequence) {
        return branch.id();
      }
    }
    return BranchTip.UNKNOWN_BRANCH;
  }

  private boolean isTruncated() {
    return branches.getFirst().firstSequence() > 1;
  }
}
