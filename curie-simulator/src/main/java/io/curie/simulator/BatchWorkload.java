package io.curie.simulator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Sends atomic bulks. Each operation is a {@link Write} of the {@link History}, whose checks find
 * one that is lost or applied twice. {@link History#checkBatches} finds a read of a part.
 */
final class BatchWorkload {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MAX_KEY_COUNT = 6;
  private static final int RACING_READ_COUNT = 3;
  private static final Pattern OPERATION_INDEX = Pattern.compile("operations\\[(\\d+)]");

  private final SimulatedCluster cluster;
  private final History history;
  private final Workload workload;
  private final RandomSource random;
  private final Multiset<Integer> pendingSites = HashMultiset.create();
  private boolean isPaused;

  BatchWorkload(SimulatedCluster cluster, History history, Workload workload, RandomSource random) {
    this.cluster = cluster;
    this.history = history;
    this.workload = workload;
    this.random = random;
  }

  /** Returns once {@code site} has answered all of its batches. It starts none meanwhile. */
  void awaitResponses(int site) {
    isPaused = true;
    cluster.getEvents().runUntil(() -> !pendingSites.contains(site), Duration.ofSeconds(10));
    pendingSites.setCount(site, 0); // A wiped site has dropped its callbacks.
    isPaused = false;
  }

  void startBatch(SiteClient client, String firstKey) {
    if (isPaused) {
      return;
    }
    List<Write> parts =
        Stream.concat(Stream.of(firstKey), Stream.generate(workload::drawKey))
            .limit(random.nextInt(2, MAX_KEY_COUNT + 1))
            .distinct()
            .map(workload::drawContent)
            .filter(content -> content.kind() != Write.Kind.ERASE)
            .map(
                content ->
                    history.startWrite(
                        client.getSite(), content, workload.drawSafety(content), null))
            .toList();
    if (parts.isEmpty()) {
      return;
    }
    history.recordBatch(parts);
    cluster.log(() -> "site" + client.getSite() + " starts the batch " + parts);
    boolean isIdempotent = random.nextBoolean(0.7);
    var request =
        new Request.Bulk(
            Schema.TABLE,
            parts.stream().map(part -> part.toRequest(null)).toList(),
            isIdempotent ? Workload.createKey(parts.getFirst()) : null,
            /* isAtomic= */ true);
    startAttempt(
        client,
        parts,
        workload.addAttribution(parts, request),
        isIdempotent ? MAX_ATTEMPT_COUNT - 1 : 0,
        false);
    List<String> keys = parts.stream().map(part -> part.key).toList();
    for (int index = 0; index < RACING_READ_COUNT; index++) {
      client.schedule(random.nextMillis(1, 100), () -> workload.startMultiGet(client, keys));
    }
  }

  private void startAttempt(
      SiteClient client, List<Write> parts, Request request, int retryCount, boolean mayBeApplied) {
    pendingSites.add(client.getSite());
    client.submit(
        request,
        response -> {
          pendingSites.remove(client.getSite());
          boolean isLost = retryCount > 0 && random.nextBoolean(0.05);
          cluster.log(() -> parts + " -> " + response + (isLost ? " (lost)" : ""));
          ErrorCode code = response instanceof Response.Failure failure ? failure.code() : null;
          if (isLost
              || (code != null
                  && (code.isOutcomeUnknown()
                      || (mayBeApplied && !code.isReplicatedRejection())))) {
            if (retryCount > 0 && !isPaused && workload.isRunning()) {
              startAttempt(client, parts, request, retryCount - 1, true);
            }
          } else if (response instanceof Response.Failure failure) {
            recordRejection(parts, failure);
          } else {
            parts.forEach(history::recordSuccess);
          }
        });
  }

  /** Only the operation that the message names has to deserve the error. */
  private void recordRejection(List<Write> parts, Response.Failure failure) {
    Matcher index = OPERATION_INDEX.matcher(failure.message());
    Write cause = index.lookingAt() ? parts.get(Integer.parseInt(index.group(1))) : null;
    if (cause == null && failure.code().isReplicatedRejection()) {
      throw new Violation("atomicity", parts + " failed with no operation's index: " + failure);
    }
    for (Write part : parts) {
      history.recordRejection(
          part, Objects.equals(part, cause) ? failure.code() : ErrorCode.OVERLOADED);
    }
  }
}
