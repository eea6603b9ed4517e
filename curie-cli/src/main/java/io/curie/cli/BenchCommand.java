package io.curie.cli;

import io.curie.bench.BenchOptions;
import io.curie.bench.Benchmark;
import io.curie.cli.bench.CostOptions;
import io.curie.cli.bench.FaultOptions;
import io.curie.cli.bench.Testbeds;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "bench",
    description = "Run a workload or replay a trace, and check every answer.",
    footer = "%nThe exit code is 1 if a result is wrong or the sites do not converge.")
final class BenchCommand extends DirectoryCommand {
  @Mixin private FaultOptions faultOptions;
  @Mixin private BenchOptions options;
  @Mixin private CostOptions costOptions;

  @Override
  void run() throws IOException, InterruptedException {
    new Benchmark(options)
        .execute(
            Testbeds.open(directory, options, costOptions, faultOptions, this::printResult),
            this::printResult,
            this::printRemark);
  }
}
