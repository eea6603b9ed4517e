package io.curie.simulator;

import io.curie.crdt.RecordKey;
import io.curie.multiraft.GroupHost;
import io.curie.multiraft.GroupMessage;
import io.curie.partition.state.BatchCommand;
import io.curie.partition.state.Command;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.raft.Entry;
import io.curie.raft.RaftMessage;
import io.curie.runtime.Message;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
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

  /** The parts of the batches without a result. */
  private final Set<Write> pendingParts = new HashSet<>();

  /** The parts of the batches that ran in the image of a rollback. */
  BatchWorkload(SimulatedCluster cluster, History history, Workload workload, RandomSource random) {
    this.cluster = cluster;
    this.history = history;
    this.workload = workload;
    this.random = random;
  }

  /**
   * Runs the cluster until a leader of {@code site} sends a log entry that matches, if one does.
   */
  static boolean runUntilReplicated(
      SimulatedCluster cluster, int site, Predicate<BatchCommand> filter, Duration timeout) {
    var isSeen = new AtomicBoolean();
    Runnable removeObserver =
        cluster
            .getNetwork()
            .addObserver(
                (source, _, message) ->
                    isSeen.compareAndSet(
                        false, source.site() == site && listCommands(message).anyMatch(filter)));
    boolean isReplicated = cluster.getEvents().runUntil(isSeen::get, timeout);
    removeObserver.run();
    return isReplicated;
  }

  private static Stream<BatchCommand> listCommands(Message message) {
    if (!(message instanceof GroupMessage.Batch batch)) {
      return Stream.empty();
    }
    return batch.envelopes().stream()
        .filter(envelope -> envelope.groupId() != GroupHost.CONTROL_GROUP)
        .flatMap(
            envelope ->
                envelope.message() instanceof RaftMessage.Append append
                    ? append.entries().stream()
                    : Stream.empty())
        .filter(entry -> entry.type() == Entry.Type.COMMAND && entry.data().length > 0)
        .flatMap(
            entry ->
                Command.fromBytes(entry.data()) instanceof Command.Batch step
                    ? Stream.of(step.command())
                    : Stream.empty());
  }

  /** Records that the running batches of {@code site} are in the image of a rollback. */
  void recordImage(int site) {
    pendingParts.stream()
        .filter(part -> part.site == site && part.wipeCount == cluster.getWipeCount(site))
        .forEach(part -> part.isInImage = true);
  }

  /** A rejoin may list {@code key} as inexact only if a batch of it ran in an image. */
  void checkInexactKey(RecordKey key) {
    if (!key.getTable().equals(Schema.TABLE)
        || Stream.concat(
                history.listUpdates(key.getKey()).stream(),
                history.listDeletes(key.getKey()).stream())
            .noneMatch(write -> write.isInImage)) {
      throw new Violation("rejoin", "key=" + key + " is listed, but no image had a batch of it");
    }
  }

  void startBatch(SiteClient client, String firstKey) {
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
    pendingParts.addAll(parts);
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
    client.submit(
        request,
        response -> {
          boolean isLost = retryCount > 0 && random.nextBoolean(0.05);
          cluster.log(() -> parts + " -> " + response + (isLost ? " (lost)" : ""));
          ErrorCode code = response instanceof Response.Failure failure ? failure.code() : null;
          if (code == ErrorCode.IDEMPOTENCY_KEY_REUSED) {
            throw new Violation("atomicity", parts + " has its own key, but got " + response);
          }
          if (isLost
              || (code != null
                  && (code.isOutcomeUnknown()
                      || (mayBeApplied && !code.isReplicatedRejection())))) {
            if (retryCount > 0 && workload.isRunning()) {
              startAttempt(client, parts, request, retryCount - 1, true);
            }
          } else if (response instanceof Response.Failure failure) {
            parts.forEach(pendingParts::remove);
            recordRejection(parts, failure);
          } else {
            parts.forEach(pendingParts::remove);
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
