package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.transfer.Responses;
import io.curie.client.CurieClient;
import io.curie.crdt.CopySteps;
import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Mutation;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response.Failure;
import io.curie.records.KeyedRecord;
import io.curie.shard.record.CopyBatch;
import io.curie.shard.rpc.LeaderWrite;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the records and history entries of a copy to {@code table}. Thread-safe. */
record CopyUploader(ApiClient site, CurieClient client, String table, boolean checksTypes) {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The errors that one record causes. Any other one ends the copy. */
  private static final Set<ErrorCode> RECORD_ERRORS =
      EnumSet.of(
          ErrorCode.INVALID_REQUEST,
          ErrorCode.TYPE_MISMATCH,
          ErrorCode.ERASED,
          ErrorCode.PRECONDITION_FAILED,
          ErrorCode.TOO_LARGE);

  /** Returns whether {@code stored} is a whole copy of {@code source}, or an interrupted one. */
  static boolean isCopy(RecordContent stored, CrdtRecord source) {
    return stored.equals(readContent(source))
        || countWrittenParts(stored, CopySteps.listParts(source)) > 0;
  }

  /** Returns the fewest {@code parts} that give {@code stored}, or 0 if none do. */
  private static int countWrittenParts(RecordContent stored, List<Mutation.Copy> parts) {
    return Lists.transform(CopySteps.listStates(parts), CopyUploader::readContent).indexOf(stored)
        + 1;
  }

  /** Like a read, it abbreviates large conflicts. */
  private static RecordContent readContent(CrdtRecord record) {
    return RecordContent.fromBody(record.render(null, List.of()));
  }

  /** Copies or completes {@code records}, and returns the error of each, or null. */
  List<@Nullable Failure> copyRecords(List<KeyedRecord> records) throws IOException {
    List<List<Mutation.Copy>> parts =
        records.stream().map(keyed -> CopySteps.listParts(keyed.record())).toList();
    List<@Nullable Failure> failures =
        sendWrites(
            IntStream.range(0, records.size())
                .mapToObj(
                    index ->
                        new CopyBatch.Write(
                            records.get(index).key().getKey(), parts.get(index).getFirst()))
                .toList());
    List<Integer> existing = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      Failure failure = failures.get(index);
      if (failure == null) {
        failures.set(index, sendParts(records.get(index), parts.get(index), 1));
      } else if (failure.code() == ErrorCode.PRECONDITION_FAILED) {
        existing.add(index);
      }
    }
    List<String> keys = existing.stream().map(index -> records.get(index).key().getKey()).toList();
    List<@Nullable RecordData> stored =
        keys.isEmpty() ? List.of() : Responses.fetchRecords(client, table, keys);
    for (int position = 0; position < stored.size(); position++) {
      int index = existing.get(position);
      RecordData data = stored.get(position);
      int partCount = data == null ? 0 : countWrittenParts(data.decodeContent(), parts.get(index));
      if (data == null || partCount > 0) {
        // A part that changes no value may be sent twice, which is harmless.
        failures.set(index, sendParts(records.get(index), parts.get(index), partCount));
      }
    }
    for (int index = 0; index < records.size(); index++) {
      RecordContent copied = CopySteps.listStates(parts.get(index)).getLast().toContent();
      if (failures.get(index) == null && !copied.equals(records.get(index).record().toContent())) {
        failures.set(
            index, new Failure(ErrorCode.INTERNAL, "a copy displays other values than its source"));
      }
    }
    return failures;
  }

  private @Nullable Failure sendParts(KeyedRecord source, List<Mutation.Copy> parts, int firstIndex)
      throws IOException {
    for (Mutation.Copy part : parts.subList(firstIndex, parts.size())) {
      Failure failure =
          sendWrites(List.of(new CopyBatch.Write(source.key().getKey(), part))).getFirst();
      if (failure != null) {
        return failure;
      }
    }
    return null;
  }

  /** Returns the error of each of {@code writes}, or null. It repeats those that may succeed. */
  List<@Nullable Failure> sendWrites(List<CopyBatch.Write> writes) throws IOException {
    List<@Nullable Failure> failures = new ArrayList<>(Collections.nCopies(writes.size(), null));
    List<Integer> pending = IntStream.range(0, writes.size()).boxed().toList();
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (!pending.isEmpty()) {
      List<Integer> sent = pending;
      pending = new ArrayList<>();
      List<@Nullable Failure> results = sendBatch(sent.stream().map(writes::get).toList());
      for (int position = 0; position < sent.size(); position++) {
        Failure failure = results.get(position);
        failures.set(sent.get(position), failure);
        if (failure != null && !RECORD_ERRORS.contains(failure.code())) {
          if (!LeaderWrite.isTransient(failure.code()) || System.nanoTime() - deadlineNanos >= 0) {
            throw Responses.toException(failure);
          }
          pending.add(sent.get(position));
        }
      }
      if (!pending.isEmpty()) {
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
    return failures;
  }

  private List<@Nullable Failure> sendBatch(List<CopyBatch.Write> writes) throws IOException {
    byte[] payload = new CopyBatch(table, checksTypes, writes).toBytes();
    List<@Nullable Failure> failures = new ArrayList<>();
    if (payload.length > Limits.MAX_BODY_BYTES / 2 && writes.size() > 1) {
      failures.addAll(sendBatch(writes.subList(0, writes.size() / 2)));
      failures.addAll(sendBatch(writes.subList(writes.size() / 2, writes.size())));
      return failures;
    }
    try {
      for (JsonNode error :
          site.send(ApiRequest.upload(AdminOperation.BACKUP_WRITE_COPIES, payload))
              .path("errors")) {
        failures.add(
            error.isEmpty()
                ? null
                : new Failure(
                    ErrorCode.valueOf(error.path("code").asText()),
                    error.path("message").asText()));
      }
    } catch (ApiException e) {
      if (e.getStatus() != ErrorCode.OVERLOADED.getHttpStatus()) {
        throw e;
      }
      var failure = new Failure(ErrorCode.OVERLOADED, String.valueOf(e.getMessage()));
      failures.addAll(Collections.nCopies(writes.size(), failure));
    }
    return failures;
  }
}
