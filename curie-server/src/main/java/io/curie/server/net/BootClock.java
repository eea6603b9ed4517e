package io.curie.server.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.concurrent.FastThreadLocal;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * Linux's {@code CLOCK_BOOTTIME}. Unlike {@link System#nanoTime}, it includes the time for which
 * the machine was suspended, so the age of a request that waited through a suspension is right.
 */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
              Linker.Option.critical(/* allowHeapAccess= */ false));

  /** A reading then allocates nothing. A request takes about a dozen. */
  private static final FastThreadLocal<MemorySegment> TIMESPEC =
      new FastThreadLocal<>() {
        @Override
        protected MemorySegment initialValue() {
          return Arena.ofAuto().allocate(JAVA_LONG, 2);
        }
      };

  private BootClock() {}

  /** Returns the nanoseconds since the machine started. Thread-safe. */
  static long readNanos() {
    MemorySegment timespec = TIMESPEC.get();
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, timespec.address());
    } catch (Throwable e) {
      throw new IllegalStateException("clock_gettime could not be called", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_BOOTTIME) returned " + result);
    }
    return TimeUnit.SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0))
        + timespec.getAtIndex(JAVA_LONG, 1);
  }
}
