package io.curie.cli;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;

/**
 * Runs the common commands in one JVM, so that bin/train-aot can record the classes that they load.
 * It writes to the cluster in {@code CURIE_DIRECTORY}.
 */
final class CommandTraining {
  private static final List<String> COMMANDS =
      List.of(
          "--help",
          "table create training",
          "index create training by_status status",
          "update training case-1 --set status=open --increment count=1 --add symptoms=cough",
          "get training case-1",
          "query training by_status -w status=open",
          "count training by_status",
          "scan training",
          "conflicts training",
          "delete training case-1",
          "table list",
          "token list",
          "status",
          "status --json",
          "dev status");

  private CommandTraining() {}

  public static void main(String[] arguments) {
    var output = new PrintWriter(Writer.nullWriter());
    var errors = new PrintWriter(System.err, true, System.err.charset());
    for (String command : COMMANDS) {
      // The status of a site with a stopped node, for example, is no success.
      if (Main.execute(output, errors, command.split(" ", -1)) == ExitCodes.INVALID_INPUT) {
        throw new IllegalStateException("command=" + command + " is invalid");
      }
    }
    System.exit(0);
  }
}
