package io.curie.shard.rpc;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that a gateway's reads hold in replies while they wait for more.
 *
 * <p>The reads share the size of one response. The first read that does not fit is exempted until
 * it ends, so that large reads cannot all fail each other, and further ones fail as overloaded.
 */
public final class ReplyBudget {
  static final Failure OVERLOADED =
      new Failure(ErrorCode.OVERLOADED, "the node has too many large reads in progress");

  /** A read that holds no more than this is not refused because of others. */
  private static final long SMALL_READ_BYTES = 16 << 10;

  private final ReplyLimits limits;

  /** The bytes of all reservations, the exempt one included. */
  private long reservedBytes;

  private @Nullable Reservation exempt;

  public ReplyBudget(ReplyLimits limits) {
    this.limits = limits;
  }

  public ReplyLimits getLimits() {
    return limits;
  }

  /** Returns a reservation for a read that ends its page by itself, or has a bounded result. */
  public Reservation createReservation() {
    return new Reservation(Long.MAX_VALUE);
  }

  /** Returns a reservation that fails as too large above the size of one response. */
  public Reservation createBoundedReservation() {
    return new Reservation(limits.maxResponseBytes());
  }

  /** The bytes that one read holds. */
  public final class Reservation {
    private final long maxBytes;
    private long heldBytes;

    private Reservation(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Adds {@code byteCount} bytes and returns null, or returns the failure that ends the read. */
    public @Nullable Failure tryAdd(long byteCount) {
      if (heldBytes + byteCount > maxBytes) {
        return limits.createTooLargeFailure();
      }
      long sharedBytes = reservedBytes - (exempt == null ? 0 : exempt.heldBytes);
      if (heldBytes + byteCount > SMALL_READ_BYTES
          && !equals(exempt)
          && sharedBytes + byteCount > limits.maxResponseBytes()) {
        if (exempt != null) {
          return OVERLOADED;
        }
        exempt = this;
      }
      resize(heldBytes + byteCount);
      return null;
    }

    /** Like {@link #tryAdd}, for a read that knows the total that it holds. */
    public @Nullable Failure tryResize(long totalBytes) {
      shrinkTo(totalBytes);
      return tryAdd(totalBytes - heldBytes);
    }

    /** Ends this reservation. */
    public void release() {
      resize(0);
      if (equals(exempt)) {
        exempt = null;
      }
    }

    /** Releases all but {@code keptBytes}, once the read has discarded the other replies. */
    public void shrinkTo(long keptBytes) {
      resize(Math.min(heldBytes, keptBytes));
    }

    /** Returns a callback that ends this reservation and then calls {@code callback}. */
    public <T> Consumer<T> releaseBefore(Consumer<T> callback) {
      return response -> {
        release();
        callback.accept(response);
      };
    }

    private void resize(long newBytes) {
      reservedBytes += newBytes - heldBytes;
      heldBytes = newBytes;
    }
  }
}
