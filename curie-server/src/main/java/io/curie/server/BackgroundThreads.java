package io.curie.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * Lowers the Linux scheduling priority of the threads that no request waits for. At equal priority
 * a flush or a compilation takes half of a shard's core; see journal/tail-latency.md.
 *
 * <p>The log's thread instead gets a short time slice, with which Linux 6.12 and later let it
 * preempt a shard on its core. Each commit wakes it about five times.
 *
 * <p>The JVM and RocksDB start such threads by themselves, so they are found by name.
 */
final class BackgroundThreads {
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration SCAN_PERIOD = Duration.ofSeconds(5);

  /** Leaves each thread a tenth of a busy core, so that overload starves none of them. */
  static final int NICE_INCREMENT = 10;

  /** Until the compilers have run this long, most of the request path is still interpreted. */
  private static final Duration MIN_COMPILATION_TIME = Duration.ofSeconds(10);

  /** The time for which threads have run, and for which they have run or waited for a core. */
  record SchedulerTime(Duration running, Duration runnable) {
    static final SchedulerTime ZERO = new SchedulerTime(Duration.ZERO, Duration.ZERO);

    SchedulerTime plus(SchedulerTime other) {
      return new SchedulerTime(running.plus(other.running), runnable.plus(other.runnable));
    }
  }

  /**
   * Linux truncates thread names to 15 characters. Curie's own threads count unless a request waits
   * for them. Of the collectors only the concurrent threads of G1 are listed: a shard stalls if it
   * allocates faster than ZGC frees.
   */
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile(
          "curie-(?!wal-write|reader|loader|worker|priority)|rocksdb:|G1 (Conc|Refine)");

  private static final Pattern COMPILER_NAME = Pattern.compile("C[12] Compiler");
  private static final String LOG_WRITER_NAME = "curie-wal-write";
  private static final long LOG_WRITER_SLICE_NANOS = 100_000;
  private static final int PRIO_PROCESS = 0;

  /** The numbers of {@code sched_setattr} by architecture. Most C libraries have no wrapper. */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  // The layout of struct sched_attr. The other fields are 0 under the default policy.
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_FLAGS_OFFSET = 8;
  private static final int SCHED_NICE_OFFSET = 16;
  private static final int SCHED_RUNTIME_OFFSET = 24;
  private static final long SCHED_FLAG_KEEP_POLICY = 0x08;

  private final MethodHandle getPriority = findFunction("getpriority", 2);
  private final MethodHandle setPriority = findFunction("setpriority", 3);
  private final MethodHandle systemCall =
      findFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private final Set<String> classifiedThreadIds = new HashSet<>();
  private final Set<String> compilerThreadIds = new HashSet<>();

  /** Includes the compiler threads that have exited. */
  private final Map<String, SchedulerTime> compilerTimesByThreadId = new HashMap<>();

  /**
   * Starts a daemon thread that scans periodically. It does nothing on other systems. {@code
   * catchUpClock} returns the node's total time of work on catch-ups.
   */
  static void startScanning(LongSupplier catchUpClock) {
    if (Files.isDirectory(THREAD_DIRECTORY)) {
      Thread.ofPlatform()
          .name("curie-priority")
          .daemon()
          .start(() -> new BackgroundThreads().scanUntilInterrupted(catchUpClock));
    }
  }

