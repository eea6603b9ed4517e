package io.curie.cli.transfer;

import static io.curie.cli.transfer.ColumnNames.getMatchKey;

import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Validated {@link ColumnOptions}, for lookup by any spelling of a name. Thread-safe. */
final class ColumnRules {
  /** The column or member in which a rejected row keeps its generated key. */
  static final String GENERATED_KEY_NAME = "_key";

  private static final Pattern SHORT_NAME = Pattern.compile("\\p{Lu}\\p{Ll}{1,3}");

  /**
   * What the options say about one column.
   *
   * @param declaredName the column's name as {@code --type} spells it
   * @param missingMarkers compared after {@link #normalizeMarker}
   */
  record Rule(
      boolean isSkipped,
      @Nullable FieldPath renamedPath,
      @Nullable String declaredName,
      @Nullable ColumnType type,
      Set<String> missingMarkers) {}

  /** The parts of a title such as {@code age:number}. */
  record Title(String name, @Nullable ColumnType type) {}

  /** A column or member that an option names, with its spelling in the file. */
  record NameMatch(String option, String matchKey, String spelling) {}

  private record Declaration(String name, ColumnType type) {}

  private final ColumnOptions options;
  private final Format format;
  private final Map<String, Declaration> declarations = new HashMap<>();
  private final Map<String, FieldPath> renamedPaths = new HashMap<>();
  private final Set<String> skippedNames = new HashSet<>();
  private final List<String> commonMarkers = new ArrayList<>();
  private final Map<String, List<String>> markersByName = new HashMap<>();
  private final Map<String, Set<String>> markersBySpelling = new HashMap<>();
  private final Map<String, String> optionsByName = new LinkedHashMap<>();

  ColumnRules(ColumnOptions options, Format format) {
    this.format = format;
    this.options = options;
    options.keyNames().forEach(name -> registerName("--key", name));
    for (String declaration : options.typeDeclarations()) {
      String[] parts = declaration.split("=", 2);
      ColumnType type = parts.length < 2 ? null : findType(parts[1]);
      if (type == null) {
        throw new IllegalArgumentException(
            "--type is %s, but must be NAME=TYPE with one of the types %s"
                .formatted(
                    declaration,
                    format.isPostgresql() ? ColumnType.POSTGRESQL_NAMES : ColumnType.NAMES));
      }
      if (declarations.put(registerName("--type", parts[0]), new Declaration(parts[0], type))
          != null) {
        throw new IllegalArgumentException("--type declares " + parts[0] + " twice");
      }
    }
    for (String rename : options.renames()) {
      int index = rename.lastIndexOf('=');
      if (index < 1 || index == rename.length() - 1) {
        throw new IllegalArgumentException("--rename is " + rename + ", but must be NAME=FIELD");
      }
      String name = rename.substring(0, index);
      if (renamedPaths.put(
              registerName("--rename", name), FieldPath.parse(rename.substring(index + 1)))
          != null) {
        throw new IllegalArgumentException("--rename names " + name + " twice");
      }
    }
    for (String name : options.skippedNames()) {
      // An export without a base is told to skip it, too.
      skippedNames.add(name.equals(ExportBase.NAME) ? name : registerName("--skip", name));
    }
    for (String marker : options.missingMarkers()) {
      String[] parts = marker.split("=", 2);
      if (parts.length < 2) {
        commonMarkers.add(marker.strip());
      } else {
        markersByName
            .computeIfAbsent(registerName("--missing", parts[0]), _ -> new ArrayList<>())
            .add(parts[1].strip());
        markersBySpelling.computeIfAbsent(parts[0], _ -> new HashSet<>()).add(parts[1].strip());
      }
    }
  }

  /** Returns the names of the key's columns; none if keys are generated. */
  List<String> getKeyNames() {
    return hasDefaultKey() ? List.of(RecordJson.KEY) : options.keyNames();
  }

  RowOptions getRowOptions() {
    return options.rows();
  }

  boolean hasDefaultKey() {
    return options.keyNames().isEmpty() && options.keyPrefix() == null;
  }

  /** Returns whether any option changes the name or value of a field. */
  boolean changesFields() {
    return !(declarations.isEmpty()
        && renamedPaths.isEmpty()
        && skippedNames.isEmpty()
        && options.missingMarkers().isEmpty());
  }

  /** Returns each name that the options mention, with the first option that does. */
  Map<String, String> getOptionsByName() {
    return optionsByName;
  }

  Title parseTitle(String title) {
    int colonIndex =
        title.lastIndexOf(':', title.endsWith(")") ? title.lastIndexOf('(') : title.length());
    // A title such as "Phone: Number" is prose.
    boolean mayHaveType = colonIndex >= 0 && !title.startsWith(" ", colonIndex + 1);
    ColumnType type = mayHaveType ? findType(title.substring(colonIndex + 1)) : null;
    return new Title(type == null ? title : title.substring(0, colonIndex), type);
  }

  private @Nullable ColumnType findType(String declaration) {
    return format.isPostgresql()
        ? ColumnType.findForPostgresql(declaration, options.firstYear())
        : ColumnType.find(declaration, options.firstYear());
  }

