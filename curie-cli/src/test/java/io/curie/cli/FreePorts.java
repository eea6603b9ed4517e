package io.curie.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports below the ephemeral range. */
final class FreePorts {
  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  static int findRange(int portCount) {
    while (true) {
      int basePort = ThreadLocalRandom.current().nextInt(10_000, 32_000);
      if (IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isPortFree)) {
        return basePort;
      }
    }
  }

  private static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
