package io.curie.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/**
 * Sets the scheduling attributes of this process's threads, which needs no privilege. A refusal
 * only costs latency, so results are ignored.
 */
final class LinuxScheduler {
  static final Duration DEFAULT_SLICE = Duration.ZERO;

  private static final int PRIO_PROCESS = 0;
  private static final long SCHED_FLAG_KEEP_POLICY = 0x08;

  /** The number of sched_setattr(2) by {@code os.arch}. Only glibc 2.41 and later wrap it. */
  private static final Map<String, Long> SET_ATTRIBUTES_NUMBERS =
      Map.of("amd64", 314L, "aarch64", 274L);

  // The size of struct sched_attr, and the offsets of sched_flags, sched_nice and sched_runtime.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private final MethodHandle getPriority =
      findFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private final MethodHandle setPriority =
      findFunction("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
  private final MethodHandle systemCall =
      findFunction(
          "syscall",
          FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  /** Sets the nice value of {@code threadId} to the caller's plus {@code niceIncrement}. */
  void lowerPriority(int threadId, int niceIncrement) {
    try {
      setPriority.invokeExact(PRIO_PROCESS, threadId, getOwnNice() + niceIncrement);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority failed for threadId=" + threadId, e);
    }
  }

  /**
   * Sets the time slice of {@code threadId}, which then preempts threads with longer slices when it
   * wakes up. Its share of the core is unchanged. Kernels before 6.12 ignore the slice.
   */
  void setTimeSlice(int threadId, Duration slice) {
    Long callNumber = SET_ATTRIBUTES_NUMBERS.get(System.getProperty("os.arch"));
    if (callNumber == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_KEEP_POLICY);
      attributes.set(JAVA_INT, NICE_OFFSET, getOwnNice());
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
      systemCall.invokeExact(callNumber.longValue(), (long) threadId, attributes, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("sched_setattr failed for threadId=" + threadId, e);
    }
  }

  private int getOwnNice() {
    try {
      return (int) getPriority.invokeExact(PRIO_PROCESS, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("getpriority failed", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
