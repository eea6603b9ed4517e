package io.curie.cli.dev;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.curie.server.Server;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Selects the lines of the server's {@code jvm.options} for a local node, as bin/curie does. */
final class NodeJvmOptions {
  private static final int MIN_LARGE_HEAP_MEBIBYTES = 6 << 10;

  /** bin/curie sets this property to the path of the server's AOT cache, if that exists. */
  private static final String CACHE_PROPERTY = "curie.serverCache";

  private NodeJvmOptions() {}

  static List<String> listOptions(int heapMebibytes, int shardCount, List<String> userOptions)
      throws IOException {
    List<String> localOptions = new ArrayList<>();
    localOptions.add("-Xmx" + heapMebibytes + "m");
    localOptions.add("-Xms64m");
    localOptions.add("-D" + Server.DEVELOPMENT_PROPERTY + "=true");
    // Otherwise every node sizes its collector and compiler pools for the whole machine.
    localOptions.add("-XX:ActiveProcessorCount=" + (shardCount + 1));

    Set<String> conditions = new HashSet<>(Set.of("always"));
    if (!hasOption(userOptions, "-XX:\\+Use\\w+GC")) {
      conditions.add("g1");
      if (heapMebibytes >= MIN_LARGE_HEAP_MEBIBYTES) {
        conditions.add("g1-large-heap");
      }
      if (System.getProperty("os.name").equals("Linux")) {
        conditions.add("g1-linux");
      }
      // Collector threads that share a core spin while they wait for each other.
      localOptions.add("-XX:ParallelGCThreads=" + shardCount);
    }
    if (hasOption(userOptions, "(-Xms|-XX:Initial(HeapSize|RAM)).*")) {
      conditions.add("initial-heap");
    }
    String cachePath = System.getProperty(CACHE_PROPERTY);
    if (cachePath != null
        && !hasOption(userOptions, "(-XX:(AOT|Shared|ArchiveClasses)|-Xshare).*")) {
      conditions.add("aot");
      localOptions.add("-XX:AOTCache=" + cachePath);
    }

    List<String> options = new ArrayList<>();
    for (String line :
        Resources.readLines(Resources.getResource(Server.class, "/jvm.options"), UTF_8)) {
      String[] words = line.split(" ", 2);
      if (conditions.contains(words[0])) {
        options.add(words[1]);
      }
    }
    options.addAll(localOptions);
    options.addAll(userOptions);
    return options;
  }

  private static boolean hasOption(List<String> options, String pattern) {
    return options.stream().anyMatch(option -> option.matches(pattern));
  }
}
