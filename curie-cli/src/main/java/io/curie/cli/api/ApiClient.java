package io.curie.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.shard.catalog.Credential;
import io.curie.support.HttpClient;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * A blocking HTTP client for the nodes of one site. It retries transient errors on the next node;
 * that is safe because every write carries an idempotency key. Thread-safe.
 */
public final class ApiClient {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** A node refuses a request after 4 s. A shorter timeout would make that an unknown outcome. */
  private static final Duration FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(6);

  /** Half of the time for which a site remembers an idempotency key. */
  private static final Duration MAX_RESEND_AGE = Duration.ofMinutes(5);

  /** The status of a request that names another site. */
  private static final int MISDIRECTED_STATUS = 421;

  /** After this many refusals, a load balancer has switched sites instead of spreading requests. */
  private static final int MAX_MISDIRECTED_COUNT = 20;

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int RECORD_PAGE_SIZE = Limits.MAX_ITEM_COUNT / 10;

  private final HttpClient httpClient;
  private final List<String> urls;
  private final String token;
  private final Duration timeout;
  private final AtomicInteger preferredIndex = new AtomicInteger();
  private final Map<String, String> sitesByUrl;

  /** The attempts with a site's name that are in progress, or that the site may have recorded. */
  private final AtomicLong namedAttemptCount;

  private boolean checksSite;

  /**
   * Creates a client without connecting.
   *
   * @param caCertificate the authority of the nodes' certificates, or null for the JDK's defaults
   * @param timeout the time after which a request is no longer retried
   */
  public ApiClient(List<String> urls, String token, @Nullable Path caCertificate, Duration timeout)
      throws IOException {
    for (String url : urls) {
      if (!url.matches("https?://[^/?#]+/?")) {
        throw new IllegalArgumentException("url must be http[s]://HOST:PORT, but is " + url);
      }
    }
    this.httpClient = HttpClient.getShared(caCertificate);
    this.urls = urls.stream().map(url -> url.replaceFirst("/$", "")).toList();
    this.token = token;
    this.timeout = timeout;
    sitesByUrl = new ConcurrentHashMap<>();
    namedAttemptCount = new AtomicLong();
  }

  private ApiClient(ApiClient other, int urlIndex) {
    httpClient = other.httpClient;
    urls = other.urls;
    token = other.token;
    timeout = other.timeout;
    sitesByUrl = other.sitesByUrl;
    namedAttemptCount = other.namedAttemptCount;
    checksSite = other.checksSite;
    preferredIndex.set(urlIndex);
  }

  /** Returns a client that tries another node first for each consecutive {@code index}. */
  public ApiClient selectNode(int index) {
    return new ApiClient(this, index % urls.size());
  }

  /**
   * Makes each URL name its site before it gets a change, and each change name that site. Another
   * site does not know this one's idempotency keys, and would apply a retried write again. Call it
   * before the first request.
   */
  public void enableSiteCheck() {
    checksSite = true;
  }

  /**
   * Returns the body of the successful response.
   *
   * @throws ApiException with {@code outcome_unknown} if any attempt of a write may have applied
   */
  public JsonNode send(ApiRequest request) throws IOException {
    return send(request, InstantSource.system());
  }

  /** The wall time of {@code clock} also advances while the machine is suspended. */
  JsonNode send(ApiRequest request, InstantSource clock) throws IOException {
    return sendWithRetries(request, clock, this::sendOnce);
  }

  /** Like {@link #send}, for a response that is not JSON. */
  public byte[] download(ApiRequest request) throws IOException {
    return sendWithRetries(request, InstantSource.system(), this::downloadOnce);
  }

  private interface Attempt<T> {
    T send(String url, ApiRequest request, Duration attemptTimeout) throws IOException;
  }

