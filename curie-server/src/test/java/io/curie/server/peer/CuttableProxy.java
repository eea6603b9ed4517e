package io.curie.server.peer;

import io.curie.server.net.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** A loopback proxy that discards bytes without closing. A stream that lost bytes stays silent. */
final class CuttableProxy implements AutoCloseable {
  volatile boolean isForwardCut;
  volatile boolean isReturnCut;

  /** Returning bytes are delayed until this is complete. */
  volatile CompletableFuture<Void> returnDelay = CompletableFuture.completedFuture(null);

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  CuttableProxy(Endpoint target) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(target));
  }

  Endpoint getEndpoint() {
    return new Endpoint("127.0.0.1", listener.getLocalPort());
  }

  int getConnectionCount() {
    return sockets.size() / 2;
  }

  private void acceptConnections(Endpoint target) {
    try {
      while (true) {
        Socket dialer = listener.accept();
        var acceptor = new Socket(target.host(), target.port());
        sockets.addAll(List.of(dialer, acceptor));
        Thread.startVirtualThread(() -> copyStream(dialer, acceptor, () -> isForwardCut));
        Thread.startVirtualThread(() -> copyStream(acceptor, dialer, this::awaitReturnPath));
      }
    } catch (IOException e) {
      // The proxy was closed.
    }
  }

  private boolean awaitReturnPath() {
    returnDelay.join();
    return isReturnCut;
  }

  private static void copyStream(Socket from, Socket to, BooleanSupplier isCut) {
    byte[] buffer = new byte[65_536];
    boolean hasLostBytes = false;
    try {
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        hasLostBytes |= isCut.getAsBoolean();
        if (!hasLostBytes) {
          to.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException e) {
      // One end or the proxy was closed.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
