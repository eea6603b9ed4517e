package io.curie.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class JsonResponsesTest {
  private static Value parse(String json) {
    return JsonValues.parse(ByteBuffer.wrap(json.getBytes(UTF_8)));
  }

  private static String format(Response response) throws IOException {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonValues.createGenerator(output)) {
      JsonResponses.write(response, json);
    }
    return output.toString(UTF_8);
  }

  @Test
  void keepsTheExactTextOfNumbers() throws IOException {
    String json =
        "[1.00,-0,-0.0,1E+2,9223372036854775807,123456789012345678901234567890.50,\"é\\u0000\"]";

    assertThat(format(new Response.Admin(parse(json)))).isEqualTo(json);
  }

  @Test
  void rejectsOverlongUtf8() {
    assertThatThrownBy(
            () ->
                JsonValues.parse(ByteBuffer.wrap(new byte[] {'"', (byte) 0xC0, (byte) 0xAF, '"'})))
        .hasMessage("body is not valid UTF-8");
  }

  @Test
  void writesRecordsWithConflicts() throws IOException {
    var body = new ByteWriter();
    parse("{\"status\": \"closed\"}").encode(body);
    FieldPathCodec.encode(FieldPath.of("status"), body.writeBoolean(true));
    Value.of("closed").encode(body.writeBoolean(true).writeString("site3").writeVarLong(1000));
    body.writeBoolean(false).writeBoolean(false).writeBoolean(true).writeString("1f");
    var record = new RecordData("case-17", body.toByteArray(), new byte[] {1}, new byte[] {2});

    assertThat(parse(format(new Response.Records(Arrays.asList(null, record)))))
        .isEqualTo(
            parse(
                """
        {"records": [null, {"key": "case-17", "fields": {"status": "closed"},
          "conflicts": {"status": [{"value": "closed", "site": "site3", "time": "1970-01-01T00:00:01.000Z", "id": "1f"}]},
          "deleted_concurrently": true, "context": "AQ", "version": "Ag"}]}
        """));
  }

  @Test
  void writesQueryPagesAndCounts() throws IOException {
    assertThat(
            parse(
                format(
                    new Response.QueryPage(List.of("a"), null, null, false, Map.of("site1", 5L)))))
        .isEqualTo(
            parse(
                """
        {"keys": ["a"], "cursor": null, "indexing": false, "as_of": {"site1": "1970-01-01T00:00:00.005Z"}}
        """));
    assertThat(
            parse(
                format(
                    new Response.Counts(
                        2, List.of(new Response.Group(Value.NULL, 2)), true, Map.of()))))
        .isEqualTo(
            parse(
                """
        {"count": 2, "groups": [{"value": null, "count": 2}], "indexing": true, "as_of": {}}
        """));
  }
}
