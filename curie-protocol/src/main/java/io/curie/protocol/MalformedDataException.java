package io.curie.protocol;

/** Signals bytes that do not follow their binary format. The message never contains the bytes. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public static MalformedDataException unknownTag(String typeName, int tag) {
    return new MalformedDataException(typeName + " has the unknown tag=" + tag);
  }
}
