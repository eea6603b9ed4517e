package io.curie.runtime;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a bug in the computation of one request into that request's failure. */
public final class InternalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(InternalErrors.class);

  private InternalErrors() {}

  /**
   * Returns {@code error} if it is a {@link CurieException}. Otherwise it logs it, and returns
   * {@code internal}.
   */
  public static CurieException toRequestError(RuntimeException error) {
    if (error instanceof CurieException expected) {
      return expected;
    }
    logRedacted("a request failed with an unexpected exception", error);
    return new CurieException(ErrorCode.INTERNAL, "internal error; see the nodes' logs");
  }

  /** Logs the class and the stack trace of {@code error}. Its message may quote a record. */
  public static void logRedacted(String description, RuntimeException error) {
    var redacted = new RuntimeException(error.getClass().getName());
    redacted.setStackTrace(error.getStackTrace());
    LOG.error("{}", description, redacted);
  }
}
