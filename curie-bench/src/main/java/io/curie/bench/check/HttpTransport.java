package io.curie.bench.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.bench.driver.Endpoints;
import io.curie.support.HttpClient;
import io.netty.handler.codec.http.FullHttpRequest;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends each call once, to a random node of the site. */
final class HttpTransport implements Transport, AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /** Exceeds the time after which a node reports {@code no_quorum}, so that refusals are seen. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration ADMINISTRATION_TIMEOUT = Duration.ofSeconds(60);

  private final HttpClient client;
  private final String tablePrefix;
  private volatile Endpoints endpoints;

  HttpTransport(Endpoints endpoints, String tablePrefix) throws IOException {
    this.endpoints = endpoints;
    this.tablePrefix = tablePrefix;
    client = HttpClient.create(endpoints.caCertificate(), CONNECT_TIMEOUT);
  }

  void setEndpoints(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  List<String> listUrls(int site) {
    return endpoints.urlsBySite().get(site);
  }

  @Override
  public Reply send(int site, Call call, @Nullable String idempotencyKey)
      throws InterruptedException {
    return sendToNode(selectUrl(site), call, idempotencyKey);
  }

  Reply sendToNode(String url, Call call, @Nullable String idempotencyKey)
      throws InterruptedException {
    return exchange(url, buildRequest(call, idempotencyKey), REQUEST_TIMEOUT);
  }

  Reply sendWithToken(int site, Call call, String token) throws InterruptedException {
    FullHttpRequest request = buildRequest(call, null);
    request.headers().set("Authorization", "Bearer " + token);
    return exchange(selectUrl(site), request, REQUEST_TIMEOUT);
  }

  Reply sendForJob(int site, Call call, String job) throws InterruptedException {
    FullHttpRequest request = buildRequest(call, null);
    request.headers().set("Curie-Job", job);
    return exchange(selectUrl(site), request, REQUEST_TIMEOUT);
  }

  Reply openSnapshot(int site, int leaseSeconds) throws InterruptedException {
    String body = Json.createObject().put("lease_s", leaseSeconds).toString();
    return exchange(selectUrl(site), buildRequest("POST", "/v1/snapshots", body), REQUEST_TIMEOUT);
  }

  Reply readSnapshot(int site, Call call, String snapshot) throws InterruptedException {
    FullHttpRequest request = buildRequest(call, null);
    request.headers().set("Curie-Snapshot", snapshot);
    return exchange(selectUrl(site), request, REQUEST_TIMEOUT);
  }

  void closeSnapshot(int site, String snapshot) throws InterruptedException {
    exchange(
        selectUrl(site), buildRequest("DELETE", "/v1/snapshots/" + snapshot, ""), REQUEST_TIMEOUT);
  }

  /** Creates a credential for {@code table}, with the table's name. */
  Reply createCredential(Table table, ObjectNode arguments) throws InterruptedException {
    String name = table.getName(tablePrefix);
    arguments.put("name", name).putArray("tables").add(name);
    return exchange(
        selectUrl(0),
        buildRequest("POST", "/v1/admin/credential.create", arguments.toString()),
        ADMINISTRATION_TIMEOUT);
  }

  private FullHttpRequest buildRequest(Call call, @Nullable String idempotencyKey) {
    String method = call.kind().method;
    String path =
        "/v1/tables/"
            + call.table().getName(tablePrefix)
            + call.kind().pathFormat.formatted(call.target());
    FullHttpRequest request =
        method.equals("GET") || method.equals("DELETE")
            ? buildRequest(method, path + formatQuery(call.body()), "")
            : buildRequest(
                method, path, call.kind() == Call.Kind.ERASE ? "" : call.body().toString());
    if (idempotencyKey != null) {
      request.headers().set("Idempotency-Key", idempotencyKey);
    }
    if (call.after() != null) {
      request.headers().set("Curie-After", call.after());
    }
    return request;
  }

  /** Returns whether every node of {@code site} reports the site as healthy. */
  boolean isHealthy(int site) throws InterruptedException {
    for (String url : listUrls(site)) {
      if (!readState(url).equals("healthy")) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether each partition keeps a healthy majority without {@code nodeId}. */
  boolean isOkToStop(int site, int nodeId) throws InterruptedException {
    String body = Json.createObject().put("id", nodeId).toString();
    return exchange(
            selectUrl(site),
            buildRequest("POST", "/v1/admin/node.ok_to_stop", body),
            REQUEST_TIMEOUT)
        .getText("/ok")
        .equals("true");
  }

  boolean isReachable(String url) throws InterruptedException {
    Reply reply = exchange(url, buildRequest("GET", "/v1/status", ""), PROBE_TIMEOUT);
    return !reply.error().equals(Reply.UNREACHABLE);
  }

  String getTableName(Table table) {
    return table.getName(tablePrefix);
  }

  /** Runs an operation on the layout that has no arguments, and returns whether it succeeded. */
  boolean administer(int site, String operation) throws InterruptedException {
    return exchange(
            selectUrl(site), buildRequest("POST", "/v1/admin/" + operation, "{}"), REQUEST_TIMEOUT)
        .isOk();
  }

  String readAvailability(String url) throws InterruptedException {
    return exchange(url, buildRequest("GET", "/v1/status", ""), REQUEST_TIMEOUT)
        .getText("/availability");
  }

  /** Returns the state in the status of {@code site}. */
  String readState(int site) throws InterruptedException {
    return readState(selectUrl(site));
  }

  private String readState(String url) throws InterruptedException {
    return readStatus(url).getText("/state");
  }

  Reply readStatus(int site) throws InterruptedException {
    return readStatus(selectUrl(site));
  }

  private Reply readStatus(String url) throws InterruptedException {
    return exchange(url, buildRequest("GET", "/v1/status", ""), REQUEST_TIMEOUT);
  }

  /** Compares the replicas within {@code site}. */
  Reply verifyReplicas(int site) throws InterruptedException {
    return exchange(
        selectUrl(site), buildRequest("POST", "/v1/admin/verify", "{}"), ADMINISTRATION_TIMEOUT);
  }

  @Override
  public void close() {
    client.close();
  }

  private String selectUrl(int site) {
    List<String> urls = listUrls(site);
    return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  private FullHttpRequest buildRequest(String method, String target, String body) {
    return HttpClient.createRequest(
        method, target, Map.of("Authorization", "Bearer " + endpoints.token()), body);
  }

  private Reply exchange(String url, FullHttpRequest request, Duration timeout)
      throws InterruptedException {
    try {
      // The client limits only the time between two bytes.
      byte[] body =
          client
              .sendAsync(url, request, timeout)
              .copy()
              .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
              .get()
              .body();
      return Reply.ofBody(Json.parse(new String(body, StandardCharsets.UTF_8)));
    } catch (ExecutionException e) {
      String code =
          e.getCause() instanceof ConnectException ? Reply.UNREACHABLE : Reply.NO_RESPONSE;
      return Reply.ofError(code, String.valueOf(e.getCause()));
    }
  }

  private static String formatQuery(ObjectNode parameters) {
    return parameters.isEmpty()
        ? ""
        : parameters
            .propertyStream()
            .map(parameter -> parameter.getKey() + "=" + parameter.getValue().asText())
            .collect(Collectors.joining("&", "?", ""));
  }
}
