package io.curie.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.SiteAvailability;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Keeps openapi.json true. */
final class RoutesTest {
  private final JsonNode document =
      new ObjectMapper().readTree(RoutesTest.class.getResourceAsStream("/openapi.json"));

  RoutesTest() throws IOException {}

  private JsonNode resolve(JsonNode reference) {
    return document.at(reference.asText().substring(1));
  }

  @Test
  void documentsExactlyTheRoutesAndTheirQueryParameters() {
    var pages = new PublicPages(() -> true, () -> SiteAvailability.READY, () -> new byte[0]);
    List<String> documented = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
      if (PublicPages.isPublic(path.getKey())) {
        assertThat(pages.serve(HttpMethod.GET, path.getKey()).join().status().code())
            .isEqualTo(200);
        continue;
      }
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        List<String> queryParameters =
            operation
                .getValue()
                .path("parameters")
                .valueStream()
                .map(parameter -> resolve(parameter.get("$ref")))
                .filter(parameter -> parameter.get("in").asText().equals("query"))
                .map(parameter -> parameter.get("name").asText())
                .toList();
        documented.add(
            operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey() + queryParameters);
      }
    }

    assertThat(documented)
        .containsExactlyInAnyOrderElementsOf(
            Routes.ALL.stream()
                .map(
                    route ->
                        route.method()
                            + " "
                            + String.join("/", route.segments())
                            + route.queryParameters())
                .toList());
  }

  @Test
  void documentsEveryErrorCode() {
    assertThat(
            document
                .at("/components/schemas/Error/properties/code/enum")
                .valueStream()
                .map(JsonNode::asText))
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(ErrorCode.values()).map(ErrorCode::getWireName).toList());
  }

  @Test
  void hasNoDanglingReference() {
    assertThat(document.findValues("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> resolve(reference).isMissingNode());
  }
}
