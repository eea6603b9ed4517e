package io.curie.cli.bench;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import io.curie.cli.api.ClusterFile;
import io.curie.support.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordedThread;
import jdk.jfr.consumer.RecordingFile;

/** Samples the CPU time and allocation of a local cluster's nodes with async-profiler. */
final class NodeProfiler {
  private static final long CPU_INTERVAL_MICROS = 4000;
  private static final long ALLOCATION_INTERVAL_BYTES = 1 << 20;

  /** The weight of each stack: its thread and its frames from the root, joined by semicolons. */
  record Profile(Map<String, Long> cpuMicros, Map<String, Long> allocatedBytes) {}

  private final Path library;
  private final Path outputDirectory;
  private List<ProcessHandle> processes = List.of();

  NodeProfiler(Path library, Path outputDirectory) {
    this.library = library.toAbsolutePath();
    this.outputDirectory = outputDirectory.toAbsolutePath();
  }

  void startRecording(List<ClusterFile.Node> nodes) {
    processes =
        nodes.stream()
            .map(ClusterFile.Node::pid)
            .filter(Objects::nonNull)
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .toList();
    String command =
        "start,jfr,event=cpu,interval=%dus,alloc=%d,file="
            .formatted(CPU_INTERVAL_MICROS, ALLOCATION_INTERVAL_BYTES);
    try {
      Files.createDirectories(outputDirectory);
      Parallel.runForEachIndex(
          processes,
          index ->
              sendCommand(processes.get(index), command + getRecordingFile(processes.get(index))));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Also writes the stacks of the nodes that still run to files named after {@code phaseName}. */
  Profile finishRecording(String phaseName) {
    var profile = new Profile(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    List<ProcessHandle> running = processes.stream().filter(ProcessHandle::isAlive).toList();
    try {
      Parallel.runForEachIndex(running, index -> sendCommand(running.get(index), "stop"));
      Parallel.runForEachIndex(
          running, index -> consumeRecording(getRecordingFile(running.get(index)), profile));
      String prefix = phaseName.replaceAll("[^\\w-]", "_");
      writeStacks(prefix + "-cpu.collapsed", profile.cpuMicros);
      writeStacks(prefix + "-allocation.collapsed", profile.allocatedBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    return profile;
  }

  private Path getRecordingFile(ProcessHandle process) {
    return outputDirectory.resolve(process.pid() + ".jfr");
  }

  private void sendCommand(ProcessHandle process, String command) throws IOException {
    try {
      VirtualMachine machine = VirtualMachine.attach(Long.toString(process.pid()));
      try {
        machine.loadAgentPath(library.toString(), command);
      } finally {
        machine.detach();
      }
    } catch (AttachNotSupportedException | AgentLoadException | AgentInitializationException e) {
      throw new IOException(
          "--profiler %s failed in process %d: %s".formatted(library, process.pid(), e), e);
    }
  }

  private static void consumeRecording(Path file, Profile profile) throws IOException {
    Map<RecordedMethod, String> frameNames = new HashMap<>();
    try (var recording = new RecordingFile(file)) {
      while (recording.hasMoreEvents()) {
        RecordedEvent event = recording.readEvent();
        switch (event.getEventType().getName()) {
          case "jdk.ExecutionSample" ->
              profile.cpuMicros.merge(
                  formatStack(event, "sampledThread", frameNames), CPU_INTERVAL_MICROS, Long::sum);
          case "jdk.ObjectAllocationInNewTLAB" ->
              profile.allocatedBytes.merge(
                  formatStack(event, "eventThread", frameNames),
                  event.getLong("tlabSize"),
                  Long::sum);
          default -> {}
        }
      }
    }
    Files.delete(file);
  }

  private static String formatStack(
      RecordedEvent event, String threadField, Map<RecordedMethod, String> frameNames) {
    RecordedThread thread = event.getThread(threadField);
    var stack = new StringJoiner(";").add("[" + (thread == null ? "" : thread.getOSName()) + "]");
    if (event.getStackTrace() != null) {
      for (RecordedFrame frame : event.getStackTrace().getFrames().reversed()) {
        stack.add(
            frameNames.computeIfAbsent(frame.getMethod(), NodeProfiler::formatMethod)
                + getTierSuffix(frame));
      }
    }
    return stack.toString();
  }

  /**
   * Marks the frames that are not inlined by their tier, as the flame graphs of async-profiler do.
   */
  private static String getTierSuffix(RecordedFrame frame) {
    return switch (frame.getType()) {
      case "Interpreted" -> "_[0]";
      case "C1 compiled" -> "_[1]";
      case "JIT compiled" -> "_[j]";
      default -> "";
    };
  }

  /** The type of a native function is its library, which has no package. */
  private static String formatMethod(RecordedMethod method) {
    String type = method.getType().getName().replaceFirst("^[a-z][\\w.]*\\.(?=[A-Z])", "");
    return type.replaceFirst("\\$\\$Lambda.*", "\\$\\$Lambda") + "." + method.getName();
  }

  private void writeStacks(String fileName, Map<String, Long> weights) throws IOException {
    Files.write(
        outputDirectory.resolve(fileName),
        weights.entrySet().stream().map(stack -> stack.getKey() + " " + stack.getValue()).toList());
  }
}
