package io.curie.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.Optional;

/** Compares what a node can grow to with the memory of its machine or container. */
final class MemoryCheck {
  /** What the process takes beyond its heap and its cache, at least. */
  private static final long OVERHEAD_MEBIBYTES = 1 << 10;

  private MemoryCheck() {}

  /** Returns a warning if this process lacks the memory for {@code cacheMebibytes}. */
  static Optional<String> findWarning(int cacheMebibytes) {
    return findWarning(
        Runtime.getRuntime().maxMemory() >> 20, cacheMebibytes, readLimitBytes() >> 20);
  }

  static Optional<String> findWarning(
      long heapMebibytes, long cacheMebibytes, long limitMebibytes) {
    if (heapMebibytes + cacheMebibytes + OVERHEAD_MEBIBYTES <= limitMebibytes) {
      return Optional.empty();
    }
    return Optional.of(
        ("cache_mebibytes=%d, a heap of %d MiB and about %d MiB of overhead exceed the %d MiB of"
                + " this machine or container, so the kernel may kill the node once its cache has"
                + " filled; lower cache_mebibytes or -Xmx")
            .formatted(cacheMebibytes, heapMebibytes, OVERHEAD_MEBIBYTES, limitMebibytes));
  }

  /** The JVM reports the limit of its control group, if that has one. */
  private static long readLimitBytes() {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    VMOption maxRam =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("MaxRAM");
    return maxRam.getOrigin() == VMOption.Origin.DEFAULT
        ? totalBytes
        : Math.min(totalBytes, Long.parseLong(maxRam.getValue()));
  }
}
