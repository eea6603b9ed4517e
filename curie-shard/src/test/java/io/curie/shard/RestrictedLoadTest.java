package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.shard.gateway.LocalCaller;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each write of a restricted token carries the restriction, which can exceed it many times. */
final class RestrictedLoadTest {
  private static final int BULK_COUNT = 40;
  private static final Restriction CLINICS =
      new Restriction(
          List.of(
              new Restriction.Limit(
                  FieldPath.of("clinic"),
                  IntStream.range(0, 10_000).mapToObj(id -> Value.from("clinic-" + id)).toList())),
          List.of());

  private final FakeSite site = new FakeSite(3, 1, 8, 1);

  @Test
  void admissionCountsTheCopiesOfTheRestriction() {
    Update update = Update.builder().set("clinic", "clinic-1").build();
    List<Response> responses = new ArrayList<>();

    for (int number = 0; number < BULK_COUNT; number++) {
      String prefix = "case-" + number + "-";
      List<Request.RecordWrite> writes =
          IntStream.range(0, 35)
              .<Request.RecordWrite>mapToObj(
                  index -> new Request.UpdateRecord(TABLE, prefix + index, update, null))
              .toList();
      site.getRouter(0)
          .submit(
              new Request.Bulk(TABLE, writes, null),
              LocalCaller.NODE.withRestriction(CLINICS),
              responses::add);
    }

    assertThat(responses)
        .hasSizeBetween(1, BULK_COUNT - 4)
        .allMatch(each -> ((Response.Failure) each).code() == ErrorCode.OVERLOADED);
  }
}
