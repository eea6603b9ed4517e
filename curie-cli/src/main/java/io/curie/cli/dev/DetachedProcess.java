package io.curie.cli.dev;

import io.curie.server.PrivateFiles;
import io.curie.support.FileTrees;
import io.curie.support.Polling;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JVM that outlives the command that started it. Its directory holds its PID file, its log and
 * its temporary files.
 *
 * <p>A PID may have been reused, so a process is signalled only if its command line still has the
 * marker that names this directory.
 */
record DetachedProcess(Path directory) {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
  private static final int LOG_TAIL_LINE_COUNT = 15;

  /** A new session keeps terminal signals away. Systems without the command go without. */
  private static final List<String> SESSION_LAUNCHER =
      Stream.of("/usr/bin/setsid", "/bin/setsid")
          .filter(path -> Files.isExecutable(Path.of(path)))
          .limit(1)
          .toList();

  /**
   * Starts {@code mainClass} from {@code classPath}. It inherits no pipe.
   *
   * @param commandPrefix a command that executes the JVM, such as {@code taskset}, or nothing
   */
  void start(
      List<String> commandPrefix,
      List<String> jvmOptions,
      List<String> classPath,
      Class<?> mainClass,
      String... arguments)
      throws IOException {
    // Native libraries are extracted here, and a killed JVM leaves them behind.
    Path temporaryDirectory = directory.resolve("tmp");
    FileTrees.deleteTree(temporaryDirectory);
    PrivateFiles.createDirectories(temporaryDirectory);

    List<String> command = new ArrayList<>(SESSION_LAUNCHER);
    command.addAll(commandPrefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarker());
    command.addAll(jvmOptions);
    command.add(mainClass.getName());
    command.addAll(List.of(arguments));
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true);
    builder.environment().put("CLASSPATH", String.join(File.pathSeparator, classPath));
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process process = builder.start();
    PrivateFiles.write(getPidFile(), Long.toString(process.pid()));
    // A launcher's command line has the marker too, and is empty while it executes the JVM.
    Polling.waitUntil(
        this + " starts",
        EXIT_TIMEOUT,
        () -> (isJvm(process) && isRunning()) || !process.isAlive());
  }

  private static boolean isJvm(Process process) {
    return process.info().command().orElse("").endsWith("/java");
  }

  /** Returns the PID of the last start, whether or not that process still exists. */
  @Nullable Long getLastPid() throws IOException {
    Path file = getPidFile();
    return Files.exists(file) ? Long.valueOf(Files.readString(file).strip()) : null;
  }

  /** Returns whether the process exists; a paused one does. */
  boolean isRunning() throws IOException {
    return findHandle().isPresent();
  }

  boolean isPaused() throws IOException {
    return findHandle().map(handle -> readStatus(handle).contains("State:\tT")).orElse(false);
  }

  /** Sends a signal such as {@code STOP} to the running process. */
  void sendSignal(String signalName) throws IOException {
    ProcessHandle handle =
        findHandle().orElseThrow(() -> new IOException(this + " is not running"));
    Process kill =
        new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + handle.pid())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    if (kill.onExit().join().exitValue() != 0) {
      throw new IOException("cannot send SIG" + signalName + " to " + this);
    }
  }

  /**
   * Stops {@code processes} together, and returns when they have released their ports and files.
   *
   * @param gracePeriod the time between SIGTERM and SIGKILL; zero sends only SIGKILL
   */
  static void stopAll(List<DetachedProcess> processes, Duration gracePeriod) throws IOException {
    List<ProcessHandle> handles = new ArrayList<>();
    for (DetachedProcess process : processes) {
      if (gracePeriod.isPositive() && process.isPaused()) {
        process.sendSignal("CONT");
      }
      process.findHandle().ifPresent(handles::add);
    }
    Polling.Condition haveAllExited = () -> handles.stream().allMatch(DetachedProcess::hasExited);
    if (gracePeriod.isPositive()) {
      handles.forEach(ProcessHandle::destroy);
      Polling.pollUntil(gracePeriod, haveAllExited);
    }
    handles.forEach(ProcessHandle::destroyForcibly);
    Polling.waitUntil("the killed processes exit", EXIT_TIMEOUT, haveAllExited);
  }

  /** Throws an exception with the end of the log if the process is not running. */
  void checkRunning() throws IOException {
    if (!isRunning()) {
      List<String> lines =
          new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
      List<String> tail =
          lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
      throw new IOException(
          "%s has exited; %s ends with:%n%s"
              .formatted(this, getLogFile(), String.join(System.lineSeparator(), tail)));
    }
  }

  Path getLogFile() {
    return directory.resolve("output.log");
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private String getMarker() {
    return "-Djava.io.tmpdir=" + directory.resolve("tmp");
  }

  private Optional<ProcessHandle> findHandle() throws IOException {
    return Optional.ofNullable(getLastPid())
        .flatMap(ProcessHandle::of)
        .filter(handle -> handle.info().commandLine().orElse("").contains(getMarker() + " "));
  }

  /** A zombie stays "alive" where nothing reaps it. Its files close when its last thread ends. */
  private static boolean hasExited(ProcessHandle handle) {
    String status = readStatus(handle);
    return !handle.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
  }

  /** Returns Linux's description of a process, or an empty string if there is none. */
  private static String readStatus(ProcessHandle handle) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(handle.pid()), "status"));
    } catch (IOException e) {
      return "";
    }
  }
}
