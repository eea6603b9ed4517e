package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.AttributedWrite;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.GetQuerySchedule;
import io.curie.protocol.Order;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.SnapshotRequest;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends a node with 256 MiB of heap a burst of each kind of request. */
final class RequestBurstTest extends ChildNodeFixture {
  private static final String TABLE = "cases";
  private static final String INDEX = "by_status";
  private static final String JOB = "load";
  private static final int CONNECTION_COUNT = 20;
  private static final int PIPELINE_DEPTH = 15;
  private static final List<FieldPath> STATUS = List.of(FieldPath.of("status"));
  private static final Request SMALL_GET = new Request.Get(TABLE, "small", null);
  private static final Update SMALL_UPDATE = Update.builder().set("checked", true).build();

  private static final Set<Class<?>> QUEUED_KINDS =
      Set.of(
          Request.Scan.class,
          Request.ListConflicts.class,
          Request.ReadChanges.class,
          ReadHistory.class,
          RevertJob.class,
          Request.PreviewImports.class,
          SnapshotRequest.Read.class);

  @ParameterizedTest(name = "{0} records of {1} bytes")
  @CsvSource({"600, 20000", "12, 2000000"})
  void noKindOfRequestStopsTheNode(int recordCount, int recordBytes) throws Exception {
    executeAlone(new Request.PutTable(TABLE, false, null, 30));
    executeAlone(new Request.PutIndex(TABLE, INDEX, STATUS));
    writeRecords(recordCount, recordBytes);
    List<Request> requests = createRequests(Math.min(100, 8_000_000 / recordBytes));
    assertThat(requests.stream().<Class<?>>map(Object::getClass))
        .as("a new kind of request needs a burst here")
        .containsAll(listKinds(Request.class).toList());

    for (Request request : requests) {
      String kind = request.getClass().getSimpleName() + "/" + request.unwrap().getClass();
      assertThat(sendBurst(request, kind)).as(kind).isEmpty();
      executeAlone(request);
    }

    assertThat(Files.readString(getLogFile())).doesNotContain("OutOfMemoryError");
  }

  private static Stream<Class<?>> listKinds(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(RequestBurstTest::listKinds)
        : Stream.of(type);
  }

  /** The record "0" also gets a history of several megabytes. */
  private void writeRecords(int recordCount, int recordBytes) throws Exception {
    var random = new Random(1);
    int editCount = 2_000_000 / recordBytes;
    for (int index = -editCount; index < recordCount; index++) {
      var text = new StringBuilder();
      random.ints(recordBytes, 'a', 'z').forEach(text::appendCodePoint);
      Update update = Update.builder().set("status", "open").set("scan", text.toString()).build();
      var write = new Request.UpdateRecord(TABLE, String.valueOf(Math.max(0, index)), update, null);
      executeAlone(new AttributedWrite(new Attribution(null, JOB), write));
    }
  }

