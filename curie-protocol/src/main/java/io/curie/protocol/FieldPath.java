package io.curie.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The name of a field, with one segment per level of nesting. Paths sort segment by segment, so a
 * path directly precedes its descendants.
 */
@Encoded
public record FieldPath(List<String> segments) implements Comparable<FieldPath> {
  public FieldPath {
    segments = List.copyOf(segments);
    if (segments.isEmpty()) {
      throw CurieException.invalidRequest("field path is empty");
    }
    Limits.checkNestingDepth(segments.size());
    for (String segment : segments) {
      Utf8.checkEncodable("field path", segment);
    }
  }

  /** Returns the path of literal {@code segments}, in which dots have no special meaning. */
  public static FieldPath of(String... segments) {
    return new FieldPath(List.of(segments));
  }

  /** Parses a dotted name. A backslash makes a following dot or backslash literal. */
  public static FieldPath parse(String dottedName) {
    FieldPath path = parseWithEmptySegments(dottedName);
    if (path.segments.contains("")) {
      throw CurieException.invalidRequest("field path has an empty segment");
    }
    return path;
  }

  /** Like {@link #parse}, but it also accepts the empty name that an object's member can have. */
  public static FieldPath parseWithEmptySegments(String dottedName) {
    if (dottedName.indexOf('.') < 0 && dottedName.indexOf('\\') < 0) {
      return new FieldPath(List.of(dottedName));
    }
    List<String> segments = new ArrayList<>();
    var segment = new StringBuilder();
    for (int index = 0; index < dottedName.length(); index++) {
      char next = dottedName.charAt(index);
      if (next == '.') {
        segments.add(segment.toString());
        segment.setLength(0);
      } else if (next == '\\' && isEscapable(dottedName, index + 1)) {
        segment.append(dottedName.charAt(++index));
      } else {
        segment.append(next);
      }
    }
    segments.add(segment.toString());
    return new FieldPath(segments);
  }

  public static List<FieldPath> parseAll(List<String> dottedNames) {
    List<FieldPath> paths = new ArrayList<>(dottedNames.size());
    dottedNames.forEach(name -> paths.add(parse(name)));
    return paths;
  }

  /** Returns whether this path equals {@code prefix} or is nested in it. */
  public boolean startsWith(FieldPath prefix) {
    int length = prefix.segments.size();
    for (int index = 0; index < length; index++) {
      if (index == segments.size() || !segments.get(index).equals(prefix.segments.get(index))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int compareTo(FieldPath other) {
    int commonLength = Math.min(segments.size(), other.segments.size());
    for (int index = 0; index < commonLength; index++) {
      String segment = segments.get(index);
      if (!segment.equals(other.segments.get(index))) {
        return Utf8.compare(segment, other.segments.get(index));
      }
    }
    return Integer.compare(segments.size(), other.segments.size());
  }

  /** Returns the dotted name that {@link #parse} accepts. */
  @Override
  public String toString() {
    var name = new StringBuilder();
    for (String segment : segments) {
      for (int index = 0; index < segment.length(); index++) {
        char next = segment.charAt(index);
        boolean isLast = index + 1 == segment.length();
        if (next == '.' || (next == '\\' && (isLast || isEscapable(segment, index + 1)))) {
          name.append('\\');
        }
        name.append(next);
      }
      name.append('.');
    }
    return name.substring(0, name.length() - 1);
  }

  private static boolean isEscapable(String text, int index) {
    return text.startsWith(".", index) || text.startsWith("\\", index);
  }
}