  private <T> T sendWithRetries(ApiRequest request, InstantSource clock, Attempt<T> attempt)
      throws IOException {
    Instant resendDeadline = Instant.MAX;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Duration attemptTimeout = FIRST_ATTEMPT_TIMEOUT;
    boolean mayHaveApplied = false;
    int refusedCount = 0;
    int misdirectedCount = 0;
    IOException handshakeFailure = null;
    while (true) {
      int urlIndex = preferredIndex.get();
      String url = urls.get(urlIndex);
      IOException failure;
      boolean isSent = false;
      if (!mayHaveApplied && request.hasSideEffects()) {
        resendDeadline = clock.instant().plus(MAX_RESEND_AGE);
      }
      boolean namesSite =
          checksSite && (urls.size() > 1 ? request.hasSideEffects() : request.isRecordWrite());
      try {
        ApiRequest sentRequest =
            namesSite ? request.withSite(startNamedAttempt(url, attemptTimeout)) : request;
        isSent = true;
        return attempt.send(url, sentRequest, attemptTimeout.plus(request.serverWait()));
      } catch (ApiException e) {
        // A proxy answers 502 if the node's connection ends.
        mayHaveApplied |= isSent && List.of(500, 502, 504).contains(e.getStatus());
        boolean mayRetry = e.isTransient();
        if (isSent && namesSite && e.getStatus() == MISDIRECTED_STATUS) {
          namedAttemptCount.decrementAndGet();
          mayRetry = ++misdirectedCount % MAX_MISDIRECTED_COUNT != 0 || forgetUnusedSite(url);
        }
        if (!mayRetry) {
          throw mayHaveApplied && !e.isReplicatedRejection()
              ? describeUnknownOutcome(request, e)
              : e;
        }
        failure = e;
        refusedCount = 0;
      } catch (SSLHandshakeException e) {
        failure =
            new SSLHandshakeException(
                url
                    + ": the TLS handshake failed; check --ca-file and the host name: "
                    + e.getMessage(),
                e);
        handshakeFailure = failure;
        refusedCount++;
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw new IOException(url + ": " + e.getMessage(), e);
        }
        boolean isRefused =
            e instanceof ConnectException && !(e instanceof ConnectTimeoutException);
        String reason = isRefused ? "cannot connect" : e.getMessage();
        failure = new ApiException(ApiException.UNREACHABLE, "unreachable", url + ": " + reason);
        refusedCount = isRefused ? refusedCount + 1 : 0;
        mayHaveApplied |= isSent && !(e instanceof ConnectException);
        if (e instanceof SocketTimeoutException) {
          attemptTimeout = attemptTimeout.multipliedBy(2);
        }
      }
      preferredIndex.compareAndSet(urlIndex, (urlIndex + 1) % urls.size());
      if (refusedCount == urls.size() || System.nanoTime() - deadlineNanos >= 0) {
        if (refusedCount == urls.size() && handshakeFailure != null) {
          failure = handshakeFailure;
        }
        throw mayHaveApplied ? describeUnknownOutcome(request, failure) : failure;
      }
      Polling.sleep(RETRY_DELAY);
      if (mayHaveApplied && clock.instant().isAfter(resendDeadline)) {
        throw describeUnknownOutcome(request, failure);
      }
    }
  }

  /** Applies all {@code operations} of a bulk write exactly once, or throws the first failure. */
  public void writeAll(String table, List<? extends JsonNode> operations) throws IOException {
    ApiRequest request = ApiRequest.writeBulk(table, operations);
    Polling.waitUntil("all operations of a bulk write succeed", timeout, () -> tryBulk(request));
  }

  /** Follows the cursors of a paged request to the end, and passes each page to {@code action}. */
  public void forEachPage(ApiRequest request, Consumer<JsonNode> action) throws IOException {
    forEachPage(request, Long.MAX_VALUE, action);
  }

  /**
   * Follows the cursors of a paged request until {@code maxItemCount} items were received. It
   * fetches the next page while {@code action} runs.
   */
  public void forEachPage(ApiRequest request, long maxItemCount, Consumer<JsonNode> action)
      throws IOException {
    var maxPageSize = new AtomicLong(Limits.MAX_ITEM_COUNT);
    long limit = Math.min(maxItemCount, RECORD_PAGE_SIZE);
    JsonNode page = fetchPage(request, limit, maxPageSize);
    long remainingCount = maxItemCount - countItems(page);
    while (remainingCount > 0 && page.path("cursor").isTextual()) {
      JsonNode current = page;
      int pageSize = current.has("records") ? RECORD_PAGE_SIZE : Limits.MAX_ITEM_COUNT;
      long nextLimit = Math.min(remainingCount, pageSize);
      ApiRequest next = request.withParameter("cursor", page.path("cursor").asText());
      page =
          Parallel.callWhileRunning(
              () -> fetchPage(next, nextLimit, maxPageSize), () -> action.accept(current));
      remainingCount -= countItems(page);
    }
    action.accept(page);
  }

  /** A query refuses a page of large records instead of shortening it, so this lowers its limit. */
  private JsonNode fetchPage(ApiRequest request, long limit, AtomicLong maxPageSize)
      throws IOException {
    while (true) {
      long pageSize = Math.min(limit, maxPageSize.get());
      try {
        return send(request.withParameter("limit", pageSize));
      } catch (ApiException e) {
        if (pageSize <= 1 || e.getStatus() != ErrorCode.TOO_LARGE.getHttpStatus()) {
          throw e;
        }
        maxPageSize.set(Math.ceilDiv(pageSize, 4));
      }
    }
  }

  private static int countItems(JsonNode page) {
    return Math.max(page.path("keys").size(), page.path("records").size());
  }

  /** Returns whether this site has finished building an index. */
  public boolean isIndexReady(String table, String index) throws IOException {
    return send(ApiRequest.getIndex(table, index)).path("state").asText().equals("ready");
  }

  /** Returns whether the first node reports that it is ready. It makes one attempt. */
  public boolean isReady() throws IOException {
    return isSuccessful("/readyz");
  }

  /** Returns whether the first node responds. It makes one attempt. */
  public boolean isLive() throws IOException {
    return isSuccessful("/healthz");
  }

  /** Returns the site that the attempt must name. */
  private String startNamedAttempt(String url, Duration attemptTimeout) throws IOException {
    synchronized (sitesByUrl) {
      namedAttemptCount.incrementAndGet();
    }
    try {
      return fetchSite(url, attemptTimeout);
    } catch (IOException e) {
      namedAttemptCount.decrementAndGet();
      throw e;
    }
  }

  /** Returns false once the site may have recorded a write, because the caller may repeat that. */
  private boolean forgetUnusedSite(String url) {
    synchronized (sitesByUrl) {
      if (namedAttemptCount.get() > 0) {
        return false;
      }
      sitesByUrl.remove(url);
      return true;
    }
  }

  /** Returns the site of all URLs that have answered. */
  private String fetchSite(String url, Duration attemptTimeout) throws IOException {
    if (!sitesByUrl.containsKey(url)) {
      sitesByUrl.put(
          url, sendOnce(url, ApiRequest.getStatus(), attemptTimeout).path("site").asText());
    }
    if (Set.copyOf(sitesByUrl.values()).size() > 1) {
      throw new ApiException(
          400,
          "invalid_request",
          "the URLs must be of one site, but their sites are " + sitesByUrl);
    }
    return sitesByUrl.get(url);
  }

  private boolean tryBulk(ApiRequest request) throws IOException {
    JsonNode response = send(request);
    for (JsonNode result : response.path("results")) {
      int status = result.path("status").asInt();
      if (status != 200 && !ApiException.isTransient(status)) {
        throw ApiException.fromResponse(status, result);
      }
    }
    return response.path("failed").asInt() == 0;
  }

  private boolean isSuccessful(String path) throws IOException {
    var request = HttpClient.createRequest("GET", path, Map.of(), "");
    try {
      return httpClient.send(urls.getFirst(), request, FIRST_ATTEMPT_TIMEOUT).status() == 200;
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      return false;
    }
  }

  private JsonNode sendOnce(String url, ApiRequest request, Duration attemptTimeout)
      throws IOException {
    return parseBody(url, 200, downloadOnce(url, request, attemptTimeout));
  }

  private byte[] downloadOnce(String url, ApiRequest request, Duration attemptTimeout)
      throws IOException {
    var headers = new HashMap<>(request.headers());
    headers.put("Authorization", "Bearer " + token);
    headers.put(
        "Content-Type",
        request.body() instanceof BinaryNode ? "application/octet-stream" : "application/json");
    var message =
        request.body() instanceof BinaryNode payload
            ? HttpClient.createRequest(
                request.method(), request.target(), headers, payload.binaryValue())
            : HttpClient.createRequest(
                request.method(), request.target(), headers, Objects.toString(request.body(), ""));
    HttpClient.Reply response = httpClient.send(url, message, attemptTimeout);
    if (response.status() / 100 != 2) {
      throw ApiException.fromResponse(
          response.status(), parseBody(url, response.status(), response.body()));
    }
    return response.body();
  }

  private static JsonNode parseBody(String url, int status, byte[] body) throws ApiException {
    try {
      return body.length == 0 ? Json.createObject() : Json.parse(body);
    } catch (IllegalArgumentException e) {
      throw new ApiException(status, "invalid_response", url + " did not respond with JSON");
    }
  }

  private static IOException describeUnknownOutcome(ApiRequest request, IOException failure) {
    String idempotencyKey = request.getIdempotencyKey();
    if (!request.hasSideEffects()) {
      return failure;
    }
    if (!request.isRecordWrite()) {
      return new ApiException(
          504,
          "outcome_unknown",
          "the change may have been applied; check that before you repeat it (%s)"
              .formatted(failure.getMessage()));
    }
    return new ApiException(
        504,
        "outcome_unknown",
        "the write may have been applied; within 10 minutes of its start, retry it in the same site with idempotency key %s (%s)"
            .formatted(idempotencyKey, failure.getMessage()));
  }

  /** Returns the {@code HOST:PORT} of the first URL. */
  public String getFirstEndpoint() {
    return URI.create(urls.getFirst()).getRawAuthority();
  }

  public String getTokenHash() {
    return Credential.hashToken(token);
  }
}
