package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sends a node concurrent requests whose sizes add up to several times its heap. */
final class LargeRequestsTest extends ChildNodeFixture {
  private static final int RECORD_COUNT = 80;
  private static final int CLIENT_COUNT = 48;
  private static final String UPDATE = "{\"set\": {\"scan\": \"" + "x".repeat(1 << 20) + "\"}}";

  @Test
  void excessRequestsAreRefusedAsOverloaded() throws Exception {
    for (int index = 0; index < RECORD_COUNT; index++) {
      String path = TABLE_PATH + "/records/" + index;
      waitUntil("the record is written", () -> send("PATCH", path, UPDATE) == 200);
    }

    assertShed(() -> sendMultiGet(12));
    assertShed(() -> send("GET", TABLE_PATH + "/records?limit=1000", ""));
    assertShed(() -> send("GET", TABLE_PATH + "/changes?limit=1000", ""));
    assertShed(() -> send("PATCH", TABLE_PATH + "/records/0", UPDATE));

    assertThat(sendMultiGet(RECORD_COUNT)).isEqualTo(413);
    assertThat(Files.readString(getLogFile())).doesNotContain("OutOfMemoryError");
  }

  /** Checks that each concurrent request succeeds or is overloaded, and that one alone succeeds. */
  private void assertShed(Callable<Integer> request) throws Exception {
    List<Integer> statuses = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> status :
          executor.invokeAll(Collections.nCopies(CLIENT_COUNT, request))) {
        statuses.add(status.get());
      }
    }
    assertThat(statuses).as(Files.readString(getLogFile())).contains(200).isSubsetOf(200, 429);
    assertThat(request.call()).isEqualTo(200);
  }

  private int sendMultiGet(int keyCount) throws InterruptedException {
    String keys =
        IntStream.range(0, keyCount).mapToObj("\"%d\""::formatted).collect(Collectors.joining(","));
    return send("POST", TABLE_PATH + "/multi-get", "{\"keys\": [" + keys + "]}");
  }
}