  private List<Request> createRequests(int keyCount) throws Exception {
    var smallWrite = new Request.UpdateRecord(TABLE, "small", SMALL_UPDATE, null);
    byte[] version = ((Response.Written) executeAlone(smallWrite)).version();
    List<String> keys = IntStream.range(0, keyCount).mapToObj(String::valueOf).toList();
    var row = new RecordImport(RecordImport.Mode.MERGE, RecordContent.EMPTY);
    var rowImport = new Request.ImportRecord(TABLE, "1", row, null, null);
    var update = new Request.UpdateRecord(TABLE, "1", SMALL_UPDATE, null);
    List<Request.RecordWrite> updates =
        keys.subList(0, keyCount / 2).stream()
            .<Request.RecordWrite>map(
                key -> new Request.UpdateRecord(TABLE, key, SMALL_UPDATE, null))
            .toList();
    Where open = Where.equal("status", "open");
    List<Request> snapshotReads =
        List.of(
            new Request.Get(TABLE, "1", null),
            new Request.MultiGet(TABLE, keys, null),
            new Request.Scan(TABLE, 1000, null, null),
            new Request.Scan(TABLE, 10, null, STATUS),
            new Request.Query(
                TABLE, INDEX, open, Order.ANY, 3, null, List.of(FieldPath.of("scan"))),
            new Request.Count(TABLE, INDEX, open, null));
    byte[] snapshot =
        ((Response.SnapshotInfo) executeAlone(new SnapshotRequest.Open(3600))).snapshot();
    List<Request> requests = new ArrayList<>(snapshotReads);
    snapshotReads.forEach(read -> requests.add(new SnapshotRequest.Read(snapshot, read)));
    Collections.addAll(
        requests,
        new SnapshotRequest.Close(snapshot),
        new Request.ListConflicts(TABLE, 100, null),
        new Request.ReadChanges(TABLE, 1000, null, 0),
        new ReadHistory(TABLE, "0", 100, null),
        new RevertJob(TABLE, JOB, /* isDryRun= */ true, null, 10, null),
        new Request.PreviewImports(TABLE, List.of(rowImport)),
        new Request.After(List.of(version), SMALL_GET),
        new Request.GetTopology(),
        new GetQuerySchedule(),
        new Request.ListTables(),
        new Request.GetTable(TABLE),
        new Request.GetIndex(TABLE, INDEX),
        new Request.ListIndexes(TABLE),
        new Request.Admin("status", Value.from(Map.of())),
        update,
        rowImport,
        new AttributedWrite(new Attribution("user", null), update),
        new Request.Bulk(TABLE, updates.subList(0, 2), null),
        new Request.Bulk(TABLE, updates.subList(0, 1), null, /* isAtomic= */ true),
        new Request.DeleteRecord(TABLE, "2", null, null),
        new Request.EraseRecord(TABLE, "3", null),
        new Request.PutTable(TABLE, null),
        new Request.Keyed("key", new Request.PutTable(TABLE, null)),
        new Request.PutIndex(TABLE, INDEX, STATUS),
        new Request.DropIndex(TABLE, INDEX),
        new SnapshotRequest.Open(SnapshotRequest.MIN_LEASE_SECONDS));
    return requests;
  }

  /** Returns the invalid responses of the burst, and of the small gets beside it. */
  private List<Response> sendBurst(Request request, String kind) throws Exception {
    List<Callable<List<Optional<Response>>>> clients = new ArrayList<>();
    for (int index = 0; index <= CONNECTION_COUNT; index++) {
      Request sent = index == CONNECTION_COUNT ? SMALL_GET : request;
      clients.add(
          () -> {
            try (PipelinedClient client = connect(getAdminToken())) {
              return client.executeAll(
                  Collections.nCopies(PIPELINE_DEPTH, sent),
                  response -> Optional.of(response).filter(_ -> !isValid(sent, request, response)));
            }
          });
    }
    List<Response> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<Optional<Response>>> future : executor.invokeAll(clients)) {
        future.get().forEach(result -> result.ifPresent(results::add));
      }
    } catch (ExecutionException e) {
      throw new AssertionError(kind + ": " + Files.readString(getLogFile()), e);
    }
    return results;
  }

  /** A busy machine can also cause an election, and so the other transient errors. */
  private static boolean isValid(Request request, Request burst, Response response) {
    if (!(response instanceof Response.Failure failure) || isFinal(request, response)) {
      return true;
    }
    // The gateway cannot tell a small get from a large one, and limits their total number.
    return request.equals(SMALL_GET) && QUEUED_KINDS.contains(burst.getClass())
        ? failure.code() == ErrorCode.NO_QUORUM
        : failure.code().isTransient();
  }

  /** Returns whether {@code response} is a success, or the error of a repeated drop. */
  private static boolean isFinal(Request request, Response response) {
    return !(response instanceof Response.Failure failure)
        || (request instanceof Request.DropIndex && failure.code() == ErrorCode.UNKNOWN_INDEX);
  }

  private Response executeAlone(Request request) throws Exception {
    List<Response> responses = new ArrayList<>();
    waitUntil(
        request.getClass().getSimpleName() + " succeeds alone",
        () -> {
          try (PipelinedClient client = connect(getAdminToken())) {
            responses.add(client.execute(request));
          }
          Response response = responses.getLast();
          if (!isFinal(request, response) && response instanceof Response.Failure failure) {
            assertThat(failure)
                .matches(
                    each -> each.code().isTransient() || each.code() == ErrorCode.INDEX_BUILDING);
            return false;
          }
          return true;
        });
    return responses.getLast();
  }
}
