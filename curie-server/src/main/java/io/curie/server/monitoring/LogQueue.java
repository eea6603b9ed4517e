package io.curie.server.monitoring;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import com.google.common.collect.ImmutableList;
import org.slf4j.LoggerFactory;

/**
 * Writes log lines on a thread of its own, so that a log which nobody reads stops no shard. A full
 * queue drops lines, and the next line that fits follows a warning with their number. Thread-safe.
 */
public final class LogQueue extends AsyncAppender {
  static final int MAX_LINE_COUNT = 4096;

  private final Logger logger;
  private long droppedLineCount;

  private LogQueue(Logger logger, Appender<ILoggingEvent> output) {
    this.logger = logger;
    setContext(logger.getLoggerContext());
    setName(output.getName());
    setQueueSize(MAX_LINE_COUNT);
    setDiscardingThreshold(0);
    setNeverBlock(true);
    addAppender(output);
  }

  /** Puts a queue before each output of the process's log. */
  public static void installQueues() {
    installQueues(getRootLogger());
  }

  static void installQueues(Logger logger) {
    for (Appender<ILoggingEvent> output : ImmutableList.copyOf(logger.iteratorForAppenders())) {
      var queue = new LogQueue(logger, output);
      queue.start();
      logger.addAppender(queue);
      logger.detachAppender(output);
    }
  }

  /** Waits up to a second for each queue's lines. The process must end, as it logs no more. */
  public static synchronized void stopQueues() {
    for (Appender<ILoggingEvent> output :
        ImmutableList.copyOf(getRootLogger().iteratorForAppenders())) {
      if (output instanceof LogQueue queue) {
        queue.stop();
      }
    }
  }

  private static Logger getRootLogger() {
    return (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    if (getRemainingCapacity() < 2) {
      droppedLineCount++;
      return;
    }
    if (droppedLineCount > 0) {
      String message = "the log's output was blocked; dropped_line_count=" + droppedLineCount;
      super.append(
          new LoggingEvent(LogQueue.class.getName(), logger, Level.WARN, message, null, null));
      droppedLineCount = 0;
    }
    super.append(event);
  }
}
