package io.curie.server;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Frames;
import io.curie.protocol.Hello;
import io.curie.protocol.MalformedDataException;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.SiteAvailability;
import io.curie.protocol.Topology;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;

/**
 * Lists tables like the Java client of 0.2.0 or 0.3.0. After a frame that it cannot decode, it
 * reconnects, refreshes the topology and repeats its request.
 */
final class ReleasedClient implements AutoCloseable {
  static final Response.TableInfo TABLE = new Response.TableInfo("audits", true, Map.of(), 30);

  private static final Topology TOPOLOGY =
      new Topology("east", 1, List.of(), new int[] {-1}, SiteAvailability.READY);
  private static final int TOPOLOGY_TAG = 16;
  private static final int MAX_TAG_OF_RELEASE_020 = 17;
  private static final int MAX_ATTEMPT_COUNT = 60;
  private static final long BACKOFF_MILLIS = 50;

  private final FakeNode node;
  private final boolean isRelease020;
  private Socket socket;
  private long lastRequestId;
  private int connectionCount;

  ReleasedClient(FakeNode node, boolean isRelease020) throws IOException {
    this.node = node;
    this.isRelease020 = isRelease020;
    node.script =
        request ->
            request instanceof Request.GetTopology ? TOPOLOGY : new Response.Tables(List.of(TABLE));
    connect();
  }

  int getConnectionCount() {
    return connectionCount;
  }

  List<Response.TableInfo> listTables() throws IOException, InterruptedException {
    long requestId = ++lastRequestId;
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      try {
        return ((Response.Tables) execute(requestId, new Request.ListTables())).tables();
      } catch (MalformedDataException _) {
        close();
        Thread.sleep(BACKOFF_MILLIS);
        connect();
      }
    }
    throw new AssertionError("no attempt got a response that the client can decode");
  }

  private void connect() throws IOException {
    socket = node.connect();
    connectionCount++;
    var hello = new ByteWriter();
    new Hello(FakeNode.TOKEN, 0).encode(hello);
    socket.getOutputStream().write(hello.toByteArray());
    execute(++lastRequestId, new Request.GetTopology());
  }

  private Response execute(long requestId, Request request) throws IOException {
    var output = new ByteWriter();
    Frames.writeRequest(requestId, request, output);
    socket.getOutputStream().write(output.toByteArray());
    var input = new DataInputStream(socket.getInputStream());
    while (true) {
      byte[] content = input.readNBytes(input.readInt());
      var frame = new ByteReader(content);
      long responseId = frame.readLong();
      int tag = content[Long.BYTES];
      if (isRelease020 && tag > MAX_TAG_OF_RELEASE_020) {
        throw new MalformedDataException("Response has the unknown tag=" + tag);
      }
      // Release 0.2.0 does not read a topology's availability.
      Response response = isRelease020 && tag == TOPOLOGY_TAG ? TOPOLOGY : Response.decode(frame);
      if (responseId == requestId) {
        return response;
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
