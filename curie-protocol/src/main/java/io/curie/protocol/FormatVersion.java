package io.curie.protocol;

/** The versions of what nodes store and send to each other; see docs/formats.md. */
public final class FormatVersion {
  /** Release 0.3.1. */
  public static final int V5 = 5;

  /** Release 0.4.0. */
  public static final int V6 = 6;

  public static final int CURRENT = V6;

  /** The lowest version of a node that this release runs together with. */
  public static final int OLDEST_PEER = V5;

  private static final ThreadLocal<Integer> DECODABLE_VERSION =
      new InheritableThreadLocal<>() {
        @Override
        protected Integer initialValue() {
          return CURRENT;
        }
      };

  /** Spares a real node the access to {@link #DECODABLE_VERSION}. */
  private static volatile boolean isSimulated;

  private FormatVersion() {}

  /**
   * Marks the decoding of bytes that {@code version} has introduced.
   *
   * @throws MalformedDataException within {@link #runAsVersion} with a lower version
   */
  public static void checkDecodable(int version) {
    if (isSimulated && version > DECODABLE_VERSION.get()) {
      throw new MalformedDataException(
          "a node of version=%d received bytes of version=%d"
              .formatted(DECODABLE_VERSION.get(), version));
    }
  }

  /** Runs {@code task} of a simulated node that can decode nothing later than {@code version}. */
  public static void runAsVersion(int version, Runnable task) {
    if (version == CURRENT) {
      task.run();
      return;
    }
    isSimulated = true;
    DECODABLE_VERSION.set(version);
    try {
      task.run();
    } finally {
      DECODABLE_VERSION.set(CURRENT);
    }
  }
}
