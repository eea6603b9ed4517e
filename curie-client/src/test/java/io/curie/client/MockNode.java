package io.curie.client;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Frames;
import io.curie.protocol.Hello;
import io.curie.protocol.Limits;
import io.curie.protocol.Response;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ServerSocketFactory;

/** One listener of a {@link MockSite}, with a thread for each connection. */
final class MockNode implements AutoCloseable {
  private final ServerSocket listener;
  private final Consumer<MockSite.Exchange> handler;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean isKilled;
  private volatile boolean isPaused;

  MockNode(ServerSocketFactory socketFactory, Consumer<MockSite.Exchange> handler)
      throws IOException {
    this.handler = handler;
    listener = socketFactory.createServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
    startThread(this::acceptConnections);
  }

  String getEndpoint() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Drops all connections, and new ones too. The port stays bound, so nothing else can take it. */
  void kill() {
    isKilled = true;
    sockets.forEach(MockNode::closeSocket);
  }

  /** Keeps connections open, but processes nothing. */
  void pause() {
    isPaused = true;
  }

  void resume() {
    isKilled = false;
    isPaused = false;
  }

  /** Writes {@code bytes} to every connection, outside the protocol. */
  void injectBytes(byte[] bytes) {
    sockets.forEach(socket -> writeBytes(socket, bytes));
  }

  @Override
  public void close() throws IOException {
    kill();
    isPaused = false;
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        startThread(() -> serveConnection(socket));
      }
    } catch (IOException e) {
      // The listener is closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      if (isKilled || input.readInt() != Frames.MAGIC) {
        return;
      }
      Hello hello = Hello.decode(readFrame(input));
      if (!hello.token().equals(MockSite.TOKEN)) {
        writeResponse(
            socket,
            Frames.HELLO_REQUEST_ID,
            new Response.Failure(ErrorCode.UNAUTHENTICATED, "token is unknown"));
        return;
      }
      writeResponse(socket, Frames.HELLO_REQUEST_ID, new Response.Done());
      while (true) {
        ByteReader frame = readFrame(input);
        long requestId = frame.readLong();
        handler.accept(
            new MockSite.Exchange(
                this,
                hello.shardIndex(),
                requestId,
                Frames.readRequest(frame, Limits.MAX_TOKEN_COUNT),
                response -> writeResponse(socket, requestId, response)));
      }
    } catch (IOException | InterruptedException e) {
      // The connection is closed.
    } finally {
      sockets.remove(socket);
    }
  }

  private ByteReader readFrame(DataInputStream input) throws IOException, InterruptedException {
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    MockSite.waitUntil(() -> !isPaused);
    return new ByteReader(frame);
  }

  private static void writeResponse(Socket socket, long requestId, Response response) {
    var writer = new ByteWriter();
    Frames.writeResponse(requestId, response, writer);
    writeBytes(socket, writer.toByteArray());
  }

  private static void writeBytes(Socket socket, byte[] bytes) {
    synchronized (socket) {
      try {
        socket.getOutputStream().write(bytes);
      } catch (IOException e) {
        closeSocket(socket);
      }
    }
  }

  private static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void startThread(Runnable task) {
    var thread = new Thread(task, "mock-node");
    thread.setDaemon(true);
    thread.start();
  }
}
