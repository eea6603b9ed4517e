package io.curie.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The end user and the job that a write names in its record's history. The server does not verify
 * either of them.
 *
 * @param user any text without control characters
 * @param job a name by which {@link RevertJob} finds the write
 */
@Encoded
public record Attribution(@Nullable String user, @Nullable String job) {
  public static final Attribution NONE = new Attribution(null, null);

  public Attribution {
    if (user != null) {
      Limits.checkText("user", user, Limits.MAX_USER_BYTES);
      if (user.chars().anyMatch(Character::isISOControl)) {
        throw CurieException.invalidRequest("user has a control character");
      }
    }
    if (job != null) {
      Limits.checkName("job", job);
    }
  }

  /** Returns {@code request} with this attribution, if it is a write. */
  public Request applyTo(Request request) {
    return request instanceof Request.Write && !equals(NONE)
        ? new AttributedWrite(this, request)
        : request;
  }
}
