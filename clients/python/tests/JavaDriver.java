import io.curie.client.CurieClient;
import io.curie.client.Table;
import io.curie.protocol.CurieException;
import io.curie.protocol.Update;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Runs each line "URL TOKEN TIMEOUT_SECONDS OPERATION TABLE" and prints its outcome. */
public final class JavaDriver {
  private static final Update INCREMENT = Update.builder().increment("n", 1).build();

  public static void main(String[] arguments) throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ");
      Duration timeout = Duration.ofSeconds(Long.parseLong(words[2]));
      try (CurieClient client =
          CurieClient.builder(words[0])
              .token(words[1])
              .requestTimeout(timeout)
              .nodeTimeout(Duration.ofSeconds(3))
              .build()) {
        runOperation(words[3], client.getTable(words[4]));
        System.out.println("applied");
      } catch (CurieException e) {
        System.out.println(e.getCode().isOutcomeUnknown() ? "unknown" : "not_applied");
      }
    }
  }

  private static void runOperation(String operation, Table table) {
    switch (operation) {
      case "update" -> table.update("a", INCREMENT);
      case "batch" -> table.createBulk().update("a", INCREMENT).update("b", INCREMENT).executeAtomically();
      case "revert" -> table.getHistory().revertJob("job", result -> {});
      case "get" -> table.get("a");
      default -> throw new IllegalArgumentException("unknown operation " + operation);
    }
  }
}
