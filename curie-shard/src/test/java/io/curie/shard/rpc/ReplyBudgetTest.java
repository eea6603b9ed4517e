package io.curie.shard.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.curie.shard.rpc.ReplyBudget.Reservation;
import org.junit.jupiter.api.Test;

final class ReplyBudgetTest {
  private final ReplyBudget budget = new ReplyBudget(new ReplyLimits(100 << 20, 1));

  @Test
  void oneReadAtATimeMayExceedTheBudget() {
    Reservation first = budget.createReservation();
    Reservation second = budget.createReservation();
    Reservation third = budget.createReservation();
    assertThat(first.tryAdd(60 << 20)).isNull();
    assertThat(second.tryAdd(60 << 20)).isNull();
    assertThat(second.tryAdd(1000 << 20)).isNull();

    assertThat(third.tryAdd(40 << 20)).isNull();
    assertThat(third.tryAdd(1 << 20)).isEqualTo(ReplyBudget.OVERLOADED);
    first.shrinkTo(59 << 20);
    assertThat(third.tryAdd(1 << 20)).isNull();

    second.releaseBefore(_ -> {}).accept(new Response.Done());
    assertThat(third.tryAdd(1000 << 20)).isNull();
    assertThat(first.tryAdd(42 << 20)).isEqualTo(ReplyBudget.OVERLOADED);
  }

  @Test
  void boundedReadIsTooLargeEvenAlone() {
    Reservation reservation = budget.createBoundedReservation();
    assertThat(reservation.tryAdd(100 << 20)).isNull();
    assertThat(reservation.tryAdd(1 << 20).code()).isEqualTo(ErrorCode.TOO_LARGE);
  }
}
