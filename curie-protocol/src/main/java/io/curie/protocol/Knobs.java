package io.curie.protocol;

/**
 * Experimental switches, set as system properties such as {@code -Dknob.t=500}; 0 is off.
 *
 * <p>t: µs between polls. c: µs between reads of a client. a: µs of applying per iteration. e: ms
 * per epoch. l: ms that remote deltas wait for a local write. q: ms between resets of TCP_QUICKACK.
 */
public final class Knobs {
  private static final long[] VALUES = new long[128];

  static {
    for (char name : "tcaelq".toCharArray()) {
      VALUES[name] = Long.getLong("knob." + name, 0);
    }
  }

  private Knobs() {}

  public static Runnable release = () -> {};

  public static long get(char name) {
    return VALUES[name];
  }
}
