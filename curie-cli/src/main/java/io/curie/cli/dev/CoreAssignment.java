package io.curie.cli.dev;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives each node its own cores, as separate machines would. That happens only if the caller has
 * reserved cores for the cluster, with {@code taskset} or a cpuset, and they divide evenly.
 */
record CoreAssignment(List<Integer> reservedCores) {
  private static final Path TASKSET = Path.of("/usr/bin/taskset");
  private static final Path ONLINE_CORES = Path.of("/sys/devices/system/cpu/online");
  private static final String ALLOWED_CORES_PREFIX = "Cpus_allowed_list:";

  /** Reads the affinity of this process. No core is reserved if it may use all of them. */
  static CoreAssignment read() throws IOException {
    if (Files.isExecutable(TASKSET) && Files.isReadable(ONLINE_CORES)) {
      for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
        if (line.startsWith(ALLOWED_CORES_PREFIX)) {
          return parse(
              line.substring(ALLOWED_CORES_PREFIX.length()), Files.readString(ONLINE_CORES));
        }
      }
    }
    return new CoreAssignment(List.of());
  }

  /** Parses two core lists in the kernel's format, such as {@code 0-3,8}. */
  static CoreAssignment parse(String allowedList, String onlineList) {
    List<Integer> allowed = parseList(allowedList);
    return new CoreAssignment(allowed.containsAll(parseList(onlineList)) ? List.of() : allowed);
  }

  /** Returns the words to put before a node's command, which are none if it is not pinned. */
  List<String> getCommandPrefix(int nodeIndex, int nodeCount, int shardCount) {
    int coreCount = reservedCores.size() / nodeCount;
    if (coreCount < shardCount || reservedCores.size() % nodeCount != 0) {
      return List.of();
    }
    return List.of(
        TASKSET.toString(),
        "--cpu-list",
        reservedCores.subList(nodeIndex * coreCount, (nodeIndex + 1) * coreCount).stream()
            .map(String::valueOf)
            .collect(Collectors.joining(",")));
  }

  private static List<Integer> parseList(String list) {
    List<Integer> cores = new ArrayList<>();
    for (String range : list.strip().split(",", -1)) {
      String[] bounds = range.split("-", -1);
      IntStream.rangeClosed(
              Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
          .forEach(cores::add);
    }
    return cores;
  }
}
