package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** The exit code and output of a command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
  /** Runs {@code commandLine}, whose arguments are separated by single spaces. */
  static CommandResult execute(String commandLine) {
    return executeArguments(commandLine.split(" "));
  }

  static CommandResult executeArguments(String... arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode = Main.execute(new PrintWriter(output), new PrintWriter(errors), arguments);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  CommandResult assertSuccess() {
    assertThat(exitCode).as("exit code; errors: %s", errors).isZero();
    return this;
  }

  void assertFailure(int expectedExitCode, String expectedMessage) {
    assertThat(errors).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(exitCode).as("exit code; errors: %s", errors).isEqualTo(expectedExitCode);
  }

  List<String> getLines() {
    return assertSuccess().output.lines().toList();
  }

  JsonNode parseJson() {
    return Json.parse(assertSuccess().output);
  }
}
