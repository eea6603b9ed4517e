package io.curie.server;

import java.io.File;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Lowers the Linux scheduling priority of the threads that no request waits for, and shortens the
 * time slices of those that requests do wait for. Otherwise a flush or a compilation takes half of
 * a shard's core, for milliseconds at a time; see journal/write-tail.md.
 *
 * <p>The JVM and RocksDB start threads by themselves, so they are found by name.
 */
final class ThreadPriorities {
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration SCAN_PERIOD = Duration.ofSeconds(5);

  /** Leaves each thread a tenth of a busy core, so that overload starves none of them. */
  static final int NICE_INCREMENT = 10;

  /** Until the compilers have run this long, they speed requests up more than they delay them. */
  private static final Duration WARM_UP_COMPILATION_TIME = Duration.ofSeconds(40);

  /**
   * Linux truncates thread names to 15 characters. Of the collectors only the marking of G1 is
   * listed: a shard stalls if it allocates faster than ZGC frees.
   */
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile("audit|curie-(checkpoin|compactio|wal-alloc)|rocksdb:|G1 Conc");

  private static final Pattern COMPILER_NAME = Pattern.compile("C[12] Compiler");
  private static final Pattern SHARD_NAME = Pattern.compile("shard[0-9]");
  private static final String LOG_WRITER_NAME = "curie-wal-write";

  // On a shared core, a shard preempts background threads, and the log's writer preempts a shard.
  static final Duration SHARD_SLICE = Duration.ofNanos(400_000);
  static final Duration LOG_WRITER_SLICE = Duration.ofNanos(100_000);

  private final LinuxScheduler scheduler = new LinuxScheduler();
  private final Set<String> classifiedThreadIds = new HashSet<>();

  /** Starts a daemon thread that scans periodically. It does nothing on other systems. */
  static void startScanning() {
    if (Files.isDirectory(THREAD_DIRECTORY)) {
      Thread.ofPlatform()
          .name("curie-priority")
          .daemon()
          .start(() -> new ThreadPriorities().scanUntilInterrupted());
    }
  }

  private void scanUntilInterrupted() {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    try {
      while (true) {
        assignPriorities(
            compiler != null
                && compiler.getTotalCompilationTime() > WARM_UP_COMPILATION_TIME.toMillis());
        Thread.sleep(SCAN_PERIOD);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Assigns the priorities of the threads that have started since the last call. */
  void assignPriorities(boolean includesCompilers) {
    String[] listing = new File(THREAD_DIRECTORY.toString()).list();
    List<String> threadIds = listing == null ? List.of() : List.of(listing);
    classifiedThreadIds.retainAll(threadIds);
    for (String threadId : threadIds) {
      String name = classifiedThreadIds.contains(threadId) ? "" : readName(threadId);
      boolean isCompiler = COMPILER_NAME.matcher(name).lookingAt();
      if (isCompiler ? includesCompilers : BACKGROUND_NAME.matcher(name).lookingAt()) {
        // A thread that a shard has started inherits its slice.
        scheduler.setTimeSlice(Integer.parseInt(threadId), LinuxScheduler.DEFAULT_SLICE);
        scheduler.lowerPriority(Integer.parseInt(threadId), NICE_INCREMENT);
      } else if (SHARD_NAME.matcher(name).lookingAt()) {
        scheduler.setTimeSlice(Integer.parseInt(threadId), SHARD_SLICE);
      } else if (name.startsWith(LOG_WRITER_NAME)) {
        scheduler.setTimeSlice(Integer.parseInt(threadId), LOG_WRITER_SLICE);
      }
      if (!isCompiler || includesCompilers) {
        classifiedThreadIds.add(threadId);
      }
    }
  }

  /** Returns an empty string if the thread has exited. */
  private static String readName(String threadId) {
    try {
      return Files.readString(THREAD_DIRECTORY.resolve(threadId).resolve("comm"));
    } catch (IOException _) {
      return "";
    }
  }
}
