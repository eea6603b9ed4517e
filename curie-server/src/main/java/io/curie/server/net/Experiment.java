package io.curie.server.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Cycles through the lines of the file "modes", every 6 s of the wall clock. */
public final class Experiment {
  public static volatile boolean isTwoWay = true;

  /** Connections are per pair of shards (0), per shard index (1) or per pair of nodes (2). */
  public static volatile int sharing;

  public static volatile long pauseNanosPerSocket;
  public static volatile long flushIntervalNanos;

  static {
    Thread.ofPlatform().daemon().start(Experiment::cycleModes);
  }

  private Experiment() {}

  private static void cycleModes() {
    while (true) {
      try {
        Thread.sleep(6001 - System.currentTimeMillis() % 6000);
        List<String> lines = Files.readAllLines(Path.of("modes"));
        String[] mode =
            lines.get((int) (System.currentTimeMillis() / 6000 % lines.size())).split(",", -1);
        isTwoWay = mode[0].equals("1");
        sharing = Integer.parseInt(mode[1]);
        pauseNanosPerSocket = 1000 * Long.parseLong(mode[2]);
        flushIntervalNanos = 1000 * Long.parseLong(mode[3]);
      } catch (IOException | InterruptedException e) {
        // The mode stays.
      }
    }
  }
}
