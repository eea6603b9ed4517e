package io.curie.shard.admin;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.curie.partition.state.WriteId;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.shard.record.WriteService;
import io.curie.shard.rpc.CallServer;
import io.curie.shard.rpc.LeaderWrite;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the catalog changes of one attempt of a request. The attempts of a {@link Request.Keyed}
 * share a {@link WriteId.Group}, so only the first list of changes that reaches the log applies,
 * once, whichever catalog a late attempt has read.
 */
public final class CatalogWriter {
  /** No such record exists, so only the refusal is recorded. */
  private static final CatalogChange NO_CHANGE =
      new CatalogChange("absent", Value.from(List.of()), Requirement.EXISTS);

  static final Failure SUPERSEDED =
      new Failure(
          ErrorCode.OUTCOME_UNKNOWN,
          "an earlier attempt with this idempotency key may have been applied, whole or in part; check its effect, and use a new key");

  private final WriteService writes;
  private final WriteId.@Nullable Group group;
  private final BooleanSupplier isExpired;
  private boolean hasWritten;

  /** The group belongs to the earlier attempt's changes, so those that complete it have none. */
  private boolean isCompleting;

  /** Creates a writer that any number of background tasks may share. */
  public CatalogWriter(WriteService writes) {
    this.writes = writes;
    group = null;
    isExpired = () -> false;
  }

  /** Creates the writer of one attempt, which writes nothing more once it {@code isExpired}. */
  public CatalogWriter(WriteService writes, Request request, BooleanSupplier isExpired) {
    this.writes = writes;
    this.isExpired = isExpired;
    group = request instanceof Request.Keyed ? hashRequest(request) : null;
  }

  private static WriteId.Group hashRequest(Request request) {
    var input = new ByteWriter();
    request.encode(input);
    var hash = new ByteReader(Hashing.sha256().hashBytes(input.toByteArray()).asBytes());
    return WriteId.Group.ofHash(hash.readLong(), hash.readLong());
  }

  /**
   * Passes {@code response} on once no other attempt of the request can still change anything. A
   * refusal would deny an earlier attempt's changes, so it then becomes {@link #SUPERSEDED}.
   */
  public void finishAttempt(Response response, Consumer<Response> callback) {
    if (hasWritten || isTransient(response)) {
      callback.accept(response);
    } else {
      writeChanges(
          List.of(NO_CHANGE),
          () -> callback.accept(response),
          failure ->
              callback.accept(
                  isTransient(failure)
                          && (response instanceof Failure || !failure.equals(SUPERSEDED))
                      ? failure
                      : response));
    }
  }

  /**
   * Runs {@code action} if an earlier attempt of the request has written, and otherwise passes
   * {@code refusal} on.
   */
  void runIfRepeated(Runnable action, Failure refusal, Consumer<Response> callback) {
    if (group == null) {
      callback.accept(refusal);
      return;
    }
    writeChanges(
        List.of(NO_CHANGE),
        () -> callback.accept(refusal),
        failure -> {
          if (failure.equals(SUPERSEDED)) {
            isCompleting = true;
            action.run();
          } else {
            callback.accept(isTransient(failure) ? failure : refusal);
          }
        });
  }

  private static boolean isTransient(Response response) {
    return response instanceof Failure failure && LeaderWrite.isTransient(failure.code());
  }

  /** Writes {@code changes} in order, up to the first failure. */
  void writeChanges(List<CatalogChange> changes, Runnable onSuccess, Consumer<Response> onFailure) {
    Hasher digest = Hashing.sha256().newHasher();
    changes.forEach(change -> digest.putBytes(change.toRequest().computeDigest()));
    writeFrom(0, changes, digest.hash().asLong(), onSuccess, onFailure);
  }

  /** Returns the request's failure, given that of its change at {@code index}. */
  private static Failure convertFailure(int index, Failure failure) {
    if (failure.code() == ErrorCode.IDEMPOTENCY_KEY_REUSED) {
      return SUPERSEDED;
    }
    return index > 0 && isTransient(failure)
        ? new Failure(
            ErrorCode.OUTCOME_UNKNOWN,
            "the request is applied in part; repeat it: " + failure.message())
        : failure;
  }

  private void writeFrom(
      int index,
      List<CatalogChange> changes,
      long digest,
      Runnable onSuccess,
      Consumer<Response> onFailure) {
    if (index == changes.size()) {
      onSuccess.run();
      return;
    }
    hasWritten = true;
    CatalogChange change = changes.get(index);
    Consumer<Response> onResult =
        result -> {
          if (result instanceof Failure failure
              && !(change.isOptional() && failure.code() == ErrorCode.PRECONDITION_FAILED)) {
            onFailure.accept(convertFailure(index, failure));
          } else {
            writeFrom(index + 1, changes, digest, onSuccess, onFailure);
          }
        };
    if (isExpired.getAsBoolean()) {
      onFailure.accept(convertFailure(index, CallServer.EXPIRED));
    } else if (group == null || isCompleting) {
      writes.writeCatalogRecord(change.toRequest(), /* id= */ null, onResult);
    } else {
      writes.writeCatalogRecord(change.toRequest(), WriteId.of(group, index, digest), onResult);
    }
  }
}
