package io.curie.shard.bundle;

import io.curie.protocol.Response.Failure;
import io.curie.shard.rpc.IndexRead;
import io.curie.shard.rpc.PartReply;
import io.curie.shard.rpc.ReplicaReply;
import io.curie.shard.rpc.Scatter;
import io.curie.shard.rpc.Scatter.Part;
import io.curie.shard.rpc.Scatter.PartConsumer;
import io.curie.shard.rpc.SiteClient;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read at the gateway of its request. A part that its bundle has not answered with a result is
 * repeated by a {@link Scatter} of its own, which has the retries and errors of any other read.
 */
final class BundledRead<R extends ReplicaReply> implements Bundle.Listener {
  private final SiteClient client;
  private final IndexRead read;
  private final Class<R> replyType;
  private final PartConsumer<R> onPart;
  private final Runnable onSuccess;
  private final Consumer<? super Failure> onFailure;
  private final Runnable onRepeated;

  /** The bundle, and each running {@link Scatter}. */
  private int pendingCount = 1;

  private boolean hasFailed;

  BundledRead(
      SiteClient client,
      IndexRead read,
      Class<R> replyType,
      PartConsumer<R> onPart,
      Runnable onSuccess,
      Consumer<? super Failure> onFailure,
      Runnable onRepeated) {
    this.onRepeated = onRepeated;
    this.client = client;
    this.read = read;
    this.replyType = replyType;
    this.onPart = onPart;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  @Override
  public void addPart(PartReply part) {
    if (hasFailed) {
      return;
    }
    if (!replyType.isInstance(part.reply())) {
      repeatPart(part.partitions());
      return;
    }
    Failure refusal = onPart.accept(new Part<>(part.partitions(), replyType.cast(part.reply())));
    if (refusal != null) {
      finish(refusal);
    }
  }

  @Override
  public void finish(@Nullable Failure failure) {
    if (hasFailed) {
      return;
    }
    if (failure != null) {
      hasFailed = true;
      onFailure.accept(failure);
    } else if (--pendingCount == 0) {
      onSuccess.run();
    }
  }

  private void repeatPart(BitSet partitions) {
    pendingCount++;
    onRepeated.run();
    Scatter.consume(
        client.withCancellation(() -> hasFailed || client.isCancelled().getAsBoolean()),
        partitions,
        replyType,
        subset -> read.narrowTo(subset).request(),
        part -> hasFailed ? null : onPart.accept(part),
        () -> finish(null),
        this::finish);
  }
}
