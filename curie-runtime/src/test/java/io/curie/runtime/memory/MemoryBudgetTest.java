package io.curie.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.runtime.Tuning;
import io.curie.runtime.memory.MemoryPool.Account;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
  @Test
  void sharesFitInTheHeap() {
    for (long heapBytes = 256 << 20; heapBytes <= 64L << 30; heapBytes += 16 << 20) {
      var memory = new MemoryBudget(heapBytes);
      long storageBytes =
          memory.getCacheBytes()
              + 3 * memory.getWriteBufferBytes()
              + memory.getRetainedLogBytes()
              + memory.getSortedHistoryBytes()
              + memory.getReplicaReadBytes()
              + Tuning.forHeap(heapBytes, Duration.ZERO, Duration.ZERO).getTermFilterBytes();
      long requestBytes =
          Stream.of(
                  memory.getClientInputLimit(),
                  memory.getRequestLimit(),
                  memory.getGatewayReadLimit(),
                  memory.getIndexReadLimit(),
                  memory.getIndexSnapshotLimit(),
                  memory.getUnappliedLimit(),
                  memory.getSiblingOutputLimit())
              .mapToLong(MemoryLimit::capacityBytes)
              .sum();

      assertThat(storageBytes + requestBytes).isLessThan(heapBytes);
    }
  }

  @Test
  void smallReadsTogetherHoldAQuarterOfASmallHeapAtMost() {
    var memory = new MemoryBudget(256 << 20);
    long heldBytes = 0;

    for (MemoryLimit limit : List.of(memory.getGatewayReadLimit(), memory.getIndexReadLimit())) {
      var pool = new MemoryPool(limit);
      for (int count = 0; count < 16_384; count++) {
        heldBytes +=
            pool.openAccount().tryAdd(limit.guaranteedBytes()) ? limit.guaranteedBytes() : 0;
      }
    }

    assertThat(heldBytes).isBetween(memory.heapBytes() / 8, memory.heapBytes() / 4);
  }

  @Test
  void fullPoolAdmitsOnlyGuaranteedBytes() {
    var pool = new MemoryPool(MemoryLimit.of(100, 10));
    Account large = pool.openAccount();
    Account small = pool.openAccount();

    assertThat(large.tryAdd(500)).isTrue();
    assertThat(large.tryAdd(1)).isFalse();
    assertThat(small.tryAdd(10)).isTrue();
    assertThat(small.tryAdd(1)).isFalse();

    large.shrinkTo(89);
    assertThat(small.tryAdd(1)).isTrue();
    assertThat(pool.isFull()).isTrue();
  }

  @Test
  void accountAtItsMaximumLeavesTheRestToOthers() {
    var pool = new MemoryPool(MemoryLimit.of(100, 0).withMaxAccountBytes(40));
    Account stalled = pool.openAccount();

    assertThat(stalled.tryAdd(40)).isTrue();
    assertThat(stalled.tryAdd(1)).isFalse();
    assertThat(pool.openAccount().tryAdd(40)).isTrue();
  }

  @Test
  void twoCappedAccountsGrowRegardlessOfOthers() {
    var pool = new MemoryPool(MemoryLimit.of(100, 0).withCappedCharges());
    Account first = pool.openAccount();
    Account second = pool.openAccount();
    Account third = pool.openAccount();

    assertThat(first.tryAdd(1000)).isTrue();
    assertThat(third.tryAdd(49)).isTrue();
    assertThat(second.tryAdd(50)).isTrue();
    assertThat(third.tryAdd(1)).isFalse();
    assertThat(first.tryAdd(1000)).isTrue();
    assertThat(second.tryAdd(1000)).isTrue();

    first.release(2000);
    assertThat(third.tryAdd(1)).isTrue();
  }
}
