package io.curie.cli;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Value;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Imports into a scripted node. */
@Timeout(60)
final class PartialImportTest {
  @Test
  void refusedRowDoesNotHideAnotherOfUnknownOutcome(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cases.csv"), "key,status\na,open\nb,open\n");
    Path tokenFile = Files.writeString(directory.resolve("token"), "token");
    try (var listener = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.startVirtualThread(() -> serveConnections(listener));

      CommandResult.execute(
              "import cases %s --token-file %s --url http://127.0.0.1:%d"
                  .formatted(file, tokenFile, listener.getLocalPort()))
          .assertFailure(5, "repeat the command");
    }
  }

  private static void serveConnections(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        var input = new DataInputStream(socket.getInputStream());
        input.skipNBytes(Integer.BYTES);
        input.skipNBytes(input.readInt());
        writeResponse(socket, Frames.HELLO_REQUEST_ID, new Response.Done());
        while (true) {
          var frame = new ByteReader(input.readNBytes(input.readInt()));
          writeResponse(
              socket,
              frame.readLong(),
              createResponse(Frames.readRequest(frame, Limits.MAX_TOKEN_COUNT)));
        }
      } catch (IOException _) {
        // The client or the test has closed a socket.
      }
    }
  }

  private static Response createResponse(Request request) {
    return switch (request.unwrap()) {
      case Request.GetTopology _ -> new Topology("mock", 1, List.of(), new int[] {0});
      case Request.GetTable _ -> new Response.TableInfo("cases", true);
      case Request.Admin _ -> new Response.Admin(Value.from(Map.of("cluster", "mock")));
      case Request.ReadChanges _ -> new Response.ChangePage(List.of(), new byte[1]);
      default ->
          new Response.BulkResults(
              List.of(
                  new Response.Failure(ErrorCode.DISK_FULL, "injected"),
                  new Response.Failure(ErrorCode.INTERNAL, "injected")));
    };
  }

  private static void writeResponse(Socket socket, long requestId, Response response)
      throws IOException {
    var writer = new ByteWriter();
    Frames.writeResponse(requestId, response, writer);
    socket.getOutputStream().write(writer.toByteArray());
  }
}
