package io.curie.cli.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.cli.proxy.ProxyConfig.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class LinkProxyTest {
  private static final LinkId FORWARD = new LinkId(0, 1);
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private record Connection(Socket client, Socket server) {}

  private final LinkProxy proxy = new LinkProxy();
  private final List<Socket> sockets = new ArrayList<>();
  private ServerSocket listener;
  private Route route;

  @BeforeEach
  void bindListener() throws IOException {
    listener = new ServerSocket(0, 0, LOOPBACK);
    try (var probe = new ServerSocket(0, 0, LOOPBACK)) {
      route = new Route(FORWARD, probe.getLocalPort(), listener.getLocalPort());
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    proxy.close();
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void delaysBothDirections() throws IOException {
    configureProxy(200, 1000);
    Connection connection = connect();
    long startNanos = System.nanoTime();
    transferByte(connection.client(), connection.server());
    transferByte(connection.server(), connection.client());
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(200));
  }

  @Test
  void capsTheSumOfAllConnectionsAndCountsBytes() throws IOException {
    configureProxy(0, 16);
    List<Connection> connections = List.of(connect(), connect());
    byte[] payload = createPayload(500_000);
    long startNanos = System.nanoTime();
    connections.forEach(connection -> sendAndClose(connection.client(), payload));
    for (Connection connection : connections) {
      assertThat(connection.server().getInputStream().readAllBytes()).isEqualTo(payload);
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(490));
    assertThat(configureProxy(0, 16))
        .containsExactly(
            new LinkStatus(FORWARD, false, 1_000_000), new LinkStatus(FORWARD.reverse(), false, 0));
  }

  @Test
  void idleConnectionOvertakesBufferedBulkData() throws IOException {
    configureProxy(0, 0.1);
    Connection bulk = connect();
    Connection live = connect();
    sendAndClose(bulk.client(), createPayload(200_000));
    bulk.server().getInputStream().readNBytes(3000);
    transferByte(live.client(), live.server());
    assertThat(configureProxy(0, 0.1).getFirst().deliveredBytes()).isLessThan(100_000);
  }

  @Test
  void cutAppliesBackpressureAndHealLeavesNoGap() throws IOException {
    configureProxy(20, 1000);
    Connection connection = connect();
    byte[] payload = createPayload(64 << 20);
    CompletableFuture<Void> sending = sendAndClose(connection.client(), payload);
    assertThat(connection.server().getInputStream().read()).isEqualTo(payload[0] & 0xFF);

    long deliveredBytes = configureProxy(20, 1000, FORWARD).getFirst().deliveredBytes();
    connection.server().getInputStream().skipNBytes(deliveredBytes - 1);
    assertSilent(connection.server());
    assertThatThrownBy(() -> sending.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    configureProxy(20, 1000);
    byte[] remainder = connection.server().getInputStream().readAllBytes();
    assertThat(ByteBuffer.wrap(remainder))
        .isEqualTo(ByteBuffer.wrap(payload).position((int) deliveredBytes));
  }

  @Test
  void oneWayCutKeepsTheOtherDirectionAndHidesClose() throws IOException {
    configureProxy(0, 1000);
    Connection connection = connect();
    configureProxy(0, 1000, FORWARD);
    transferByte(connection.server(), connection.client());
    connection.client().close();
    assertSilent(connection.server());
    configureProxy(0, 1000);
    assertThat(connection.server().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void connectionOpenedDuringCutNeverReachesTheTarget() throws IOException {
    configureProxy(0, 1000, FORWARD.reverse());
    try (var client = new Socket(LOOPBACK, route.listenPort())) {
      client.getOutputStream().write(1);
      assertSilent(client);
      configureProxy(0, 1000);
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
    listener.setSoTimeout(100);
    assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
  }

  private List<LinkStatus> configureProxy(double roundTripMillis, double linkMbit, LinkId... cuts)
      throws IOException {
    return proxy.apply(new ProxyConfig(0, roundTripMillis, linkMbit, List.of(route), Set.of(cuts)));
  }

  private Connection connect() throws IOException {
    var connection = new Connection(new Socket(LOOPBACK, route.listenPort()), listener.accept());
    sockets.addAll(List.of(connection.client(), connection.server()));
    return connection;
  }

  private static byte[] createPayload(int byteCount) {
    byte[] payload = new byte[byteCount];
    new Random(byteCount).nextBytes(payload);
    return payload;
  }

  private static CompletableFuture<Void> sendAndClose(Socket socket, byte[] payload) {
    return CompletableFuture.runAsync(
        () -> {
          try (socket) {
            socket.getOutputStream().write(payload);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private static void transferByte(Socket sender, Socket receiver) throws IOException {
    sender.getOutputStream().write(42);
    assertThat(receiver.getInputStream().read()).isEqualTo(42);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(300);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
