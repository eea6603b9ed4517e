package io.curie.cli;

import io.curie.cli.demo.Demo;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.support.FileTrees;
import io.curie.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Run five sites through a split, a crash and a heal, and verify the result.")
final class DemoCommand extends BaseCommand {
  @Option(names = "--stay-up", description = "Afterwards, keep the cluster running until Ctrl-C.")
  private boolean stayUp;

  private final CountDownLatch cleanedUp = new CountDownLatch(1);
  private boolean isCleaningUp;

  @Override
  void run() throws IOException, InterruptedException {
    Thread demoThread = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cancel(demoThread)));
    try {
      Path directory = Files.createTempDirectory("curie-demo-");
      try {
        runDemo(directory);
      } finally {
        FileTrees.deleteTree(directory);
      }
    } finally {
      cleanedUp.countDown();
    }
  }

  private void runDemo(Path directory) throws IOException {
    try (DevCluster cluster = DevCluster.create(directory, ClusterShape.of(Demo.SITE_COUNT, 3))) {
      try {
        new Demo(cluster, this::printResult).run();
        if (stayUp) {
          printResult(System.lineSeparator() + DevCommand.tabulateNodes(cluster));
          printResult(
              """

              Console: %s/console/
              Token: %s
              Try: curie get --directory %s --site 2 %s case-0
              Press Ctrl-C to stop the cluster and delete its data."""
                  .formatted(
                      cluster.describe().sites().getFirst().nodes().getFirst().http(),
                      cluster.describe().token(),
                      directory,
                      Demo.TABLE));
          Polling.sleep(Duration.ofDays(Integer.MAX_VALUE));
        }
      } finally {
        beginCleanup();
      }
    }
  }

  /** The cleanup's waits would fail at once on an interrupted thread. */
  private synchronized void beginCleanup() {
    isCleaningUp = true;
    Thread.interrupted();
  }

  /** Lets {@code demoThread} clean up: doing it here would race with the starting of nodes. */
  private void cancel(Thread demoThread) {
    synchronized (this) {
      if (!isCleaningUp) {
        demoThread.interrupt();
      }
    }
    try {
      cleanedUp.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
