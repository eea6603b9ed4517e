package io.curie.bench.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.bench.driver.Endpoints;
import io.curie.client.TrustedCertificates;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends each call once, to a random node of the site. */
final class HttpTransport implements Transport, AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /** Exceeds the time after which a node reports {@code no_quorum}, so that refusals are seen. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration ADMINISTRATION_TIMEOUT = Duration.ofSeconds(60);

  private final HttpClient client;
  private final String tablePrefix;
  private volatile Endpoints endpoints;

  HttpTransport(Endpoints endpoints, String tablePrefix) throws IOException {
    this.endpoints = endpoints;
    this.tablePrefix = tablePrefix;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (endpoints.caCertificate() != null) {
      builder.sslContext(TrustedCertificates.read(endpoints.caCertificate()).createSslContext());
    }
    client = builder.build();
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
    String method = call.kind().method;
    String path =
        "/v1/tables/"
            + call.table().getName(tablePrefix)
            + call.kind().pathFormat.formatted(call.target());
    HttpRequest.Builder request =
        method.equals("GET") || method.equals("DELETE")
            ? buildRequest(method, url + path + formatQuery(call.body()), "")
            : buildRequest(
                method, url + path, call.kind() == Call.Kind.ERASE ? "" : call.body().toString());
    if (idempotencyKey != null) {
      request.header("Idempotency-Key", idempotencyKey);
    }
    if (call.after() != null) {
      request.header("Curie-After", call.after());
    }
    return exchange(request);
  }

  /** Returns whether every node of {@code site} reports the site as healthy. */
  boolean isHealthy(int site) throws InterruptedException {
    for (String url : listUrls(site)) {
      if (!exchange(buildRequest("GET", url + "/v1/status", ""))
          .getText("/state")
          .equals("healthy")) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether each partition keeps a healthy majority without {@code nodeId}. */
  boolean isOkToStop(int site, int nodeId) throws InterruptedException {
    String body = Json.createObject().put("id", nodeId).toString();
    return exchange(buildRequest("POST", selectUrl(site) + "/v1/admin/node.ok_to_stop", body))
        .getText("/ok")
        .equals("true");
  }

  /** Returns the state in the status of {@code site}. */
  String readState(int site) throws InterruptedException {
    return exchange(buildRequest("GET", selectUrl(site) + "/v1/status", "")).getText("/state");
  }

  /** Compares the replicas within {@code site}. */
  Reply verifyReplicas(int site) throws InterruptedException {
    return exchange(
        buildRequest("POST", selectUrl(site) + "/v1/admin/verify", "{}")
            .timeout(ADMINISTRATION_TIMEOUT));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private String selectUrl(int site) {
    List<String> urls = listUrls(site);
    return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  private HttpRequest.Builder buildRequest(String method, String url, String body) {
    return HttpRequest.newBuilder(URI.create(url))
        .method(method, HttpRequest.BodyPublishers.ofString(body))
        .header("Authorization", "Bearer " + endpoints.token())
        .timeout(REQUEST_TIMEOUT);
  }

  private Reply exchange(HttpRequest.Builder request) throws InterruptedException {
    try {
      return Reply.ofBody(
          Json.parse(client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body()));
    } catch (ConnectException | HttpConnectTimeoutException e) {
      return Reply.ofError(Reply.UNREACHABLE, e.toString());
    } catch (IOException e) {
      return Reply.ofError(Reply.NO_RESPONSE, e.toString());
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
