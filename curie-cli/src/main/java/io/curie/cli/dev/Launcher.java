package io.curie.cli.dev;

import io.curie.cli.api.Json;
import io.curie.cli.proxy.ProxyProcess;
import io.curie.server.NodeConfig;
import io.curie.server.ServerCommand;
import io.curie.support.Polling;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Configures and starts the processes of a local cluster. */
record Launcher(DevDirectory directory) {
  static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private static final List<String> CLASS_PATH =
      Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
          .map(entry -> Path.of(entry).toAbsolutePath().toString())
          .toList();
  private static final int AUDIT_MEBIBYTES = 64;

  private static final List<String> PROXY_JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+PerfDisableSharedMem",
          "-Xmx128m",
          "-Xmn16m",
          "-XX:MaxDirectMemorySize=2g",
          "-XX:+UseSerialGC");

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
            .withBacklogTimeoutSeconds(
                Objects.requireNonNullElse(
                    state.options().backlogTimeoutSeconds(),
                    NodeConfig.DEFAULT_BACKLOG_TIMEOUT_SECONDS))
            .withDialOverrides(state.getPorts().listDialOverrides(id.site()))
            .write(configFile);
        process.start(
            cores.getCommandPrefix(
                state.nodes().indexOf(id), state.nodes().size(), state.shape().shardCount()),
            NodeJvmOptions.listOptions(
                state.options().heapMebibytes(),
                state.shape().shardCount(),
                state.options().jvmOptions()),
            listNodeClassPath(),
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

  /** Under bin/curie, it is the class path of {@code curie server}, as the AOT cache requires. */
  private static List<String> listNodeClassPath() throws IOException {
    if (CLASS_PATH.size() > 1) {
      return CLASS_PATH.stream()
          .filter(entry -> !entry.matches(".*/curie-(cli|bench)([^/]*\\.jar|/target/[\\w-]+)"))
          .toList();
    }
    try (var jars =
        Files.newDirectoryStream(
            Path.of(CLASS_PATH.getFirst()).resolveSibling(""), "curie-server-*.jar")) {
      return List.of(jars.iterator().next().toString());
    }
  }
}
