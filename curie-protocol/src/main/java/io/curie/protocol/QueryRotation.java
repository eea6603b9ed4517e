package io.curie.protocol;

/**
 * A client's or a shard's copy of the {@link QuerySchedule}, and its estimate of that schedule's
 * clock. All arguments are times of one monotonic clock. Not thread-safe.
 *
 * <p>A query in a large site asks up to a third of the shards. So the shards take turns, and the
 * one whose turn it is sends all queries of the site in one call to each of the others. Any shard
 * serves any query, so a wrong clock or schedule costs only time; see journal/query-bundles.md.
 */
public final class QueryRotation {
  private static final long REFRESH_INTERVAL_MICROS = 500_000;

  /** An older schedule is from a time with another load, or from a site that no longer answers. */
  private static final long MAX_AGE_MICROS = 5_000_000;

  /** The least round trip rises by this part of a longer sample's excess. */
  private static final int ROUND_TRIP_SMOOTHING = 32;

  /** The rest of one sender's burst goes to other shards. */
  private static final int MAX_QUERIES_PER_TURN = 256;

  private QuerySchedule schedule = QuerySchedule.NO_TURNS;
  private long offsetMicros;
  private long roundTripMicros = Long.MAX_VALUE;
  private long expiryMicros = Long.MIN_VALUE;
  private long nextRefreshMicros = Long.MIN_VALUE;
  private long lastTurn;
  private int turnQueryCount;

  /** {@code wallOffsetMicros} is the wall time less the monotonic one, the first estimate. */
  public QueryRotation(long wallOffsetMicros) {
    offsetMicros = wallOffsetMicros;
  }

  /** Returns true if the caller should ask for a schedule now, which it does only while in use. */
  public boolean startRefreshIfDue(long nowMicros) {
    if (nowMicros < nextRefreshMicros) {
      return false;
    }
    nextRefreshMicros = nowMicros + REFRESH_INTERVAL_MICROS;
    return true;
  }

  /**
   * Adopts {@code received}. It was created between {@code sentMicros} and {@code receivedMicros},
   * which bounds the offset of its clock. The estimate moves only as far as those bounds require,
   * so a slow reply cannot spoil it, and synchronized clocks keep their precision.
   */
  public void updateSchedule(QuerySchedule received, long sentMicros, long receivedMicros) {
    schedule = received;
    expiryMicros = receivedMicros + MAX_AGE_MICROS;
    if (received.hasTurns()) {
      offsetMicros = Math.max(offsetMicros, received.siteMicros() - receivedMicros);
      offsetMicros = Math.min(offsetMicros, received.siteMicros() - sentMicros);
    }
    long sampleMicros = receivedMicros - sentMicros;
    roundTripMicros =
        sampleMicros < roundTripMicros
            ? sampleMicros
            : roundTripMicros + (sampleMicros - roundTripMicros) / ROUND_TRIP_SMOOTHING;
  }

  /** Returns the schedule, with its clock's estimated time at {@code nowMicros}. */
  public QuerySchedule getSchedule(long nowMicros) {
    return nowMicros < expiryMicros
        ? new QuerySchedule(schedule.turnMicros(), nowMicros + offsetMicros, schedule.partitions())
        : QuerySchedule.NO_TURNS;
  }

  /** Returns a partition whose leader collects a query that is sent now, or -1 if any shard may. */
  public int selectPartition(long nowMicros) {
    if (nowMicros >= expiryMicros || !schedule.hasTurns()) {
      return -1;
    }
    long turn = schedule.getTurn(nowMicros + offsetMicros + roundTripMicros / 2);
    turnQueryCount = turn == lastTurn ? turnQueryCount + 1 : 1;
    lastTurn = turn;
    return turnQueryCount <= MAX_QUERIES_PER_TURN ? schedule.getPartition(turn) : -1;
  }
}
