package io.curie.protocol;

import java.util.Objects;

/** A failed request. The message never contains a key or a field's value. */
public final class CurieException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public CurieException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public static CurieException invalidRequest(String message) {
    return new CurieException(ErrorCode.INVALID_REQUEST, message);
  }

  public static CurieException tooLarge(String message) {
    return new CurieException(ErrorCode.TOO_LARGE, message);
  }

  /** Returns this error as that of an atomic bulk, whose operation at {@code index} has it. */
  public CurieException withOperationIndex(int index) {
    return new CurieException(code, "operations[" + index + "]: " + getMessage());
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNullElse(super.getMessage(), "");
  }

  public void encode(ByteWriter writer) {
    code.encode(writer);
    writer.writeString(getMessage());
  }

  public static CurieException decode(ByteReader reader) {
    return new CurieException(ErrorCode.decode(reader), reader.readString());
  }
}
