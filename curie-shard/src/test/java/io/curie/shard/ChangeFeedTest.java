package io.curie.shard;

import static io.curie.shard.FakeSite.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.RecordKey;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Response.ChangePage;
import io.curie.protocol.Update;
import io.curie.shard.gateway.LocalCaller;
import io.curie.shard.replica.Tokens;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangeFeedTest {
  private final FakeSite site = new FakeSite(5, 2, 16, 1);
  private final Map<String, Long> expected = new HashMap<>();

  private ChangePage readChanges(int limit, byte[] cursor) {
    return site.execute(new Request.ReadChanges(TABLE, limit, cursor, 0), ChangePage.class);
  }

  private void changeRandomRecord() {
    String key = "key" + site.random.nextInt(150);
    if (site.random.nextInt(4) == 0) {
      site.execute(new Request.DeleteRecord(TABLE, key, null, null), Response.Written.class);
      expected.remove(key);
    } else {
      expected.put(key, site.random.nextLong());
      site.update(key, Update.builder().set("value", expected.get(key)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void consumerEndsWithACopyOfTheTable(int limit) {
    for (int index = 0; index < 200; index++) {
      changeRandomRecord();
    }
    Map<String, Long> copy = new HashMap<>();
    ChangePage page = null;
    for (int pageCount = 0; pageCount <= 40 || !page.changes().isEmpty(); pageCount++) {
      if (pageCount < 40) {
        site.stoppedNodes.clear();
        site.stoppedNodes.add(site.random.nextInt(5));
        changeRandomRecord();
        changeRandomRecord();
      }
      page = readChanges(limit, page == null ? null : page.cursor());
      assertThat(page.changes()).hasSizeLessThanOrEqualTo(limit);
      for (Response.Change change : page.changes()) {
        copy.compute(
            change.key(),
            (_, _) ->
                change.record() == null
                    ? null
                    : change.record().decodeBody().fields().get("value").asLong());
      }
    }
    assertThat(copy).isEqualTo(expected);
  }

  @Test
  void longPollEndsAtTheFirstChangeOfItsTable() {
    site.execute(new Request.PutTable("other", false), Response.Done.class);
    byte[] cursor = readChanges(10, null).cursor();
    List<Response> responses = site.submit(0, new Request.ReadChanges(TABLE, 10, cursor, 60_000));
    site.execute(new Request.EraseRecord("other", "key", null), Response.Written.class);
    site.runFor(Duration.ofSeconds(5));
    assertThat(responses).isEmpty();

    site.update("key", Update.builder().set("value", 1));
    site.runFor(Duration.ofMillis(400));

    ChangePage page = (ChangePage) responses.getFirst();
    assertThat(page.changes()).extracting(Response.Change::key).containsExactly("key");
    var timingOut = new Request.ReadChanges(TABLE, 10, page.cursor(), 1000);
    assertThat(site.execute(timingOut, ChangePage.class).changes()).isEmpty();
  }

  @Test
  void consumerFarBehindAnotherTableGetsItsProgressInTime() {
    site.execute(new Request.PutTable("other", false), Response.Done.class);
    ChangePage page = readChanges(1, null);
    site.groups
        .get(site.getPartition("key"))
        .changes
        .addAll(Collections.nCopies(1_000_000, RecordKey.of("other", "key")));
    site.update("key", Update.builder().set("value", 1));

    List<Response.Change> changes = new ArrayList<>();
    do {
      long startNanos = site.getMonotonicNanos();
      page = readChanges(1, page.cursor());
      assertThat(Duration.ofNanos(site.getMonotonicNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(3));
      changes.addAll(page.changes());
    } while (!page.changes().isEmpty());

    assertThat(changes)
        .filteredOn(change -> change.record() != null)
        .extracting(Response.Change::key)
        .containsExactly("key");
  }

  @Test
  void cursorWithoutBranchesHasExpired() {
    byte[] cursor = createReleasedCursor(/* hasDigest= */ false);

    assertThat(site.executeFailing(new Request.ReadChanges(TABLE, 10, cursor, 0)))
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void cursorOfVersion3Continues() {
    byte[] cursor = createReleasedCursor(/* hasDigest= */ true);
    while (expected.isEmpty()) {
      changeRandomRecord();
    }

    assertThat(readChanges(100, cursor).changes())
        .map(Response.Change::key)
        .containsAll(expected.keySet());
  }

  private byte[] createReleasedCursor(boolean hasDigest) {
    var tokens = new Tokens(site.cluster.secrets().current());
    byte[] scope = new ByteWriter().writeByte(0xFF).writeString(TABLE).toByteArray();
    ByteReader current = tokens.verify(scope, readChanges(10, null).cursor(), "invalid cursor");
    ByteWriter payload =
        new ByteWriter()
            .writeInt(current.readInt())
            .writeList(
                current.readList(ByteReader::readVarLong),
                (position, output) -> output.writeVarLong(position))
            .writeBoolean(false);
    return tokens.sign(scope, hasDigest ? payload.writeLong(0) : payload);
  }

  @Test
  void cursorBehindTheRetainedChangesHasExpired() {
    byte[] cursor = readChanges(10, null).cursor();
    site.update("key", Update.builder().set("value", 1));
    site.groups.get(site.getPartition("key")).oldestChangePosition = Long.MAX_VALUE;

    assertThat(site.executeFailing(new Request.ReadChanges(TABLE, 10, cursor, 0)))
        .isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void longPollsOfClosedConnectionsReleaseTheirSlots() {
    byte[] cursor = readChanges(10, null).cursor();
    RequestRouter router = site.getRouter(0);
    var isClosed = new AtomicBoolean();
    for (int index = 0; index < 1024; index++) {
      router.submit(
          new Request.ReadChanges(TABLE, 10, cursor, 300_000),
          LocalCaller.NODE.withClosedCheck(isClosed::get),
          _ -> {});
    }
    var poll = new Request.ReadChanges(TABLE, 10, cursor, 1);
    List<Response> responses = new ArrayList<>();
    router.submit(poll, LocalCaller.NODE, responses::add);

    isClosed.set(true);
    site.runFor(Duration.ofMillis(500));
    router.submit(poll, LocalCaller.NODE, responses::add);
    site.runUntil(() -> responses.size() == 2);

    assertThat(responses).hasExactlyElementsOfTypes(Response.Failure.class, ChangePage.class);
  }
}
