package io.curie.cli;

import io.curie.cli.api.Polling;
import io.curie.cli.demo.Demo;
import io.curie.cli.dev.ClusterShape;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.FileTrees;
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

  @Override
  void run() throws IOException, InterruptedException {
    // On a signal, the hook interrupts this thread and lets it clean up. Cleaning up in the hook
    // would race with this thread, which may be starting nodes.
    Thread demoThread = Thread.currentThread();
    var cleanedUp = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cancel(demoThread, cleanedUp)));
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

              Console: %s/ (the token is in %s/cluster.json)
              Try: curie get --directory %2$s --site 2 %s case-0
              Press Ctrl-C to stop the cluster and delete its data."""
                  .formatted(
                      cluster.describe().sites().getFirst().nodes().getFirst().http(),
                      directory,
                      Demo.TABLE));
          Polling.sleep(Duration.ofDays(Integer.MAX_VALUE));
        }
      } finally {
        // The cleanup's waits would fail at once on an interrupted thread.
        Thread.interrupted();
      }
    }
  }

  private static void cancel(Thread demoThread, CountDownLatch cleanedUp) {
    if (cleanedUp.getCount() > 0) {
      demoThread.interrupt();
    }
    try {
      cleanedUp.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
