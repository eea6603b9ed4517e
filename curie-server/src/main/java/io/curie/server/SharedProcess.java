package io.curie.server;

import io.curie.runtime.memory.MemoryBudget;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs several nodes in one JVM, for a benchmark of a large site on one machine. They compile their
 * code once, and still have their own threads, sockets and files; see journal/site-run.md.
 */
final class SharedProcess {
  private SharedProcess() {}

  /** Runs the nodes until the process is killed, or one of them halts it. */
  static void runNodes(List<Path> configFiles) throws InterruptedException {
    System.setProperty(MemoryBudget.NODE_COUNT_PROPERTY, Integer.toString(configFiles.size()));
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> Server.halt(error));
    // A node's start may wait for its peers.
    configFiles.forEach(file -> Thread.ofPlatform().start(() -> startNode(file)));
    BackgroundThreads.startScanning(() -> 0);
    Thread.currentThread().join();
  }

  private static void startNode(Path configFile) {
    try {
      var _ = Server.start(NodeConfig.read(configFile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
