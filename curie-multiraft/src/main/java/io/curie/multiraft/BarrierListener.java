package io.curie.multiraft;

/** Receives exactly one outcome of {@link Group#awaitReadBarrier}, never during that call. */
public interface BarrierListener {
  /**
   * Everything that was committed before the call is applied here.
   *
   * @param readTag the leader's {@link StateMachine#getReadTag} at some time after the call, or 0
   */
  void onReady(long readTag);

  /** This replica cannot confirm that it is current. Another one may. */
  void onFailed();
}
