package io.curie.cli;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Frames;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** A node of the binary protocol that answers each request with {@code handler}'s result. */
final class ScriptedNode implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
  private final Function<Request, Response> handler;

  ScriptedNode(Function<Request, Response> handler) throws IOException {
    this.handler = handler;
    Thread.startVirtualThread(this::serveConnections);
  }

  CommandResult execute(String command, Path directory) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("scripted-token"), "token");
    return CommandResult.execute(
        "%s --token-file %s --url http://127.0.0.1:%d"
            .formatted(command, tokenFile, listener.getLocalPort()));
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serveConnections() {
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

  private Response createResponse(Request request) {
    return request instanceof Request.GetTopology
        ? new Topology("mock", 1, List.of(), new int[] {0}, SiteAvailability.READY)
        : handler.apply(request);
  }

  private static void writeResponse(Socket socket, long requestId, Response response)
      throws IOException {
    var writer = new ByteWriter();
    Frames.writeResponse(requestId, response, writer);
    socket.getOutputStream().write(writer.toByteArray());
  }
}
