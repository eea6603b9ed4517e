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
   * Returns {@code error} if it is a {@link CurieException}. Otherwise it logs the class and the
   * stack trace, and returns {@code internal}. It omits the message, which may quote a record.
   */
  public static CurieException toRequestError(RuntimeException error) {
    if (error instanceof CurieException expected) {
      return expected;
    }
    var redacted = new RuntimeException(error.getClass().getName());
    redacted.setStackTrace(error.getStackTrace());
    LOG.error("a request failed with an unexpected exception", redacted);
    return new CurieException(ErrorCode.INTERNAL, "internal error; see the nodes' logs");
  }
}
