package io.curie.cli.bench;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that say who injects faults on separate machines. */
public final class FaultOptions {

  @Option(
      names = "--fault-program",
      paramLabel = "FILE",
      description = "A program that cuts links and stops nodes on separate machines.")
  @Nullable Path program;

  @Option(
      names = "--external-faults",
      description = "Print when to cut and restore links, and wait until the sites report that.")
  boolean isExternal;
}
