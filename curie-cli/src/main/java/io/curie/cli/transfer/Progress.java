package io.curie.cli.transfer;

import java.io.Console;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.Locale;

/** A progress bar: redrawn in place on a terminal, and otherwise printed as an occasional line. */
public final class Progress {
  private static final int BAR_WIDTH = 30;
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter output;
  private final boolean isTerminal;
  private final long intervalNanos;
  private long startNanos = System.nanoTime();
  private long lastDrawNanos = startNanos;
  private boolean isBarVisible;
  private long rowCount;

  public Progress(PrintWriter output, boolean isTerminal) {
    this.output = output;
    this.isTerminal = isTerminal;
    intervalNanos = Duration.ofMillis(isTerminal ? 200 : 10_000).toNanos();
  }

  /** Draws in place if the process has a terminal. */
  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null again without a terminal.
  public static Progress createForConsole(PrintWriter output) {
    Console console = System.console();
    return new Progress(output, console != null && console.isTerminal());
  }

  public static Progress createSilent() {
    return new Progress(new PrintWriter(Writer.nullWriter()), false);
  }

  /** Counts rows; {@code fraction} is the part of the work that is done, or NaN if unknown. */
  public synchronized void addRows(long addedCount, double fraction) {
    rowCount += addedCount;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastDrawNanos < intervalNanos) {
      return;
    }
    lastDrawNanos = nowNanos;
    String line =
        String.format(Locale.ROOT, "%,d rows, %,.0f/s", rowCount, rowCount / getSeconds());
    if (fraction <= 1) {
      int width = (int) (fraction * BAR_WIDTH);
      line =
          "[%s%s] %d%% %s"
              .formatted(
                  "#".repeat(width), "-".repeat(BAR_WIDTH - width), (int) (fraction * 100), line);
    }
    output.print(isTerminal ? ERASE_LINE + line : line + "\n");
    output.flush();
    isBarVisible = isTerminal;
  }

  void restartCount() {
    rowCount = 0;
    startNanos = System.nanoTime();
  }

  void printRemark(String line) {
    eraseBar();
    output.println(line);
  }

  public void eraseBar() {
    if (isBarVisible) {
      output.print(ERASE_LINE);
      output.flush();
      isBarVisible = false;
    }
  }

  private double getSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
