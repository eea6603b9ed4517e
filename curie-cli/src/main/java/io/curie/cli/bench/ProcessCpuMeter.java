package io.curie.cli.bench;

import io.curie.bench.measure.CpuMeter;
import io.curie.cli.api.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Asks the operating system for the CPU time of the nodes of a local cluster. */
final class ProcessCpuMeter implements CpuMeter {
  private final Path directory;

  ProcessCpuMeter(Path directory) {
    this.directory = directory;
  }

  @Override
  public Map<String, Double> readCpuSeconds() {
    Map<String, Double> secondsByPid = new HashMap<>();
    try {
      // A restart changes the file.
      for (ClusterFile.Node node : Testbeds.listNodes(ClusterFile.read(directory))) {
        Optional.ofNullable(node.pid())
            .flatMap(ProcessHandle::of)
            .flatMap(process -> process.info().totalCpuDuration())
            .ifPresent(time -> secondsByPid.put(String.valueOf(node.pid()), time.toNanos() / 1e9));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    return secondsByPid;
  }
}
