package io.curie.shard.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.runtime.memory.MemoryBudget;
import io.curie.runtime.memory.MemoryLimit;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import org.junit.jupiter.api.Test;

final class ReplyBudgetTest {
  private final ReplyBudget budget =
      new ReplyBudget(new ReplyLimits(new MemoryBudget(2L << 30), 1), MemoryLimit.of(100, 0));

  @Test
  void readIsOverloadedUntilAnotherEnds() {
    Reservation first = budget.createReservation();
    Reservation second = budget.createReservation();

    assertThat(first.tryAdd(1000)).isNull();
    assertThat(second.tryAdd(1)).isEqualTo(ReplyBudget.OVERLOADED);
    assertThat(first.tryResize(500)).isNull();

    first.releaseBefore(_ -> {}).accept(new Response.Done());
    assertThat(second.tryAdd(1)).isNull();
  }

  @Test
  void boundedReadIsTooLargeEvenAlone() {
    Reservation reservation = budget.createBoundedReservation();
    assertThat(reservation.tryAdd(64 << 20)).isNull();
    assertThat(reservation.tryAdd(1).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }
}
