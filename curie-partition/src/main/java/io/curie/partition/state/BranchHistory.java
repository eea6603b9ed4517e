package io.curie.partition.state;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.crdt.RecordKey;
import io.curie.partition.stream.BranchTip;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All leaders that wrote one actor's deltas in a partition. Each leader starts a branch with a
 * random id, so, as with Raft's terms, two copies of the partition that hold the same branch agree
 * on all deltas before it, and on those in it that both have. The history is in ordinary records,
 * so it reaches other sites and backups together with the deltas that it describes.
 *
 * <p>It is never trimmed, because a context, a backup or a disk image of any age may be compared
 * with it. Each record is a page, and a new leader rewrites only the last. Before format version 3
 * there was only the first page, which dropped its oldest branch when it was full.
 */
public record BranchHistory(List<Branch> branches) {
  public static final BranchHistory EMPTY = new BranchHistory(List.of());

  public static final InternalRecords<Branch> RECORDS =
      new InternalRecords<>(
          "_branches",
          FieldPath.parse("branches"),
          (branch, writer) -> writer.writeVarLong(branch.firstSequence()).writeLong(branch.id()),
          reader -> new Branch(reader.readVarLong(), reader.readLong()));

  public static final int PAGE_SIZE = 128;

  private record KeyPrefix(String text, int partitionCount) {}

  /**
   * Finding one partition's key takes about {@code partitionCount} hashes. Without this cache, an
   * election of all partitions would take quadratic time.
   */
  private static final LoadingCache<KeyPrefix, List<RecordKey>> KEYS =
      CacheBuilder.newBuilder()
          .maximumSize(64)
          .concurrencyLevel(1)
          .build(
              CacheLoader.from(prefix -> RECORDS.findKeys(prefix.text(), prefix.partitionCount())));

  /** The deltas of one leader, of which the first records the branch itself. */
  public record Branch(long firstSequence, long id) {}

  /** Returns the key of one page of the history of {@code actor}. */
  public static RecordKey getKey(int actor, int pageIndex, int partition, int partitionCount) {
    String prefix = pageIndex == 0 ? Integer.toString(actor) : actor + "/" + pageIndex;
    return KEYS.getUnchecked(new KeyPrefix(prefix, partitionCount)).get(partition);
  }

  public static int getActor(RecordKey key) {
    return Integer.parseInt(key.getKey().substring(0, key.getKey().indexOf('/')));
  }

  public static BranchHistory fromRecord(CrdtRecord record) {
    return new BranchHistory(RECORDS.readList(record));
  }

  /** Returns the mutation that appends {@code branch} to this page. A full one drops its first. */
  public Mutation append(Branch branch) {
    List<Branch> kept = new ArrayList<>(branches);
    kept.add(branch);
    if (kept.size() > PAGE_SIZE) {
      kept.removeFirst();
    }
    return RECORDS.createMutation(kept);
  }

  /**
   * Returns the sequence up to which the deltas that both copies have are the same.
   *
   * @throws CurieException if one history no longer reaches back to the fork
   */
  public long findLastCommonSequence(BranchHistory other) {
    long commonStart = findLastCommonStart(other);
    if (!reachesFork(other)) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED,
          "release 0.1.0 dropped the history of a partition's leaders at the fork");
    }
    return Stream.concat(branches.stream(), other.branches.stream())
        .filter(branch -> branch.firstSequence() > commonStart)
        .mapToLong(branch -> branch.firstSequence() - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns false if a release before format version 3 dropped the branches around the fork. */
  public boolean reachesFork(BranchHistory other) {
    return branches.isEmpty()
        || other.branches.isEmpty()
        || !(isTruncated() || other.isTruncated())
        || findLastCommonStart(other) > 0;
  }

  private long findLastCommonStart(BranchHistory other) {
    return branches.stream()
        .filter(Set.copyOf(other.branches)::contains)
        .mapToLong(Branch::firstSequence)
        .max()
        .orElse(0);
  }

  public long findBranchId(long sequence) {
    int index =
        Collections.binarySearch(
            branches, new Branch(sequence, 0), Comparator.comparingLong(Branch::firstSequence));
    int floorIndex = index < 0 ? -index - 2 : index;
    return floorIndex < 0 ? BranchTip.UNKNOWN_BRANCH : branches.get(floorIndex).id();
  }

  private boolean isTruncated() {
    return branches.getFirst().firstSequence() > 1;
  }

  /** Returns a branch id whose lowest bit is {@code mayFollowRollback}. */
  public static long createBranchId(long randomBits, boolean mayFollowRollback) {
    return (randomBits & ~1L) | (mayFollowRollback ? 1 : 0);
  }

  /** The result is random for the branches of format versions before 4. */
  public static boolean mayFollowRollback(long branchId) {
    return (branchId & 1) != 0;
  }
}
