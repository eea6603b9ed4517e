package io.curie.cli.transfer;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies {@link ColumnRules} to the members of JSON objects. Thread-safe. */
final class MemberMapper {
  private static final int MAX_CACHED_PATH_COUNT = 10_000;

  /** The {@code target} is null if the member is skipped. */
  private record Mapping(
      @Nullable FieldPath target,
      @Nullable ColumnType type,
      Set<String> missingMarkers,
      List<ColumnRules.NameMatch> matches) {}

  private final ColumnRules rules;
  private final LoadingCache<FieldPath, Mapping> mappings;
  private final Set<String> unusedNames = new ConcurrentSkipListSet<>();

  MemberMapper(ColumnRules rules) {
    unusedNames.addAll(rules.getOptionsByName().keySet());
    rules.getKeyNames().forEach(unusedNames::remove);
    this.rules = rules;
    mappings =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_PATH_COUNT)
            .build(CacheLoader.from(this::createMapping));
  }

  /** Returns the names in the options that no member has had so far. */
  List<String> listUnusedNames() {
    return List.copyOf(unusedNames);
  }

  boolean isSkippedOrRenamed(FieldPath path) {
    return rules.changesFields() && !path.equals(mappings.getUnchecked(path).target());
  }

  /** Returns the path of each renamed field of {@code content}, by its new path. */
  Map<FieldPath, FieldPath> mapOriginalPaths(RecordContent content) {
    Map<FieldPath, FieldPath> originalPaths = new HashMap<>();
    for (FieldPath path : content.fields().keySet()) {
      FieldPath target = isSkippedOrRenamed(path) ? mappings.getUnchecked(path).target() : null;
      if (target != null) {
        originalPaths.put(target, path);
      }
    }
    return originalPaths;
  }

  /** Returns {@code value} in the declared type of {@code path}, or null if it marks no value. */
  @Nullable TypedValue convertValue(FieldPath path, TypedValue value) {
    if (isMissing(path, value.value())) {
      return null;
    }
    ColumnType type = mappings.getUnchecked(path).type();
    try {
      return type == null ? value : type.convert(value.value());
    } catch (CurieException e) {
      throw CurieException.invalidRequest("field " + path + ": " + e.getMessage());
    }
  }

  boolean isMissing(FieldPath path, Value value) {
    Set<String> markers =
        rules.changesFields() ? mappings.getUnchecked(path).missingMarkers() : Set.of();
    return !markers.isEmpty()
        && markers.contains(
            value instanceof Value.StringValue text
                ? CsvText.stripPadding(text.value())
                : RecordJson.formatValue(value));
  }

  /**
   * Skips, renames and converts the fields. Those with a missing marker go to {@code onMissing}.
   */
  RecordContent mapFields(RecordContent content, Consumer<FieldPath> onMissing) {
    if (!rules.changesFields()) {
      return content;
    }
    String ambiguity =
        rules.findAmbiguity(
            content.fields().keySet().stream()
                .flatMap(path -> mappings.getUnchecked(path).matches().stream())
                .toList());
    if (ambiguity != null) {
      throw CurieException.invalidRequest(ambiguity);
    }
    SortedMap<FieldPath, List<TypedValue>> fields = new TreeMap<>();
    content
        .fields()
        .forEach(
            (path, values) -> {
              FieldPath target = mappings.getUnchecked(path).target();
              if (target == null) {
                return;
              }
              if (values.size() > 1) {
                checkConflictMembers(path, target, values);
              }
              TypedValue value =
                  values.size() == 1 ? convertValue(path, values.getFirst()) : values.getFirst();
              if (value == null || (values.size() == 1 && ColumnType.isEmptySet(List.of(value)))) {
                onMissing.accept(target);
              } else if (fields.put(target, values.size() == 1 ? List.of(value) : values) != null) {
                throw CurieException.invalidRequest(
                    "--rename gives two members the name " + target);
              }
            });
    fields.values().removeIf(ColumnType::isEmptySet);
    FieldPaths.checkNesting(fields);
    SortedSet<FieldPath> sharedPaths = new TreeSet<>();
    for (FieldPath path : content.sharedPaths()) {
      sharedPaths.add(Objects.requireNonNullElse(mappings.getUnchecked(path).target(), path));
    }
    return new RecordContent(fields, content.deletedConcurrently(), sharedPaths);
  }

  /** A conflict's objects are written whole, so no option can apply to one of their members. */
  private void checkConflictMembers(FieldPath root, FieldPath target, List<TypedValue> values) {
    SortedMap<FieldPath, List<TypedValue>> members = new TreeMap<>();
    values.forEach(value -> RecordContent.addLeaves(root, value, members));
    for (FieldPath member : members.keySet()) {
      if (!replacePrefix(member, root, target).equals(mappings.getUnchecked(member).target())) {
        throw CurieException.invalidRequest(
            "%s is skipped or renamed, but %s is in conflict; resolve that and export again, or set --skip %2$s"
                .formatted(member, root));
      }
    }
  }

  private static FieldPath replacePrefix(FieldPath path, FieldPath prefix, FieldPath replacement) {
    List<String> segments = new ArrayList<>(replacement.segments());
    segments.addAll(path.segments().subList(prefix.segments().size(), path.segments().size()));
    return new FieldPath(segments);
  }

  /** Skipping or renaming an object applies to its members. */
  private Mapping createMapping(FieldPath path) {
    FieldPath target = path;
    List<ColumnRules.NameMatch> matches = new ArrayList<>(rules.listPathMatches(path));
    for (FieldPath prefix : FieldPaths.listPrefixes(path)) {
      ColumnRules.Rule rule = rules.getRule(prefix.toString());
      markUsed(prefix);
      if (rule.isSkipped()) {
        return new Mapping(null, null, Set.of(), matches);
      }
      if (rule.renamedPath() != null) {
        target = replacePrefix(path, prefix, rule.renamedPath());
      }
    }
    ColumnRules.Rule rule = rules.getRule(path.toString());
    markUsed(target);
    matches.addAll(rules.listColumnMatches(path.toString()));
    return new Mapping(target, rule.type(), rule.missingMarkers(), matches);
  }

  private void markUsed(FieldPath path) {
    unusedNames.removeIf(name -> ColumnNames.isSameName(name, path.toString()));
  }
}