  private void scanUntilInterrupted(LongSupplier catchUpClock) {
    long previousCatchUpNanos = 0;

    boolean isWarm = false;
    SchedulerTime previous = SchedulerTime.ZERO;
    try {
      while (true) {
        SchedulerTime current = measureCompilerTime();
        long catchUpNanos = catchUpClock.getAsLong();
        isWarm = isWarm(isWarm, catchUpNanos > previousCatchUpNanos, previous, current);
        previousCatchUpNanos = catchUpNanos;
        previous = current;
        setPriorities(isWarm);
        Thread.sleep(SCAN_PERIOD);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Returns whether the compilers have no backlog. While they have one, they speed requests up more
   * than they delay them. It ends when they are idle for a third of the period between two scans. A
   * new kind of load starts another, which keeps them runnable for a whole period. A catch-up does
   * not, because that backlog costs several times what it saves; see journal/heal-budget.md.
   */
  static boolean isWarm(
      boolean wasWarm, boolean isCatchingUp, SchedulerTime previous, SchedulerTime current) {
    if (wasWarm && isCatchingUp) {
      return true;
    }
    Duration idleTime = SCAN_PERIOD.minus(current.runnable.minus(previous.runnable));
    return current.running.compareTo(MIN_COMPILATION_TIME) > 0
        && idleTime.compareTo(SCAN_PERIOD.dividedBy(wasWarm ? 20 : 3)) > 0;
  }

  SchedulerTime measureCompilerTime() {
    for (String threadId : listThreadIds()) {
      String statistics =
          COMPILER_NAME.matcher(readFile(threadId, "comm")).lookingAt()
              ? readFile(threadId, "schedstat")
              : "";
      if (!statistics.isEmpty()) {
        List<Duration> times =
            Splitter.on(' ')
                .splitToStream(statistics)
                .limit(2)
                .map(nanos -> Duration.ofNanos(Long.parseLong(nanos)))
                .toList();
        compilerTimesByThreadId.put(
            threadId, new SchedulerTime(times.get(0), times.get(0).plus(times.get(1))));
      }
    }
    return compilerTimesByThreadId.values().stream()
        .reduce(SchedulerTime.ZERO, SchedulerTime::plus);
  }

  /**
   * Lowers the priority of the background threads that have started since the last call, and lowers
   * or restores that of the compilers. Restoring it needs {@code RLIMIT_NICE} or root.
   */
  void setPriorities(boolean lowersCompilers) {
    List<String> threadIds = listThreadIds();
    classifiedThreadIds.retainAll(threadIds);
    compilerThreadIds.retainAll(threadIds);
    for (String threadId : threadIds) {
      String name = classifiedThreadIds.add(threadId) ? readFile(threadId, "comm") : "";
      if (COMPILER_NAME.matcher(name).lookingAt()) {
        compilerThreadIds.add(threadId);
      } else if (BACKGROUND_NAME.matcher(name).lookingAt()) {
        setNiceIncrement(threadId, NICE_INCREMENT);
      } else if (name.startsWith(LOG_WRITER_NAME)) {
        shortenSlice(threadId);
      }
    }
    compilerThreadIds.forEach(id -> setNiceIncrement(id, lowersCompilers ? NICE_INCREMENT : 0));
  }

  private static List<String> listThreadIds() {
    String[] listing = new File(THREAD_DIRECTORY.toString()).list();
    return listing == null ? List.of() : List.of(listing);
  }

  /** Returns an empty string if the thread has exited. */
  private static String readFile(String threadId, String fileName) {
    try {
      return Files.readString(THREAD_DIRECTORY.resolve(threadId).resolve(fileName));
    } catch (IOException _) {
      return "";
    }
  }

  /** A refusal only costs latency, so the result is ignored. */
  private void setNiceIncrement(String threadId, int increment) {
    try {
      int ownNice = (int) getPriority.invokeExact(PRIO_PROCESS, 0);
      int _ =
          (int)
              setPriority.invokeExact(
                  PRIO_PROCESS, Integer.parseInt(threadId), ownNice + increment);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority failed for threadId=" + threadId, e);
    }
  }

  /** Older kernels ignore the slice, and a refusal only costs latency. */
  private void shortenSlice(String threadId) {
    Long callNumber = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (callNumber == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
      attributes.set(JAVA_LONG, SCHED_FLAGS_OFFSET, SCHED_FLAG_KEEP_POLICY);
      attributes.set(JAVA_INT, SCHED_NICE_OFFSET, (int) getPriority.invokeExact(PRIO_PROCESS, 0));
      attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, LOG_WRITER_SLICE_NANOS);
      long _ =
          (long)
              systemCall.invokeExact(
                  callNumber.longValue(), Long.parseLong(threadId), attributes, /* flags */ 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("sched_setattr failed for threadId=" + threadId, e);
    }
  }

  /** Returns a function of the C library whose parameters and result are all {@code int}. */
  private static MethodHandle findFunction(String name, int parameterCount) {
    var descriptor = FunctionDescriptor.of(JAVA_INT);
    for (int index = 0; index < parameterCount; index++) {
      descriptor = descriptor.appendArgumentLayouts(JAVA_INT);
    }
    return findFunction(name, descriptor);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
