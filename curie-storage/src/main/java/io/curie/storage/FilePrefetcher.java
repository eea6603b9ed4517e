package io.curie.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Starts reads of one file's ranges into the page cache, with posix_fadvise(2). The reads of a
 * batch then overlap, and trigger no read-ahead. It is only a hint: no result depends on it, and it
 * does nothing on a system other than Linux. Thread-safe.
 *
 * <p>A {@code FileChannel} does not reveal its descriptor, so the first hint opens another one.
 */
final class FilePrefetcher implements AutoCloseable {
  private static final boolean IS_SUPPORTED = System.getProperty("os.name").equals("Linux");
  private static final int O_RDONLY = 0;
  private static final int O_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final int NOT_OPENED = -2;
  private static final int NO_DESCRIPTOR = -1;

  /** The functions, which are looked up at the first use. */
  private static final class Libc {
    static final MethodHandle OPEN =
        NativeMemory.findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle ADVISE =
        NativeMemory.findFunction(
            "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle CLOSE =
        NativeMemory.findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
  }

  private final Path path;
  private volatile int descriptor = IS_SUPPORTED ? NOT_OPENED : NO_DESCRIPTOR;

  FilePrefetcher(Path path) {
    this.path = path;
  }

  /** Returns without waiting for the disk. */
  void prefetchRange(long offset, long length) {
    int openDescriptor = descriptor == NOT_OPENED ? openFile() : descriptor;
    if (openDescriptor >= 0) {
      try {
        Libc.ADVISE.invokeExact(openDescriptor, offset, length, POSIX_FADV_WILLNEED);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call posix_fadvise for path=" + path, e);
      }
    }
  }

  /** A deleted file keeps its blocks on the disk until this call. */
  @Override
  public synchronized void close() {
    int openDescriptor = descriptor;
    descriptor = NO_DESCRIPTOR;
    if (openDescriptor >= 0) {
      try {
        Libc.CLOSE.invokeExact(openDescriptor);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call close for path=" + path, e);
      }
    }
  }

  private synchronized int openFile() {
    if (descriptor == NOT_OPENED) {
      try (Arena arena = Arena.ofConfined()) {
        descriptor =
            (int) Libc.OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY | O_CLOEXEC);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call open for path=" + path, e);
      }
    }
    return descriptor;
  }
}
