package io.curie.simulator;

import org.jspecify.annotations.Nullable;

/** A broken invariant. The message starts with the name of the check that found it. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  Violation(String check, String details) {
    this(check, details, null);
  }

  Violation(String check, String details, @Nullable Throwable cause) {
    super(check + ": " + details, cause);
  }
}
