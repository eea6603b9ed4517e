package io.curie.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

final class LogQueueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void blockedOutputDelaysNoCallerAndCountsTheDroppedLines() throws IOException {
    Queue<String> lines = new ConcurrentLinkedQueue<>();
    var resumption = new CountDownLatch(1);
    var output =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            lines.add(event.getFormattedMessage());
            Uninterruptibles.awaitUninterruptibly(resumption);
          }
        };
    output.start();
    var logger = (Logger) LoggerFactory.getLogger(LogQueueTest.class);
    logger.setAdditive(false);
    logger.addAppender(output);
    LogQueue.installQueues(logger);

    assertTimeoutPreemptively(
        TIMEOUT,
        () -> {
          logger.error("first");
          Polling.waitUntil("the output blocks", TIMEOUT, () -> !lines.isEmpty());
          for (int index = 0; index < LogQueue.MAX_LINE_COUNT + 9; index++) {
            logger.error("queued");
          }
        });
    resumption.countDown();
    Polling.waitUntil("the queue drains", TIMEOUT, () -> lines.size() == LogQueue.MAX_LINE_COUNT);
    logger.error("last");
    Polling.waitUntil("the last line is written", TIMEOUT, () -> lines.contains("last"));
    logger.detachAndStopAllAppenders();

    assertThat(lines).endsWith("the log's output was blocked; dropped_line_count=10", "last");
  }
}
