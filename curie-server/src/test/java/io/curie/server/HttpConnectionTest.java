package io.curie.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends raw HTTP on connections that are half closed, left incomplete or compressed. */
final class HttpConnectionTest {
  private static final String HEAD_START =
      "PUT /v1/tables/t HTTP/1.1\r\nAuthorization: Bearer "
          + FakeNode.TOKEN
          + "\r\nContent-Length: 2\r\n";

  private final FakeNode node = new FakeNode(Duration.ofHours(1));
  private final List<Socket> sockets = new ArrayList<>();

  HttpConnectionTest() throws IOException {}

  @AfterEach
  void closeNode() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  @Test
  void answersCompleteRequestsAndClosesAfterClientShutsDownItsOutput() throws Exception {
    node.script = request -> null;
    Socket socket = sendText((HEAD_START + "\r\n{}").repeat(2) + HEAD_START + "\r\n{");
    socket.shutdownOutput();
    node.takeCall().responder().accept(new Response.Done());
    node.takeCall().responder().accept(new Response.Done());

    assertThat(readUntilClosed(socket)).containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200");
    assertThat(node.calls).isEmpty();
  }

  @Test
  void sendsResponseLargerThanSocketBufferAfterHalfClose() throws Exception {
    node.script = request -> null;
    Socket socket = sendText((HEAD_START + "\r\n{}").repeat(2));
    socket.shutdownOutput();
    for (int count = 0; count < 2; count++) {
      node.takeCall().responder().accept(new Response.Admin(Value.from("x".repeat(count << 24))));
    }
    assertThat(readUntilClosed(socket).length()).isGreaterThan(1 << 24);
  }

  @ParameterizedTest
  @CsvSource({"gzip, 400, Content-Encoding", "identity, 200, OK", "UTF-8, 200, OK"})
  void refusesOnlyCompressedBodies(String encoding, int expectedStatus, String expectedText)
      throws Exception {
    Socket socket =
        sendText(HEAD_START + "Connection: close\r\nContent-Encoding: " + encoding + "\r\n\r\n{}");
    assertThat(readUntilClosed(socket))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(expectedText);
  }

  @Test
  void closesOldestConnectionWhenIncompleteHeadsExceedTheirQuota() throws Exception {
    for (int count = 0; count < 8; count++) {
      Socket socket = sendText("GET /healthz HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n");
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      socket.getOutputStream().write("a:b\r\n".repeat(5000).getBytes(ISO_8859_1));
    }

    assertThat(readUntilClosed(sockets.getFirst())).contains("200 OK");
    assertThat(readUntilClosed(sendText(HEAD_START + "Connection: close\r\n\r\n{}")))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void answeredRequestsWithLongHeadsCloseNoConnection() throws Exception {
    for (int count = 0; count < 80; count++) {
      Socket socket = sendText(HEAD_START + "Cookie: " + "x".repeat(60_000) + "\r\n\r\n{}");
      assertThat(socket.getInputStream().read()).isEqualTo('H');
    }

    Socket oldest = sockets.getFirst();
    oldest
        .getOutputStream()
        .write((HEAD_START + "Connection: close\r\n\r\n{}").getBytes(ISO_8859_1));
    assertThat(readUntilClosed(oldest)).containsSubsequence("200 OK", "HTTP/1.1 200");
  }

  @Test
  void dropsRequestsThatWaitedThroughLongPause() throws Exception {
    String request = HEAD_START + "Connection: close\r\n\r\n{}";
    Socket established = sendText(HEAD_START + "\r\n{}");
    node.takeCall();
    node.runDuringPause(
        Duration.ofMinutes(11),
        () -> {
          established.getOutputStream().write(request.getBytes(ISO_8859_1));
          for (int count = 0; count < 100; count++) {
            sendText(request);
          }
          return null;
        });
    for (Socket socket : sockets) {
      readUntilClosed(socket);
    }
    assertThat(node.calls).isEmpty();

    for (int attempt = 0; attempt < 600 && node.calls.isEmpty(); attempt++) {
      Thread.sleep(100);
      readUntilClosed(sendText(request));
    }
    assertThat(node.calls).hasSize(1);
  }

  @Test
  void refusesAWriteThatWaitedTooLongInTheSocketBuffer() throws Exception {
    Duration transferTimeout = Duration.ofSeconds(3);
    try (var slowNode = new FakeNode(transferTimeout);
        Socket socket = slowNode.connect()) {
      FakeNode.Call first = stopReading(slowNode, socket);
      socket
          .getOutputStream()
          .write((HEAD_START + "Connection: close\r\n\r\n{}").getBytes(ISO_8859_1));
      Thread.sleep(transferTimeout.plusSeconds(1));

      first.responder().accept(new Response.Done());

      assertThat(readUntilClosed(socket))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 429");
      assertThat(slowNode.calls)
          .map(FakeNode.Call::request)
          .singleElement()
          .isInstanceOf(Request.Get.class);
    }
  }

  /** Sends two reads, and returns the first, behind which the second waits. */
  private static FakeNode.Call stopReading(FakeNode target, Socket socket) throws Exception {
    String read =
        "GET /v1/tables/cases/records/k HTTP/1.1\r\nAuthorization: Bearer "
            + FakeNode.TOKEN
            + "\r\n\r\n";
    target.script = _ -> null;
    socket.getOutputStream().write(read.repeat(2).getBytes(ISO_8859_1));
    FakeNode.Call first = target.takeCall();
    target.script = _ -> new Response.Done();
    return first;
  }

  @Test
  void servesRequestsThatWaitedThroughShortPause() throws Exception {
    node.runDuringPause(
        Duration.ofSeconds(20), () -> sendText(HEAD_START + "Connection: close\r\n\r\n{}"));
    assertThat(readUntilClosed(sockets.getFirst())).startsWith("HTTP/1.1 200");
  }

  private Socket sendText(String text) throws IOException {
    sockets.add(node.connect());
    sockets.getLast().getOutputStream().write(text.getBytes(ISO_8859_1));
    return sockets.getLast();
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }
}
