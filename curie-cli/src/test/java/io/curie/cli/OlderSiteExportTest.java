package io.curie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Exports from a site that does not report a token's hidden fields, like one of 0.3.0. */
final class OlderSiteExportTest extends TransferFixture {
  @Test
  void replaceRejectsTheExportOfATokenThatMayHaveHiddenFields() throws IOException {
    Path file = exportAndAddField("reader", "read");

    execute("import reader %s --replace".formatted(file)).assertFailure(2, "hidden fields");
    execute("import reader " + file).assertSuccess();

    assertThat(readRecord("reader", "k").fields()).containsKey(FieldPath.of("hiv"));
  }

  @Test
  void replaceAcceptsTheExportOfAnAdministrator() throws IOException {
    Path file = exportAndAddField("administrator", "admin");

    execute("import administrator %s --replace".formatted(file)).assertSuccess();

    assertThat(readRecord("administrator", "k").fields()).containsOnlyKeys(FieldPath.of("age"));
  }

  private Path exportAndAddField(String name, String role) throws IOException {
    var table = createTable(name);
    table.update("k", Update.builder().set("age", 7).build());
    Path file = directory.resolve(name + ".jsonl");
    try (var node = new ScriptedNode(request -> forwardRequest(request, role))) {
      node.execute("export %s %s".formatted(name, file), directory).assertSuccess();
    }
    table.update("k", Update.builder().set("hiv", "positive").build());
    return file;
  }

  private Response forwardRequest(Request request, String role) {
    Response response = client.execute(request);
    if (!(response instanceof Response.Admin status)) {
      return response;
    }
    Map<String, Object> members = new HashMap<>(status.result().asMap());
    members.keySet().removeIf(name -> name.startsWith("token_"));
    members.put("token_role", role);
    return new Response.Admin(Value.from(members));
  }
}
