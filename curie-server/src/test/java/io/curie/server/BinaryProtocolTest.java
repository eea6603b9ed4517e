package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Hello;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.RevertJob;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import io.curie.protocol.Update;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class BinaryProtocolTest {
  private static final Request GET = new Request.Get("cases", "k", null);
  private static final Response DONE = new Response.Done();

  private record Reply(long requestId, Response response) {}

  private final FakeNode node = new FakeNode(Duration.ofSeconds(60));
  private final Socket socket = node.connect();
  private final ByteWriter output = new ByteWriter();

  BinaryProtocolTest() throws IOException {}

  @AfterEach
  void closeNode() throws IOException {
    socket.close();
    node.close();
  }

  private void flush() throws IOException {
    socket.getOutputStream().write(output.array(), 0, output.size());
    output.truncate(0);
  }

  private Reply readReply() throws IOException {
    return readReply(socket);
  }

  private static Reply readReply(Socket source) throws IOException {
    var input = new DataInputStream(source.getInputStream());
    var frame = new ByteReader(input.readNBytes(input.readInt()));
    return new Reply(frame.readLong(), Response.decode(frame));
  }

  private void expectFailure(long requestId, ErrorCode code) throws IOException {
    Reply reply = readReply();
    assertThat(reply.requestId()).isEqualTo(requestId);
    assertThat(((Response.Failure) reply.response()).code()).isEqualTo(code);
  }

  private void authenticate() throws IOException {
    new Hello(FakeNode.TOKEN, 0).encode(output);
    flush();
    assertThat(readReply()).isEqualTo(new Reply(Frames.HELLO_REQUEST_ID, DONE));
  }

  @Test
  void clientThatReconnectsAfterEachListGetsOnlyFullResponses() throws Exception {
    var topology = new Topology("east", 1, List.of(), new int[] {-1}, SiteAvailability.READY);
    var tables = new Response.Tables(List.of(new Response.TableInfo("audits", true, Map.of(), 30)));
    node.script = request -> request instanceof Request.GetTopology ? topology : tables;
    for (long requestId = 1; requestId < 20; requestId += 2) {
      try (Socket client = node.connect()) {
        var requests = new ByteWriter();
        new Hello(FakeNode.TOKEN, 0).encode(requests);
        Frames.writeRequest(requestId, new Request.GetTopology(), requests);
        client.getOutputStream().write(requests.toByteArray());
        assertThat(readReply(client).response()).isEqualTo(DONE);
        assertThat(readReply(client).requestId()).isEqualTo(requestId);

        requests.truncate(0);
        Frames.writeRequest(requestId + 1, new Request.ListTables(), requests);
        client.getOutputStream().write(requests.toByteArray());
        assertThat(readReply(client)).isEqualTo(new Reply(requestId + 1, tables));
      }
    }
  }

  @Test
  @ExpectedToFail("clients of 0.2.0 and 0.3.0 send the same bytes, and the latter need the tag 123")
  void listOfTablesHasATagThatRelease020Reads() throws IOException {
    node.script =
        _ -> new Response.Tables(List.of(new Response.TableInfo("audits", true, Map.of(), 30)));
    authenticate();
    Frames.writeRequest(1, new Request.ListTables(), output);
    flush();

    var input = new DataInputStream(socket.getInputStream());
    assertThat(input.readNBytes(input.readInt())[Long.BYTES]).isEqualTo((byte) 13);
  }

  @Test
  void refusesARequestThatWaitedTooLongInTheSocketBuffer() throws Exception {
    Duration transferTimeout = Duration.ofSeconds(2);
    var release = new CompletableFuture<Boolean>();
    try (var busyNode = new FakeNode(transferTimeout);
        Socket client = busyNode.connect()) {
      new Hello(FakeNode.TOKEN, 0).encode(output);
      Update update = Update.builder().set("note", "x".repeat(300_000)).build();
      Frames.writeRequest(1, new Request.UpdateRecord("cases", "large", update, null), output);
      // So many waiting requests make the node stop reading.
      for (int requestId = 2; requestId < 100; requestId++) {
        Frames.writeRequest(requestId, GET, output);
      }
      var lastRequest = new ByteWriter();
      Frames.writeRequest(100, new Request.EraseRecord("cases", "unread", null), lastRequest);
      busyNode.blockWorker(release);
      try {
        client.getOutputStream().write(output.toByteArray());
        Thread.sleep(transferTimeout);
        client.getOutputStream().write(lastRequest.toByteArray());
        Thread.sleep(transferTimeout.multipliedBy(2));
      } finally {
        release.complete(true);
      }

      try {
        while (readReply(client).requestId() != 100) {
          assertThat(busyNode.calls).isEmpty();
        }
      } catch (EOFException | SocketException _) {
        // The node has closed the connection instead of reading the last request.
      }
      assertThat(busyNode.calls).isEmpty();
    }
  }

  @Test
  void refusesARequestThatWaitedTooLongBehindALargeOne() throws Exception {
    Duration transferTimeout = Duration.ofSeconds(5);
    var release = new CompletableFuture<Boolean>();
    try (var busyNode = new FakeNode(transferTimeout);
        Socket client = busyNode.connect()) {
      new Hello(FakeNode.TOKEN, 0).encode(output);
      Update update = Update.builder().set("note", "x".repeat(300_000)).build();
      Frames.writeRequest(1, new Request.UpdateRecord("cases", "large", update, null), output);
      Frames.writeRequest(2, new Request.EraseRecord("cases", "small", null), output);
      busyNode.blockWorker(release);
      try {
        client.getOutputStream().write(output.toByteArray());
        Thread.sleep(transferTimeout.multipliedBy(2));
      } finally {
        release.complete(true);
      }

      assertThat(List.of(readReply(client), readReply(client), readReply(client)))
          .filteredOn(reply -> reply.requestId() == 2)
          .singleElement()
          .extracting(Reply::response)
          .isInstanceOfSatisfying(
              Response.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
      assertThat(busyNode.calls).isEmpty();
    }
  }

  @ParameterizedTest(name = "shardIndex={0}")
  @ValueSource(ints = {0, 1, 3})
  void servesRequestsBehindTheHelloOnTheNamedShardInAnyOrder(int shardIndex) throws Exception {
    node.script = request -> null;
    new Hello(FakeNode.TOKEN, shardIndex).encode(output);
    Frames.writeRequest(1, GET, output);
    Frames.writeRequest(2, GET, output);
    flush();
    FakeNode.Call first = node.takeCall();
    node.takeCall().responder().accept(DONE);
    first.responder().accept(DONE);

    assertThat(first.shard()).isEqualTo(shardIndex % 2);
    for (long requestId : new long[] {Frames.HELLO_REQUEST_ID, 2, 1}) {
      assertThat(readReply()).isEqualTo(new Reply(requestId, DONE));
    }
  }

  @ParameterizedTest(name = "shardIndex={0}")
  @ValueSource(ints = {0, 1})
  void answersAfterTheClientShutsDownItsOutput(int shardIndex) throws Exception {
    node.script = request -> null;
    new Hello(FakeNode.TOKEN, shardIndex).encode(output);
    Frames.writeRequest(1, GET, output);
    flush();
    socket.shutdownOutput();

    node.takeCall().responder().accept(DONE);

    assertThat(readReply()).isEqualTo(new Reply(Frames.HELLO_REQUEST_ID, DONE));
    assertThat(readReply()).isEqualTo(new Reply(1, DONE));
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void reassemblesFramesFromSingleBytes() throws Exception {
    new Hello(FakeNode.TOKEN, 1).encode(output);
    Frames.writeRequest(7, GET, output);
    for (byte next : output.toByteArray()) {
      socket.getOutputStream().write(next);
      Thread.sleep(1);
    }

    assertThat(node.takeCall().request()).isEqualTo(GET);
  }

  @Test
  void closesAfterAnUnknownToken() throws Exception {
    new Hello("wrong", 1).encode(output);
    Frames.writeRequest(1, GET, output);
    flush();

    expectFailure(Frames.HELLO_REQUEST_ID, ErrorCode.UNAUTHENTICATED);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
    assertThat(node.calls).isEmpty();
  }

  @Test
  void staysUsableAfterMalformedAndOversizedRequests() throws Exception {
    authenticate();
    output.writeInt(Long.BYTES + 2).writeLong(1).writeShort(0xFFFF);
    output
        .writeInt(Long.BYTES + Frames.MAX_REQUEST_BYTES)
        .writeLong(2)
        .writeRaw(new byte[Frames.MAX_REQUEST_BYTES]);
    Frames.writeRequest(3, GET, output);
    flush();

    expectFailure(1, ErrorCode.INVALID_REQUEST);
    expectFailure(2, ErrorCode.TOO_LARGE);
    assertThat(readReply()).isEqualTo(new Reply(3, DONE));
  }

  @Test
  void shedsRequestsButNotProbesWhileMemoryIsExhausted() throws Exception {
    authenticate();
    node.script = request -> request instanceof Request.GetTopology ? DONE : null;
    var write =
        new Request.UpdateRecord(
            "cases", "k", Update.builder().set("notes", "x".repeat(12 << 20)).build(), null);
    for (long requestId = 1; requestId <= 3; requestId++) {
      Frames.writeRequest(requestId, write, output);
    }
    Frames.writeRequest(4, new Request.GetTopology(), output);
    flush();
    expectFailure(3, ErrorCode.OVERLOADED);
    assertThat(readReply()).isEqualTo(new Reply(4, DONE));

    node.takeCall().responder().accept(DONE);
    assertThat(readReply()).isEqualTo(new Reply(1, DONE));
    node.script = request -> DONE;
    Frames.writeRequest(5, write, output);
    flush();
    assertThat(readReply()).isEqualTo(new Reply(5, DONE));
  }

  @Test
  void boundsTheResponsesOfAClientThatDoesNotRead() throws Exception {
    authenticate();
    var found =
        new Response.Found(new RecordData("k", new byte[4 << 20], new byte[1], new byte[1]));
    node.script = request -> found;
    int requestCount = 30;
    for (long requestId = 1; requestId <= requestCount; requestId++) {
      Frames.writeRequest(requestId, GET, output);
    }
    flush();

    int foundCount = 0;
    for (int i = 0; i < requestCount; i++) {
      foundCount += readReply().response() instanceof Response.Found ? 1 : 0;
    }
    assertThat(foundCount).isBetween(8, 10);
  }

  /** The response stands for a large page; only the request may decide. */
  @Test
  void keepsTheResponsesOfAppliedRevertsForAClientThatDoesNotRead() throws Exception {
    authenticate();
    var page = new Response.Found(new RecordData("k", new byte[4 << 20], new byte[1], new byte[1]));
    node.script = request -> page;
    int requestCount = 12;
    for (long requestId = 1; requestId <= requestCount; requestId++) {
      var revert = new RevertJob("cases", "job", /* isDryRun= */ false, null, 10, null);
      Frames.writeRequest(requestId, revert, output);
    }
    flush();

    for (int index = 0; index < requestCount; index++) {
      assertThat(readReply().response()).isNotInstanceOf(Response.Failure.class);
    }
  }

  @Test
  void closesAStalledConnectionWhenUnreadResponsesExceedTheShardBudget() throws Exception {
    authenticate();
    var found =
        new Response.Found(new RecordData("k", new byte[15 << 20], new byte[1], new byte[1]));
    node.script =
        request -> request instanceof Request.Get ? found : new Response.Tables(List.of());
    try (Socket first = node.connect();
        Socket second = node.connect();
        Socket third = node.connect()) {
      for (Socket stalled : List.of(first, second, third)) {
        var requests = new ByteWriter();
        new Hello(FakeNode.TOKEN, 0).encode(requests);
        Frames.writeRequest(1, GET, requests);
        stalled.getOutputStream().write(requests.toByteArray());
        node.takeCall();
      }

      Frames.writeRequest(1, GET, output);
      Frames.writeRequest(2, new Request.ListTables(), output);
      flush();

      expectFailure(1, ErrorCode.OVERLOADED);
      assertThat(readReply().response()).isInstanceOf(Response.Tables.class);
      TestSupport.waitUntil(
          "a large response is served again",
          () -> {
            Frames.writeRequest(3, GET, output);
            flush();
            return readReply().response() instanceof Response.Found;
          });
    }
  }
}
