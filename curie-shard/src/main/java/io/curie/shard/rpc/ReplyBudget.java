package io.curie.shard.rpc;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.memory.MemoryLimit;
import io.curie.runtime.memory.MemoryPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Charges the partial results of reads to a pool, and names the failure if one does not fit. */
public final class ReplyBudget {
  public static final Failure OVERLOADED =
      new Failure(ErrorCode.OVERLOADED, "the node has too many large reads in progress");

  private final ReplyLimits limits;
  private final MemoryPool pool;

  public ReplyBudget(ReplyLimits limits, MemoryLimit memoryLimit) {
    this.limits = limits;
    pool = new MemoryPool(memoryLimit);
  }

  public ReplyLimits getLimits() {
    return limits;
  }

  /** Returns a reservation for a read that ends its page by itself. */
  public Reservation createReservation() {
    return new Reservation(Long.MAX_VALUE);
  }

  /** Returns a reservation that fails as too large above the size of one response. */
  public Reservation createBoundedReservation() {
    return new Reservation(limits.maxResponseBytes());
  }

  /** The bytes that one read holds. */
  public final class Reservation {
    private final MemoryPool.Account account = pool.openAccount();
    private final long maxBytes;

    private Reservation(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Adds {@code byteCount} bytes and returns null, or returns the failure that ends the read. */
    public @Nullable Failure tryAdd(long byteCount) {
      if (account.getHeldBytes() + byteCount > maxBytes) {
        return limits.createTooLargeFailure();
      }
      return byteCount == 0 || account.tryAdd(byteCount) ? null : OVERLOADED;
    }

    /** Like {@link #tryAdd}, for a read that knows the total that it holds. */
    public @Nullable Failure tryResize(long totalBytes) {
      shrinkTo(totalBytes);
      return tryAdd(totalBytes - account.getHeldBytes());
    }

    /** Releases all but {@code keptBytes}, once the read has discarded the other replies. */
    public void shrinkTo(long keptBytes) {
      account.shrinkTo(keptBytes);
    }

    public void release() {
      shrinkTo(0);
    }

    /** Returns a callback that releases this reservation and then calls {@code callback}. */
    public <T> Consumer<T> releaseBefore(Consumer<T> callback) {
      return response -> {
        release();
        callback.accept(response);
      };
    }
  }
}
