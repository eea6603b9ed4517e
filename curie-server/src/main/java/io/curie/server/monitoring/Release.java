package io.curie.server.monitoring;

import java.util.Objects;

/** The release that this process runs. */
public final class Release {
  /** The version in the JAR's manifest. */
  public static final String VERSION =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private Release() {}
}
