package io.curie.cli.dev;

import io.curie.cli.api.Json;
import io.curie.cli.proxy.ProxyProcess;
import io.curie.server.NodeConfig;
import io.curie.server.Server;
import io.curie.server.ServerCommand;
import io.curie.support.Polling;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Configures and starts the processes of a local cluster. */
record Launcher(DevDirectory directory) {
  static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private static final List<String> CLASS_PATH =
      Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
          .map(entry -> Path.of(entry).toAbsolutePath().toString())
          .toList();
  private static final List<String> NODE_CLASS_PATH =
      CLASS_PATH.stream()
          .filter(entry -> !entry.matches(".*/curie-(cli|bench)([^/]*\\.jar|/target/[\\w-]+)"))
          .toList();
  private static final int AUDIT_MEBIBYTES = 64;

  // The script bin/curie has the same options; see journal/heap-and-collector.md.
  private static final List<String> NODE_JVM_OPTIONS =
      List.of("-XX:+UseCompactObjectHeaders", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000");
  private static final List<String> COLLECTOR_OPTIONS =
      List.of(
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=8",
          "-XX:MaxTenuringThreshold=1",
          "-XX:G1HeapRegionSize=2m",
          "-XX:-G1UseAdaptiveIHOP",
          "-XX:InitiatingHeapOccupancyPercent=70",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:G1NewSizePercent=15");

  // These shorten the pauses, but cause full collections in a small heap.
  private static final List<String> LARGE_HEAP_OPTIONS =
      List.of("-XX:MaxTenuringThreshold=0", "-XX:G1EagerReclaimRemSetThreshold=0");
  private static final int MIN_LARGE_HEAP_MEBIBYTES = 6 << 10;

  private static final List<String> PROXY_JVM_OPTIONS =
      List.of("-Xmx128m", "-Xmn16m", "-XX:MaxDirectMemorySize=2g", "-XX:+UseSerialGC");

  /** Starts the proxy if it is not running, and returns once it has applied {@code state}. */
  void configureProxy(DevState state) throws IOException {
    Path configFile = directory.getProxyConfigFile();
    Json.writeFile(configFile, state.toProxyConfig());
    DetachedProcess process = directory.getProxyProcess();
    if (!process.isRunning()) {
      process.start(
          List.of(), PROXY_JVM_OPTIONS, CLASS_PATH, ProxyProcess.class, configFile.toString());
    }
    int controlPort = state.getPorts().getControlPort();
    Polling.waitUntil("the link proxy responds", START_TIMEOUT, () -> tryReload(controlPort));
  }

  /** Starts those of {@code nodes} that are not running, without waiting for them. */
  void startNodes(DevState state, List<NodeId> nodes) throws IOException {
    CoreAssignment cores = CoreAssignment.read();
    for (NodeId id : nodes) {
      DetachedProcess process = directory.getNodeProcess(id);
      if (!process.isRunning()) {
        Path configFile = directory.getConfigFile(id);
        NodeConfig.read(configFile)
            .withBudgets(state.options().cacheMebibytes(), AUDIT_MEBIBYTES)
            .withDialOverrides(state.getPorts().listDialOverrides(id.site()))
            .write(configFile);
        process.start(
            cores.getCommandPrefix(
                state.nodes().indexOf(id), state.nodes().size(), state.shape().shardCount()),
            getNodeJvmOptions(state),
            NODE_CLASS_PATH,
            ServerCommand.class,
            "--config",
            configFile.toString());
      }
    }
  }

  private boolean tryReload(int controlPort) throws IOException {
    directory.getProxyProcess().checkRunning();
    try {
      ProxyProcess.requestReload(controlPort);
      return true;
    } catch (ConnectException e) {
      return false;
    }
  }

  private static List<String> getNodeJvmOptions(DevState state) {
    List<String> extraOptions = state.options().jvmOptions();
    List<String> options = new ArrayList<>(NODE_JVM_OPTIONS);
    options.add("-Xmx" + state.options().heapMebibytes() + "m");
    options.add("-Xms64m");
    options.add("-D" + Server.DEVELOPMENT_PROPERTY + "=true");
    // Otherwise every node sizes its collector and compiler pools for the whole machine.
    options.add("-XX:ActiveProcessorCount=" + (state.shape().shardCount() + 1));
    if (extraOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(COLLECTOR_OPTIONS);
      if (state.options().heapMebibytes() >= MIN_LARGE_HEAP_MEBIBYTES) {
        options.addAll(LARGE_HEAP_OPTIONS);
      }
      // Collector threads that share a core spin while they wait for each other.
      options.add("-XX:ParallelGCThreads=" + state.shape().shardCount());
      if (System.getProperty("os.name").equals("Linux")) {
        options.add("-XX:+UseTransparentHugePages");
      }
    }
    // G1 would touch the pages of a growing heap during a pause.
    if (extraOptions.stream().anyMatch(option -> option.startsWith("-Xms"))) {
      options.add("-XX:+AlwaysPreTouch");
    }
    options.addAll(extraOptions);
    return options;
  }
}
