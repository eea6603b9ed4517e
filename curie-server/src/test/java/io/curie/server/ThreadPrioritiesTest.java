package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPrioritiesTest {
  private static final int MAX_NICE = 19;
  private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/sched");

  /** The index of the nice value among the fields that follow the name in a stat file. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersOnlyBackgroundThreadsAndCompilersOnlyAfterTheWarmUp() throws Exception {
    try (ExecutorService shard = startThread("shard0");
        ExecutorService writer = startThread("curie-wal-writer");
        ExecutorService checkpoint = startThread("curie-checkpoint");
        ExecutorService compiler = startThread("C2 CompilerThread9")) {
      int normalNice = readOwnNice();
      int loweredNice = Math.min(MAX_NICE, normalNice + ThreadPriorities.NICE_INCREMENT);
      var threads = new ThreadPriorities();

      threads.assignPriorities(/* includesCompilers= */ false);
      assertThat(readNice(checkpoint)).isEqualTo(loweredNice);
      assertThat(readNice(compiler)).isEqualTo(normalNice);

      threads.assignPriorities(/* includesCompilers= */ true);
      assertThat(readNice(compiler)).isEqualTo(loweredNice);
      assertThat(readNice(checkpoint)).isEqualTo(loweredNice);
      assertThat(readNice(shard)).isEqualTo(normalNice);
      assertThat(readNice(writer)).isEqualTo(normalNice);
    }
  }

  @Test
  void shortensTheTimeSlicesOfShardsAndLogWriters() throws Exception {
    int[] kernelVersion =
        Arrays.stream(System.getProperty("os.version").split("[^0-9]", -1))
            .limit(2)
            .mapToInt(Integer::parseInt)
            .toArray();
    assumeTrue(
        Arrays.compare(kernelVersion, new int[] {6, 13}) >= 0 && Files.exists(SCHEDULER_FILE),
        "the kernel does not report time slices");
    try (ExecutorService shard = startThread("shard0-1-1");
        ExecutorService writer = startThread("curie-wal-writer")) {
      new ThreadPriorities().assignPriorities(/* includesCompilers= */ false);

      assertThat(shard.submit(() -> Files.readString(SCHEDULER_FILE)).get())
          .containsPattern("slice +: +" + ThreadPriorities.SHARD_SLICE.toNanos() + "\n");
      assertThat(writer.submit(() -> Files.readString(SCHEDULER_FILE)).get())
          .containsPattern("slice +: +" + ThreadPriorities.LOG_WRITER_SLICE.toNanos() + "\n");
    }
  }

  private static ExecutorService startThread(String name) throws Exception {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    executor.submit(() -> {}).get();
    return executor;
  }

  private static int readNice(ExecutorService thread) throws Exception {
    return thread.submit(ThreadPrioritiesTest::readOwnNice).get();
  }

  private static int readOwnNice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
