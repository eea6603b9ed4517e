package io.curie.cli;

import io.curie.cli.api.ApiException;
import io.curie.server.ServerCommand;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/** The exit codes of all commands, and the translation of exceptions into them. */
final class ExitCodes {
  static final int SUCCESS = 0;
  static final int FAILURE = 1;
  static final int INVALID_INPUT = 2;
  static final int NOT_FOUND = 3;
  static final int UNAVAILABLE = 4;
  static final int OUTCOME_UNKNOWN = 5;

  private ExitCodes() {}

  /** Prints one line for an expected failure, and a stack trace for a bug. */
  static int reportFailure(Exception failure, CommandLine command, ParseResult parseResult)
      throws Exception {
    int exitCode = ServerCommand.reportFailure(failure, command);
    return failure instanceof ApiException e ? mapStatus(e.getStatus()) : exitCode;
  }

  private static int mapStatus(int status) {
    return switch (status) {
      case 400, 413 -> INVALID_INPUT;
      case 404 -> NOT_FOUND;
      case ApiException.UNREACHABLE, 429, 503, 507 -> UNAVAILABLE;
      case 504 -> OUTCOME_UNKNOWN;
      default -> FAILURE;
    };
  }
}
