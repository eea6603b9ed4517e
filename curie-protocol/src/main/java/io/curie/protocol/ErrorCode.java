package io.curie.protocol;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Why a request failed. Only {@link #isOutcomeUnknown} codes can follow an applied write. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  UNKNOWN_TABLE(404),
  UNKNOWN_INDEX(404),
  TYPE_MISMATCH(409),
  INDEX_BUILDING(409),
  ERASED(410),
  CURSOR_EXPIRED(410),
  SNAPSHOT_EXPIRED(410),
  PRECONDITION_FAILED(412),
  TOO_LARGE(413),
  IDEMPOTENCY_KEY_REUSED(422),
  CONTEXT_REQUIRED(428),
  OVERLOADED(429),
  INTERNAL(500),
  NO_QUORUM(503),
  SITE_BEHIND(503),
  OUTCOME_UNKNOWN(504),
  DISK_FULL(507);

  private static final Map<String, ErrorCode> BY_WIRE_NAME = new HashMap<>();

  static {
    for (ErrorCode code : values()) {
      BY_WIRE_NAME.put(code.wireName, code);
    }
  }

  private final int httpStatus;
  private final String wireName = name().toLowerCase(Locale.ROOT);

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns the name in JSON and binary responses, such as {@code no_quorum}. */
  public String getWireName() {
    return wireName;
  }

  /** Returns whether a write that failed with this code may have been applied. */
  public boolean isOutcomeUnknown() {
    return this == OUTCOME_UNKNOWN || this == INTERNAL;
  }

  /** Returns whether the same request may succeed later or on another node. */
  public boolean isTransient() {
    return this == OVERLOADED
        || this == NO_QUORUM
        || this == SITE_BEHIND
        || this == OUTCOME_UNKNOWN;
  }

  /**
   * Returns whether the log decides it after the idempotency check, and so for all attempts. The
   * retry of an applied write can get {@link #IDEMPOTENCY_KEY_REUSED} if its token has changed.
   */
  public boolean isReplicatedRejection() {
    return switch (this) {
      case TYPE_MISMATCH, PRECONDITION_FAILED, CONTEXT_REQUIRED -> true;
      case ERASED, TOO_LARGE -> true;
      default -> false;
    };
  }

  /** Returns the code named {@code wireName}, or {@link #INTERNAL} if this version has none. */
  public static ErrorCode fromWireName(String wireName) {
    return BY_WIRE_NAME.getOrDefault(wireName, INTERNAL);
  }

  public void encode(ByteWriter writer) {
    writer.writeString(wireName);
  }

  public static ErrorCode decode(ByteReader reader) {
    return fromWireName(reader.readString());
  }
}
