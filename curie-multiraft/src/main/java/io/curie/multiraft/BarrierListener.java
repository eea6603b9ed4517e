package io.curie.multiraft;

/** Receives exactly one outcome of {@link Group#awaitReadBarrier}, never during that call. */
public interface BarrierListener {
  /**
   * Everything that was committed before the call is applied here, or has passed {@link
   * #mayPrecede} or {@link #isIndependentOf}.
   *
   * @param readTag the leader's {@link StateMachine#getReadTag} at some time after the call, or 0
   */
  void onReady(long readTag);

  /** This replica cannot confirm that it is current. Another one may. */
  void onFailed();

  /**
   * Returns true only if the read has the same result before and after {@code commands}. It is
   * asked while those wait for a long computation.
   */
  default boolean mayPrecede(UnappliedCommands commands) {
    return false;
  }

  /** Returns whether {@link #isIndependentOf} can be true. */
  default boolean acceptsSuffix() {
    return false;
  }

  /** Returns true only if the read has the same result with any part of {@code suffix} applied. */
  default boolean isIndependentOf(LogSuffix suffix) {
    return false;
  }
}
