package io.curie.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Reads the calling thread's disk accounting with getrusage(2). */
final class ThreadIoCounter {
  private static final int RUSAGE_THREAD = 1;

  // The size of struct rusage, and the offset of its ru_inblock, in 64-bit words.
  private static final int USAGE_WORD_COUNT = 18;
  private static final int INPUT_BLOCKS_INDEX = 11;

  @SuppressWarnings("restricted")
  private static final MethodHandle GET_USAGE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getrusage"),
              FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS),
              Linker.Option.critical(/* allowHeapAccess= */ true));

  private ThreadIoCounter() {}

  /** Returns how many blocks this thread has read from disks, or 0 on systems other than Linux. */
  static long getReadBlockCount() {
    long[] usage = new long[USAGE_WORD_COUNT];
    try {
      GET_USAGE.invokeExact(RUSAGE_THREAD, MemorySegment.ofArray(usage));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call getrusage", e);
    }
    return usage[INPUT_BLOCKS_INDEX];
  }
}
