package io.curie.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Allocates memory in huge pages outside the heap. The JDK's allocators would touch the memory, and
 * thereby map it in small pages, before madvise(2) could be called.
 */
final class NativeMemory {
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;

  private static final MethodHandle ALLOCATE =
      findFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle ADVISE =
      findFunction("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

  private NativeMemory() {}

  /**
   * Returns uninitialized memory, which is freed when it is garbage collected. Its pages become
   * resident on first use. The alignment wastes up to one huge page, so allocate few large regions.
   */
  @SuppressWarnings("restricted")
  static MemorySegment allocate(long byteCount) {
    long alignedBytes = Math.ceilDiv(byteCount, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    MemorySegment address;
    try {
      address = (MemorySegment) ALLOCATE.invokeExact(HUGE_PAGE_BYTES, alignedBytes);
      ADVISE.invokeExact(address, alignedBytes, MADV_HUGEPAGE);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call aligned_alloc and madvise", e);
    }
    if (address.equals(MemorySegment.NULL)) {
      throw new OutOfMemoryError("cannot allocate byteCount=" + byteCount + " of native memory");
    }
    return address.reinterpret(byteCount, Arena.ofAuto(), NativeMemory::free);
  }

  private static void free(MemorySegment address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call free", e);
    }
  }

  @SuppressWarnings("restricted")
  static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
