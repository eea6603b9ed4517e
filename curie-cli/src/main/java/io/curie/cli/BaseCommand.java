package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that prints results to standard output and remarks to standard error. */
abstract class BaseCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  /** Runs the command. A failure is an exception; see {@link ExitCodes}. */
  abstract void run() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    run();
    return ExitCodes.SUCCESS;
  }

  /** Prints a line, and ends the command if the reader of a pipe has gone. */
  final void printResult(Object line) {
    printText(line + System.lineSeparator());
  }

  /** Prints a key in one line: as a JSON string if it has a control character. */
  final void printKey(JsonNode key) {
    printResult(key.asText().chars().anyMatch(Character::isISOControl) ? key : key.asText());
  }

  final void printText(String text) {
    PrintWriter out = spec.commandLine().getOut();
    out.print(text);
    if (out.checkError()) {
      throw new UncheckedIOException("standard output is closed", new IOException());
    }
  }

  final void printRemark(String line) {
    getErrorWriter().println(line);
  }

  final PrintWriter getErrorWriter() {
    return spec.commandLine().getErr();
  }
}
