package io.curie.support;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds unused loopback ports. */
public final class FreePorts {
  /** Processes that choose ports at the same time need disjoint ranges. */
  private static final String RANGE_VARIABLE = "CURIE_PORT_RANGE";

  /** Below the ephemeral range, where a connection could take the port of a node that is down. */
  private static final String DEFAULT_RANGE = "10000-15999";

  private static final Pattern RANGE_SYNTAX = Pattern.compile("([1-5]?\\d{1,4})-([1-5]?\\d{1,4})");
  private static final int MAX_ATTEMPT_COUNT = 100;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findRange(int portCount) throws IOException {
    String range = Objects.requireNonNullElse(System.getenv(RANGE_VARIABLE), DEFAULT_RANGE);
    Matcher bounds = RANGE_SYNTAX.matcher(range);
    if (!bounds.matches()) {
      throw new IllegalArgumentException(
          RANGE_VARIABLE + " is " + range + "; expected FIRST-LAST, both below 60000");
    }
    int minFirstPort = Integer.parseInt(bounds.group(1));
    int maxFirstPort = Integer.parseInt(bounds.group(2)) - portCount + 1;
    for (int attempt = 0; minFirstPort <= maxFirstPort && attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(minFirstPort, maxFirstPort + 1);
      if (areFree(firstPort, portCount)) {
        return firstPort;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports in %s; set base-port or %s"
            .formatted(portCount, range, RANGE_VARIABLE));
  }

  public static boolean areFree(int firstPort, int portCount) {
    return IntStream.range(firstPort, firstPort + portCount).allMatch(FreePorts::isFree);
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
