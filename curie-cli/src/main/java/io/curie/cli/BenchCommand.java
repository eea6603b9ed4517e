package io.curie.cli;

import io.curie.bench.BenchOptions;
import io.curie.bench.Benchmark;
import io.curie.cli.bench.CostOptions;
import io.curie.cli.bench.Testbeds;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = "Run a workload or replay a trace, and check every answer.",
    footer = "%nThe exit code is 1 if a result is wrong or the sites do not converge.")
final class BenchCommand extends DirectoryCommand {
  @Option(
      names = "--fault-program",
      paramLabel = "FILE",
      description = "A program that cuts links and stops nodes on separate machines.")
  private @Nullable Path faultProgram;

  @Mixin private BenchOptions options;
  @Mixin private CostOptions costOptions;

  @Override
  void run() throws IOException, InterruptedException {
    new Benchmark(options)
        .execute(
            Testbeds.open(directory, options, costOptions, faultProgram),
            this::printResult,
            this::printRemark);
  }
}
