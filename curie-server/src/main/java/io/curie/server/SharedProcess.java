package io.curie.server;

import io.curie.runtime.memory.MemoryBudget;
import io.curie.support.Parallel;
import io.netty.util.ResourceLeakDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Runs several nodes in one JVM, for a benchmark of a large site on one machine. They compile their
 * code once, and still have their own threads, sockets and files; see journal/site-run.md.
 */
final class SharedProcess {
  private SharedProcess() {}

  /** Runs the nodes until the process is killed, or one of them halts it. */
  static void runNodes(List<Path> configFiles) throws IOException, InterruptedException {
    System.setProperty(MemoryBudget.NODE_COUNT_PROPERTY, Integer.toString(configFiles.size()));
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    Parallel.runForEachIndex(
        configFiles, index -> Server.start(NodeConfig.read(configFiles.get(index))));
    BackgroundThreads.startScanning(() -> 0);
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> Server.halt(error));
    Thread.currentThread().join();
  }
}
