package io.curie.cli.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.curie.cli.api.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;

/**
 * The proxy's entry point and its control protocol. A connection to the control port makes the
 * proxy reload its configuration file and reply with the status of its links. The connection
 * carries no command, so only the file's owner can change the proxy's behavior.
 */
public final class ProxyProcess {
  private static final int RELOAD_TIMEOUT_MILLIS = 30_000;

  private ProxyProcess() {}

  /** Runs the proxy for the configuration file {@code arguments[0]} until the process is killed. */
  public static void main(String[] arguments) throws IOException {
    Path configFile = Path.of(arguments[0]);
    int controlPort = readConfig(configFile).controlPort();
    try (var proxy = new LinkProxy();
        var listener = new ServerSocket(controlPort, 0, InetAddress.getLoopbackAddress())) {
      while (true) {
        try (Socket socket = listener.accept()) {
          List<LinkStatus> statuses = proxy.apply(readConfig(configFile));
          socket.getOutputStream().write(Json.toTree(statuses).toString().getBytes(UTF_8));
        } catch (SocketException e) {
          System.err.println("control connection failed: " + e.getMessage());
        }
      }
    }
  }

  /** Makes a running proxy apply its configuration file, and returns the status of its links. */
  public static List<LinkStatus> requestReload(int controlPort) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), controlPort)) {
      socket.setSoTimeout(RELOAD_TIMEOUT_MILLIS);
      return List.of(Json.read(socket.getInputStream(), LinkStatus[].class));
    }
  }

  private static ProxyConfig readConfig(Path configFile) throws IOException {
    return Json.readFile(configFile, ProxyConfig.class);
  }
}
