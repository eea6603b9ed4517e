package io.curie.protocol;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A function of a field's strings. As the last segment of a path in an index, condition or
 * grouping, its name stands for its results, as in {@code family.$fold1}. The name ends with a
 * version, which leaves room for other definitions.
 */
public enum TextFunction {
  /** Ignores case, accents and punctuation. */
  FOLD_1("$fold1"),

  /** The Double Metaphone code of the folded text. */
  PHONETIC_1("$phonetic1");

  private static final Pattern RESERVED_NAME = Pattern.compile("\\$(fold|phonetic)\\d*");

  private final String segment;

  TextFunction(String segment) {
    this.segment = segment;
  }

  /** Returns the function that ends {@code path}, or null. */
  public static @Nullable TextFunction find(FieldPath path) {
    List<String> segments = path.segments();
    String name = segments.get(segments.size() - 1);
    if (segments.size() == 1 || !name.startsWith("$")) {
      return null;
    }
    for (TextFunction function : values()) {
      if (function.segment.equals(name)) {
        return function;
      }
    }
    return null;
  }

  /** Refuses a {@code path} whose function has no version, or an unknown one. */
  static void checkVersion(FieldPath path) {
    String name = path.segments().get(path.segments().size() - 1);
    if (path.segments().size() > 1 && RESERVED_NAME.matcher(name).matches() && find(path) == null) {
      throw CurieException.invalidRequest(
          "function " + name + " is unknown; use $fold1 or $phonetic1");
    }
  }

  /** Returns {@code path} without its function, if it has one. */
  public static FieldPath getArgument(FieldPath path) {
    return find(path) == null
        ? path
        : new FieldPath(path.segments().subList(0, path.segments().size() - 1));
  }
}
