package io.curie.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HttpApiTest {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static final String AUTHORIZATION = "Authorization: Bearer " + FakeNode.TOKEN + "\r\n";

  private final FakeNode node = new FakeNode(Duration.ofSeconds(60));

  HttpApiTest() throws IOException {}

  @AfterEach
  void closeNode() {
    node.close();
  }

  private HttpResponse<String> send(String method, String path, String body, String... headers)
      throws Exception {
    var request =
        HttpRequest.newBuilder(
                URI.create("http://" + node.endpoint + path.replace("T/", "/v1/tables/cases/")))
            .method(method, HttpRequest.BodyPublishers.ofString(body == null ? "" : body))
            .header("Authorization", "Bearer " + FakeNode.TOKEN);
    for (int i = 0; i < headers.length; i += 2) {
      request.setHeader(headers[i], headers[i + 1]);
    }
    return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Sends {@code text} and returns everything that arrives until the server closes. */
  private String exchangeRaw(String text) throws IOException {
    try (Socket socket = node.connect()) {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  @ParameterizedTest
  @CsvSource({"east%20coast, 200, 1", "west, 421, 0", "%zz, 421, 0"})
  void runsOnlyARequestThatNamesItsSite(String site, int expectedStatus, int expectedCallCount)
      throws Exception {
    var callCount = new AtomicInteger();
    node.script =
        _ -> {
          callCount.incrementAndGet();
          return new Response.Written(new byte[] {1});
        };

    HttpResponse<String> response =
        send("PATCH", "T/records/k", "{\"increment\": {\"n\": 1}}", "Curie-Site", site);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.headers().allValues("Curie-Site")).containsExactly("east%20coast");
    assertThat(callCount).hasValue(expectedCallCount);
    assertThat(send("GET", "/readyz", null, "Curie-Site", site).statusCode())
        .isEqualTo(expectedStatus);
  }

  @Test
  void mapsAnUpdateWithItsHeaders() throws Exception {
    node.script = request -> new Response.Written(new byte[] {-1, -2});
    String body =
        """
        {"set": {"dose": 1.00, "a\\\\.b.c": null}, "unset": ["phone"], "add": {"s": ["x"]}, "remove": {"s": [2]},
         "increment": {"n": 9223372036854775807}, "context": "AQI", "require": "unchanged", "keep": true}
        """;
    HttpResponse<String> response =
        send(
            "PATCH",
            "T/records/a%2Fb+%C3%A9%25",
            body,
            "Idempotency-Key",
            "retry-1",
            "Curie-After",
            "Aw, BA",
            "Content-Type",
            "text/plain");

    Update update =
        Update.builder()
            .set("dose", new Value.NumberValue("1.00"))
            .set(FieldPath.of("a.b", "c"), Value.NULL)
            .unset("phone")
            .add("s", "x")
            .remove("s", 2)
            .increment("n", Long.MAX_VALUE)
            .context(new byte[] {1, 2})
            .require(Requirement.UNCHANGED)
            .keep(true)
            .build();
    assertThat(node.takeCall().request())
        .usingRecursiveComparison()
        .isEqualTo(
            new Request.After(
                List.of(new byte[] {3}, new byte[] {4}),
                new Request.UpdateRecord("cases", "a/b+é%", update, IdempotencyKey.of("retry-1"))));
    assertThat(response.body()).isEqualTo("{\"version\":\"__4\"}\n");
  }

  @ParameterizedTest(name = "{0} {1} {2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET    | T/records/k?fields=a%2Cb.c    |                                  | Get[table=cases, key=k, fields=[a, b.c], omitsContext=false]
      GET    | T/records?limit=&cursor=      |                                  | Scan[table=cases, limit=100, cursor=null, fields=null, segment=ScanSegment[index=0, count=1], omitsContext=false]
      GET    | T/conflicts?limit=10000       |                                  | ListConflicts[table=cases, limit=10000, cursor=null, field=null]
      GET    | T/conflicts?field=a.b         |                                  | field=a.b]
      GET    | T/changes?wait_s=0.5          |                                  | ReadChanges[table=cases, limit=100, cursor=null, waitMillis=500, options=FeedOptions[segment=ScanSegment[index=0, count=1], fields=null, omitsContext=false, allowsAnySite=false]]
      GET    | T/changes?segment=1&segment_count=4&fields=a&omit_context=true&any_site=true | | ReadChanges[table=cases, limit=100, cursor=null, waitMillis=0, options=FeedOptions[segment=ScanSegment[index=1, count=4], fields=[a], omitsContext=true, allowsAnySite=true]]
      DELETE | T/records/erase               |                                  | DeleteRecord[table=cases, key=erase, context=null, require=NONE, overwrite=false, idempotencyKey=null]
      POST   | T/records/k/erase             | {}                               | EraseRecord[table=cases, key=k, idempotencyKey=null]
      POST   | T/multi-get                   | {"keys":["a"],"fields":null}     | MultiGet[table=cases, keys=[a], fields=null, omitsContext=false]
      PUT    | /v1/tables/t                  | {"require_context":true}         | PutTable[table=t, requireContext=true, fieldTypes=null, historyDays=null]
      PUT    | T/indexes/i                   | {"fields":["a","b"]}             | PutIndex[table=cases, index=i, fields=[a, b]]
      DELETE | T/indexes/i                   |                                  | DropIndex[table=cases, index=i]
      POST   | T/indexes/i/query             | {"order":"desc","cursor":null}   | order=DESCENDING, limit=100, cursor=null, fields=null, omitsContext=false]
      GET    | T/records?omit_context=true   |                                  | omitsContext=true]
      POST   | T/multi-get                   | {"keys":[],"omit_context":true}  | omitsContext=true]
      POST   | T/indexes/i/query             | {"where":{"a":{"gt":1,"lte":2}}} | text=1], inclusive=false], upper=Bound[value=NumberValue[text=2], inclusive=true]
      POST   | T/indexes/i/count             | {"where":{"a":{"in":[]}}}        | groupings=[], where=Where[conditions={a=In[values=[]]}, filter={}, includesConflicts=false]
      POST   | T/indexes/i/query             | {"filter":{"a":{"in":[]}},"include_conflicts":true} | filter={a=In[values=[]]}, includesConflicts=true
      POST   | T/indexes/i/count             | {"group_by":["a",{"field":"b","bucket":"week"}]} | [Grouping[field=a, bucket=null, bounds=[]], Grouping[field=b, bucket=WEEK, bounds=[]]]
      GET    | /v1/status                    |                                  | Admin[operation=status,
      """)
  void mapsRequests(String method, String path, String body, String expected) throws Exception {
    assertThat(send(method, path, body).statusCode()).isEqualTo(200);
    assertThat(node.takeCall().request().toString()).contains(expected);
  }

  @ParameterizedTest(name = "{0} {1} {2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      PATCH  | T/records/k              |                                      | 400 | body is empty
      PATCH  | T/records/k              | {"set":{"a":SECRET}}                 | 400 | not valid JSON at line 1
      PATCH  | T/records/k              | {"set":{"a":01}}                     | 400 | not valid JSON
      PATCH  | T/records/k              | {"set":{"a":[1,                      | 400 | not valid JSON
      PATCH  | T/records/k              | {} {}                                | 400 | second JSON value
      PATCH  | T/records/k              | ["SECRET"]                           | 400 | body must be an object
      PATCH  | T/records/k              | {"sett":{"a":"SECRET"}}              | 400 | unknown member
      PATCH  | T/records/k              | {"set":{"a":{"b":"SECRET","b":1}}}   | 400 | duplicate member
      PATCH  | T/records/k              | {"set":{"a":1},"unset":["a"]}        | 400 | same path
      PATCH  | T/records/k              | {"set":{"a":"\\ud800"}}              | 400 | unpaired surrogate
      PATCH  | T/records/k              | {"add":{"a":"SECRET"}}               | 400 | add must be an array
      PATCH  | T/records/k              | {"increment":{"a":1.5}}              | 400 | increment must be a 64-bit integer
      PATCH  | T/records/k              | {"context":"AQJ"}                    | 400 | context is not
      GET    | T/records/%FF            |                                      | 400 | key is not valid UTF-8
      GET    | T/records/               |                                      | 400 | key is empty
      GET    | T/records/k?SECRET       |                                      | 400 | unknown parameter
      GET    | T/records?limit=1&limit=2|                                      | 400 | limit twice
      GET    | T/records?limit=0        |                                      | 400 | the minimum is 1
      GET    | T/records?limit=10001    |                                      | 413 | too_large
      GET    | T/changes?wait_s=soon    |                                      | 400 | wait_s must be a number
      DELETE | T/records/k?context=     |                                      | 400 | context is not
      DELETE | T/records/k              | {"context":"AQI"}                    | 400 | unknown member
      POST   | T/indexes/i/query        | {"where":{"a":{"gt":1,"gte":1}}}     | 400 | both gt and gte
      POST   | T/indexes/i/query        | {"where":{"a":{"in":[],"lt":1}}}     | 400 | cannot be combined
      POST   | T/indexes/i/count        | {"group_by":["a","b","c"]}           | 400 | at most 2 fields
      POST   | T/indexes/i/count        | {"group_by":["a","a"]}               | 400 | each once
      POST   | T/indexes/i/count        | {"group_by":1}                       | 400 | group_by must be a string
      POST   | T/indexes/i/count        | {"group_by":{"field":"a","bucket":"hour"}} | 400 | day, week, mmwr_week or month
      POST   | T/multi-get              | {"keys":[1]}                         | 400 | keys must be an array of strings
      GET    | /v1/tables/_system/records|                                     | 400 | is reserved
      PUT    | T/records/k              | {}                                   | 405 | GET, PATCH, DELETE
      GET    | /v1/unknown              |                                      | 404 | not_found
      GET    | /console/../openapi.json |                                      | 404 | not_found
      """)
  void rejectsInvalidRequestsWithoutQuotingValues(
      String method, String path, String body, int expectedStatus, String expectedText)
      throws Exception {
    HttpResponse<String> response = send(method, path, body);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body())
        .startsWith("{\"error\":{\"code\":")
        .contains(expectedText)
        .doesNotContain("SECRET");
    assertThat(node.calls).isEmpty();
  }

  @Test
  void enforcesSizeLimitsAtTheirBoundaries() throws Exception {
    String padding = " ".repeat(Limits.MAX_BODY_BYTES - 2);
    for (int repetition = 0; repetition < 3; repetition++) {
      assertThat(send("PATCH", "T/records/k", "{}" + padding).statusCode()).isEqualTo(200);
    }
    assertThat(send("PATCH", "T/records/k", "{} " + padding).statusCode()).isEqualTo(413);
    assertThat(send("GET", "T/records/" + "%C3%A9".repeat(512), null).statusCode()).isEqualTo(200);
    assertThat(send("GET", "T/records/x" + "%C3%A9".repeat(512), null).statusCode()).isEqualTo(413);
    for (int depth : List.of(31, 32, 100_000)) {
      String body = "{\"set\":{\"a\":" + "[".repeat(depth) + "]".repeat(depth) + "}}";
      assertThat(send("PATCH", "T/records/k", body).statusCode()).isEqualTo(depth < 32 ? 200 : 413);
    }
  }

  @Test
  void reportsInvalidBulkOperationsAtTheirIndexes() throws Exception {
    node.script =
        request ->
            new Response.BulkResults(
                List.of(
                    new Response.Written(new byte[1]),
                    new Response.Failure(ErrorCode.TYPE_MISMATCH, "m")));
    HttpResponse<String> response =
        send(
            "POST",
            "T/bulk",
            """
        {"operations": [{"set": {}}, {"key": "a", "delete": true}, {"key": "b", "delete": true, "set": {}}, {"key": "c", "set": {"x": 1}}]}
        """);

    assertThat(((Request.Bulk) node.takeCall().request()).operations())
        .extracting(Request.RecordWrite::key)
        .containsExactly("a", "c");
    assertThat(response.statusCode()).isEqualTo(207);
    assertThat(response.body())
        .containsSubsequence(
            "\"failed\":3", "\"status\":400", "\"status\":200", "\"status\":400", "\"status\":409");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"key": "a"}, {"key": "b", "set": 1} | 1   | 400 | operations[1]: set
      {"key": "a"}, {"key": "a"}           | 1   | 400 | operations[1]: its key is also that of operations[0]
      {"key": "a"}                         | 101 | 413 | the maximum is 100
      """)
  void refusesAnInvalidAtomicBulkAsAWhole(
      String operations, int repeatCount, int expectedStatus, String expectedMessage)
      throws Exception {
    HttpResponse<String> response =
        send(
            "POST",
            "T/bulk",
            "{\"atomic\": true, \"operations\": [%s]}"
                .formatted(String.join(",", Collections.nCopies(repeatCount, operations))));

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).contains(expectedMessage);
  }

  @Test
  void checksTheTokenOfEveryRequestOnAConnection() throws Exception {
    assertThat(
            exchangeRaw(
                "GET /v1/tables HTTP/1.1\r\n"
                    + AUTHORIZATION
                    + "\r\n"
                    + "PUT /v1/tables/t HTTP/1.1\r\nAuthorization: Bearer wrong\r\nContent-Length: 2\r\n\r\n{}"
                    + "GET /v1/tables HTTP/1.1\r\n\r\n"
                    + "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .containsSubsequence(
            "HTTP/1.1 200",
            "HTTP/1.1 401",
            "www-authenticate: Bearer",
            "HTTP/1.1 401",
            "HTTP/1.1 200");
    assertThat(node.calls).hasSize(1);
  }

  @Test
  void doesNotCallATokenUnknownBeforeTheNodeIsReady() throws Exception {
    node.isReady = false;
    HttpResponse<String> response =
        send("GET", "/v1/tables", null, "Authorization", "Bearer other");

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
    assertThat(send("GET", "/readyz", null).statusCode()).isEqualTo(503);
    assertThat(send("GET", "/healthz", null).statusCode()).isEqualTo(200);
  }

  @Test
  void runsPipelinedRequestsOneAtATime() throws Exception {
    node.script = request -> null;
    try (Socket socket = node.connect()) {
      socket
          .getOutputStream()
          .write(
              ("PATCH /v1/tables/t/records/k HTTP/1.1\r\n"
                      + AUTHORIZATION
                      + "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n"
                      + "GET /v1/tables/t/records/k HTTP/1.1\r\n"
                      + AUTHORIZATION
                      + "Connection: close\r\n\r\n")
                  .getBytes(ISO_8859_1));
      FakeNode.Call write = node.takeCall();
      assertThat(node.calls.poll(100, MILLISECONDS)).isNull();
      write.responder().accept(new Response.Failure(ErrorCode.OVERLOADED, "m"));
      node.takeCall().responder().accept(new Response.Failure(ErrorCode.NOT_FOUND, "m"));

      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .containsSubsequence("HTTP/1.1 429", "retry-after: 1", "HTTP/1.1 404");
    }
  }

  @Test
  void answersExpectContinueAndMalformedHeads() throws Exception {
    String head = "PUT /v1/tables/t HTTP/1.1\r\nExpect: 100-continue\r\n" + AUTHORIZATION;

    assertThat(exchangeRaw(head + "Content-Length: 2\r\nConnection: close\r\n\r\n{}"))
        .containsSubsequence("HTTP/1.1 100", "HTTP/1.1 200");
    assertThat(exchangeRaw(head + "Content-Length: 99999999\r\n\r\n")).startsWith("HTTP/1.1 413");
    assertThat(exchangeRaw("not http\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(exchangeRaw("HEAD /openapi.json HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\n");
    assertThat(exchangeRaw("GET /v1/tables/t/records/%4 HTTP/1.0\r\n" + AUTHORIZATION + "\r\n"))
        .contains("invalid percent-encoding");
  }

  @Test
  void closesAConnectionWhoseRequestStalls() throws Exception {
    try (var shortTimeoutNode = new FakeNode(Duration.ofMillis(1));
        Socket socket = shortTimeoutNode.connect()) {
      socket
          .getOutputStream()
          .write(
              ("PUT /v1/tables/t HTTP/1.1\r\n" + AUTHORIZATION + "Content-Length: 2\r\n\r\n{")
                  .getBytes(ISO_8859_1));

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(shortTimeoutNode.calls).isEmpty();
    }
  }
}
