package io.curie.peers.postgresql;

import io.curie.bench.measure.PhaseResult;
import io.curie.peers.PeerOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each operation class of the registry on a PostgreSQL cluster, in one or more layouts. */
@Command(name = "postgresql-bench")
public final class PostgresqlBench implements Callable<Integer> {
  @Option(names = "--layouts", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Layout> layouts = List.of(Layout.TRIGGERS, Layout.SCANS);

  @Option(names = "--clients", description = "Clients, each with one pipelined read connection.")
  private int clientCount = 2;

  @Option(names = "--write-connections", description = "Write connections of each client.")
  private int writeConnectionCount = 12;

  @Mixin private PeerOptions options = new PeerOptions();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PostgresqlBench()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.workload.validate();
    Consumer<PhaseResult> resultListener = options.startReport(1);
    for (Layout layout : layouts) {
      try (var cluster = new Cluster(options.directory)) {
        List<CaseStore> stores =
            Stream.generate(() -> cluster.connectStore(layout, writeConnectionCount))
                .limit(clientCount)
                .toList();
        new LayoutRun(cluster, layout, stores, options, resultListener).execute();
      }
    }
    return 0;
  }
}
