package io.curie.protocol;

/** The precondition of an {@link Update}, checked within one site. */
public enum Requirement {
  NONE,
  EXISTS,
  ABSENT,
  /** The whole record is as it was when the update's context was read. */
  UNCHANGED;

  /** Parses the {@code require} member of an update. */
  public static Requirement parse(String name) {
    return switch (name) {
      case "exists" -> EXISTS;
      case "absent" -> ABSENT;
      case "unchanged" -> UNCHANGED;
      default -> throw CurieException.invalidRequest("require must be exists, absent or unchanged");
    };
  }
}
