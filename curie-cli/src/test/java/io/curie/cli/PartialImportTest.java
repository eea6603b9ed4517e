package io.curie.cli;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Imports into a scripted node. */
@Timeout(60)
final class PartialImportTest {
  @Test
  void refusedRowDoesNotHideAnotherOfUnknownOutcome(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cases.csv"), "key,status\na,open\nb,open\n");
    try (var node = new ScriptedNode(PartialImportTest::createResponse)) {
      node.execute("import cases " + file, directory).assertFailure(5, "repeat the command");
    }
  }

  private static Response createResponse(Request request) {
    return switch (request.unwrap()) {
      case Request.GetTable _ -> new Response.TableInfo("cases", true);
      case Request.Admin _ -> new Response.Admin(Value.from(Map.of("cluster", "mock")));
      case Request.ReadChanges _ -> new Response.ChangePage(List.of(), new byte[1]);
      default ->
          new Response.BulkResults(
              List.of(
                  new Response.Failure(ErrorCode.DISK_FULL, "injected"),
                  new Response.Failure(ErrorCode.INTERNAL, "injected")));
    };
  }
}
