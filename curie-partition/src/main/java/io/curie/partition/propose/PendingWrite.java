package io.curie.partition.propose;

import io.curie.multiraft.ProposalListener;
import io.curie.partition.state.ApplyResult;
import io.curie.partition.state.LogPayload;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A write from its arrival at a replica until its result.
 *
 * @param deadlineNanos the time at which it is refused if a backlog keeps it out of the log
 * @param catalogEpoch the last catalog epoch whose definitions its checks have covered
 */
public record PendingWrite(
    LogPayload command, long deadlineNanos, long catalogEpoch, Consumer<ApplyResult> callback)
    implements ProposalListener<Optional<ApplyResult>> {
  public static final Failure DISK_FULL =
      new Failure(ErrorCode.DISK_FULL, "no majority of the partition's replicas has disk space");

  PendingWrite withCallback(Consumer<ApplyResult> newCallback) {
    return new PendingWrite(command, deadlineNanos, catalogEpoch, newCallback);
  }

  public void complete(ApplyResult result) {
    callback.accept(result);
  }

  @Override
  public void onApplied(Optional<ApplyResult> result) {
    complete(result.orElseThrow());
  }

  @Override
  public void onUnknown() {
    complete(new ApplyResult.Unknown());
  }
}
