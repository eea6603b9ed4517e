package io.curie.partition.state;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.List;

/**
 * The random id of the leadership in which each position of the {@link ChangeFeed} was filled. A
 * rolled-back site reuses positions, but not these ids. Part of the replicated state.
 */
final class FeedLineage {
  private static final int MAX_BRANCH_COUNT = 1024;

  /** The positions after {@code basePosition}, up to the base of the next branch. */
  @Encoded
  record Branch(long basePosition, @Fixed long id) {}

  private final Store store;
  private final byte[] rowKey;
  private final List<Branch> branches = new ArrayList<>();

  FeedLineage(Store store, int partition) {
    this.store = store;
    rowKey = new ByteWriter().writeShort(partition).writeByte('l').toByteArray();
    byte[] row = store.get(StoreTable.STREAMS, rowKey);
    if (row != null) {
      branches.addAll(new ByteReader(row).readList(FeedLineageBranchCodec::decode));
    }
  }

  void startBranch(long basePosition, long id) {
    branches.removeIf(branch -> branch.basePosition() == basePosition);
    branches.add(new Branch(basePosition, id));
    if (branches.size() > MAX_BRANCH_COUNT) {
      branches.removeFirst();
    }
    byte[] row = new ByteWriter().writeList(branches, FeedLineageBranchCodec::encode).toByteArray();
    store.put(StoreTable.STREAMS, rowKey, row);
  }

  /** Returns 0 if {@code position} precedes all retained branches. */
  long getBranchId(long position) {
    for (Branch branch : branches.reversed()) {
      if (branch.basePosition() < position) {
        return branch.id();
      }
    }
    return 0;
  }
}
