package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.rpc.CallClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads whose clients have left, in a site that is large enough to share counts. */
final class ReadCancellationTest {
  private final FakeSite site = new FakeSite(7, 1, 8, 1);

  @Test
  void sharedCountEndsWithItsLastClient() {
    Request count = prepareLongCount();

    List<Response> responses = submitAndLeave(count);
    site.runFor(Duration.ofSeconds(5));
    int taskCount = site.storeTaskCount;
    site.runFor(Duration.ofSeconds(30));

    assertThat(responses).containsExactly(CallClient.CANCELLED);
    assertThat(site.storeTaskCount).isEqualTo(taskCount);
  }

  @Test
  void sharedCountContinuesForAnotherClient() {
    Request count = prepareLongCount();

    submitAndLeave(count);

    assertThat(site.execute(count, Response.Counts.class).count()).isEqualTo(400);
  }

  private Request prepareLongCount() {
    site.putIndex("ab", "a", "b");
    List<Integer> codes = IntStream.range(0, 1000).boxed().toList();
    for (int index = 0; index < 400; index++) {
      site.update("k" + index, Update.builder().set("a", codes));
    }
    site.storeTaskDuration = Duration.ofSeconds(1);
    return new Request.Count(TABLE, "ab", Where.ALL.andRange("a", 1, null), FieldPath.of("a"));
  }

  private List<Response> submitAndLeave(Request request) {
    List<Response> responses = new ArrayList<>();
    site.getRouter(0).submit(request, LocalCaller.NODE.withClosedCheck(() -> true), responses::add);
    return responses;
  }
}
