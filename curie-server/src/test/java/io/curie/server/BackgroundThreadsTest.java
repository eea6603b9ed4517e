package io.curie.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class BackgroundThreadsTest {
  private static final int MAX_NICE = 19;

  /** The index of the nice value among the fields that follow the name in a stat file. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersOnlyBackgroundThreadsAndCompilersOnlyAfterTheWarmUp() throws Exception {
    try (ExecutorService shard = startThread("shard0");
        ExecutorService writer = startThread("curie-wal-writer");
        ExecutorService checkpoint = startThread("curie-checkpoint");
        ExecutorService collector = startThread("curie-collector");
        ExecutorService compiler = startThread("C2 CompilerThread9")) {
      int normalNice = readOwnNice();
      int loweredNice = Math.min(MAX_NICE, normalNice + BackgroundThreads.NICE_INCREMENT);
      var threads = new BackgroundThreads();

      threads.setPriorities(/* lowersCompilers= */ false);
      assertThat(readNice(checkpoint)).isEqualTo(loweredNice);
      assertThat(readNice(compiler)).isEqualTo(normalNice);

      threads.setPriorities(/* lowersCompilers= */ true);
      assertThat(readNice(compiler)).isEqualTo(loweredNice);
      assertThat(readNice(checkpoint)).isEqualTo(loweredNice);
      assertThat(readNice(collector)).isEqualTo(loweredNice);
      assertThat(readNice(shard)).isEqualTo(normalNice);
      assertThat(readNice(writer)).isEqualTo(normalNice);

      threads.setPriorities(/* lowersCompilers= */ false);
      assertThat(readNice(checkpoint)).isEqualTo(loweredNice);
      if (new UnixSystem().getUid() == 0) {
        assertThat(readNice(compiler)).isEqualTo(normalNice);
      }
    }
  }

  @Test
  void shortensOnlyTheSliceOfTheLogWriter() throws Exception {
    assumeTrue(readOwnSlice() != null, "the kernel has no slice per thread");
    try (ExecutorService shard = startThread("shard0");
        ExecutorService writer = startThread("curie-wal-writer")) {
      new BackgroundThreads().setPriorities(/* lowersCompilers= */ false);

      assertThat(writer.submit(BackgroundThreadsTest::readOwnSlice).get()).endsWith(" 100000");
      assertThat(shard.submit(BackgroundThreadsTest::readOwnSlice).get()).isEqualTo(readOwnSlice());
    }
  }

  @Test
  void warmUpCountsTheCpuTimeOfCompilersThatHaveExited() throws Exception {
    var threads = new BackgroundThreads();
    ThreadMXBean clock = ManagementFactory.getThreadMXBean();
    Duration cpuTime = Duration.ofMillis(100);
    Duration before = threads.measureCompilerTime().running();
    try (ExecutorService compiler = startThread("C2 CompilerThread8")) {
      compiler
          .submit(
              () -> {
                while (clock.getCurrentThreadCpuTime() < cpuTime.toNanos()) {
                  Thread.onSpinWait();
                }
              })
          .get();
      threads.measureCompilerTime();
    }

    assertThat(threads.measureCompilerTime().running())
        .isGreaterThanOrEqualTo(before.plus(cpuTime));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "idle before any request, false, 2, 0, false",
    "backlog on a contended core, false, 12, 5, false",
    "occasional compilations, false, 12, 1, true",
    "rest of a backlog, false, 12, 4, false",
    "occasional compilations at low priority, true, 12, 4, true",
    "backlog from a new kind of load, true, 12, 5, false"
  })
  void warmUpEndsWithTheCompilersBacklog(
      String scenario,
      boolean wasWarm,
      int totalRunningSeconds,
      int recentRunnableSeconds,
      boolean expected) {
    var previous =
        new BackgroundThreads.SchedulerTime(
            Duration.ofSeconds(totalRunningSeconds), Duration.ofMinutes(1));
    var recent =
        new BackgroundThreads.SchedulerTime(
            Duration.ZERO, Duration.ofSeconds(recentRunnableSeconds));

    assertThat(BackgroundThreads.isWarm(wasWarm, false, previous, previous.plus(recent)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogDuringACatchUpChangesNoPriority(boolean wasWarm) {
    var busy = new BackgroundThreads.SchedulerTime(Duration.ofSeconds(20), Duration.ofSeconds(20));

    assertThat(BackgroundThreads.isWarm(wasWarm, true, BackgroundThreads.SchedulerTime.ZERO, busy))
        .isEqualTo(wasWarm);
  }

  private static ExecutorService startThread(String name) throws Exception {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    executor.submit(() -> {}).get();
    return executor;
  }

  private static int readNice(ExecutorService thread) throws Exception {
    return thread.submit(BackgroundThreadsTest::readOwnNice).get();
  }

  /** Returns null before Linux 6.12, or if the kernel does not show the slice. */
  private static String readOwnSlice() throws IOException {
    String[] release = System.getProperty("os.version").split("\\D", -1);
    Path file = Path.of("/proc/thread-self/sched");
    return Integer.parseInt(release[0]) * 100 + Integer.parseInt(release[1]) < 612
            || !Files.exists(file)
        ? null
        : Files.readAllLines(file).stream()
            .filter(line -> line.startsWith("se.slice"))
            .findFirst()
            .orElse(null);
  }

  private static int readOwnNice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