  /** Returns the rule for the column {@code name}. Options may also use its new name. */
  Rule getRule(String name) {
    String oldName = getMatchKey(name);
    FieldPath renamedPath = renamedPaths.get(oldName);
    String newName = renamedPath == null ? oldName : getMatchKey(renamedPath.toString());
    Declaration declaration =
        declarations.get(declarations.containsKey(oldName) ? oldName : newName);
    Set<String> markers = new TreeSet<>(Comparator.comparing(ColumnRules::normalizeMarker));
    markers.addAll(commonMarkers);
    markers.addAll(markersByName.getOrDefault(oldName, List.of()));
    markers.addAll(markersByName.getOrDefault(newName, List.of()));
    return new Rule(
        skippedNames.contains(oldName),
        renamedPath,
        declaration == null ? null : declaration.name(),
        declaration == null ? null : declaration.type(),
        markers);
  }

  /** Returns whether {@code --skip} names {@code path} or an object around it, in any spelling. */
  boolean isSkipped(FieldPath path) {
    return !skippedNames.isEmpty()
        && FieldPaths.listPrefixes(path).stream()
            .anyMatch(prefix -> skippedNames.contains(getMatchKey(prefix.toString())));
  }

  /**
   * Returns the matches of {@code --skip} and {@code --rename} with {@code path} and its prefixes.
   */
  List<NameMatch> listPathMatches(FieldPath path) {
    List<NameMatch> matches = new ArrayList<>();
    for (FieldPath prefix : FieldPaths.listPrefixes(path)) {
      String name = prefix.toString();
      String matchKey = getMatchKey(name);
      if (skippedNames.contains(matchKey)) {
        return List.of(new NameMatch("--skip", matchKey, name));
      }
      if (renamedPaths.containsKey(matchKey)) {
        matches.add(new NameMatch("--rename", matchKey, name));
      }
    }
    return matches;
  }

  /**
   * Returns the matches of the options that apply to the column {@code name}, which is not skipped.
   */
  List<NameMatch> listColumnMatches(String name) {
    List<NameMatch> matches = new ArrayList<>();
    String oldKey = getMatchKey(name);
    Map<String, String> spellings = new LinkedHashMap<>(Map.of(oldKey, name));
    FieldPath renamedPath = renamedPaths.get(oldKey);
    if (renamedPath != null) {
      matches.add(new NameMatch("--rename", oldKey, name));
      spellings.putIfAbsent(getMatchKey(renamedPath.toString()), renamedPath.toString());
    }
    spellings.forEach(
        (matchKey, spelling) -> {
          if (declarations.containsKey(matchKey)) {
            matches.add(new NameMatch("--type", matchKey, spelling));
          }
          if (markersByName.containsKey(matchKey)) {
            matches.add(new NameMatch("--missing", matchKey, spelling));
          }
        });
    return matches;
  }

  /**
   * Returns an error message if a name in an option matches two spellings, unless the option treats
   * both alike.
   */
  @Nullable String findAmbiguity(Collection<NameMatch> matches) {
    Map<List<String>, String> spellings = new HashMap<>();
    for (NameMatch match : matches) {
      String second = match.spelling();
      String first =
          spellings.computeIfAbsent(List.of(match.option(), match.matchKey()), _ -> second);
      String advice = first.equals(second) ? null : findAdvice(match.option(), first, second);
      if (advice != null) {
        return "%s matches both %s and %s; %s".formatted(match.option(), first, second, advice);
      }
    }
    return null;
  }

  /** Returns null if {@code option} lists both spellings with the same arguments. */
  private @Nullable String findAdvice(String option, String first, String second) {
    return switch (option) {
      case "--skip" ->
          options.skippedNames().containsAll(List.of(first, second))
              ? null
              : "name both, or neither";
      case "--missing" ->
          markersBySpelling.containsKey(first)
                  && markersBySpelling.get(first).equals(markersBySpelling.get(second))
              ? null
              : "name both with the same markers, or change one name in the file";
      default -> "change one name in the file";
    };
  }

  /** Ignores letter case, except in what may be a name, such as Na or Null. */
  private static String normalizeMarker(String text) {
    return SHORT_NAME.matcher(text).matches() ? text : text.toLowerCase(Locale.ROOT);
  }

  /** Returns the key of the row {@code rowNumber}, which counts the rows with data from 1. */
  String generateKey(long rowNumber) {
    return options.keyPrefix() + rowNumber;
  }

  /**
   * Joins the values of several key columns. Escapes keep the keys of different values distinct.
   */
  static String joinKeyParts(List<Value> parts) {
    return parts.stream()
        .map(
            part ->
                part instanceof Value.StringValue text
                    ? text.value()
                    : RecordJson.formatValue(part))
        .map(text -> text.replace("\\", "\\\\").replace(":", "\\:"))
        .collect(Collectors.joining(":"));
  }

  /** Notes that {@code option} mentions {@code name}, and returns its match key. */
  private String registerName(String option, String name) {
    optionsByName.putIfAbsent(name, option);
    return getMatchKey(name);
  }
}
