package io.curie.cli.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.curie.cli.api.Json;
import io.curie.crdt.TextFunctions;
import io.curie.protocol.FieldPath;
import io.curie.protocol.TextFunction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an index should hold, computed from scanned records by the API's matching rules. It shares
 * no code with the server's term encoding, other than the text functions. Records may be added
 * concurrently.
 */
final class ExpectedIndex {
  /** A field with more distinct values than this is queried with several values at a time. */
  private static final int TARGET_PROBE_COUNT = 64;

  private static final int MAX_VALUES_PER_PROBE = 1000;

  /** A filter, and lists whose union is the set of keys that it must match. */
  record Probe(ObjectNode where, List<List<String>> keyLists) {
    Set<String> collectKeys() {
      Set<String> keys = new HashSet<>();
      keyLists.forEach(keys::addAll);
      return keys;
    }
  }

  /** The keys that match one sequence of values for a prefix of the index's fields. */
  private static final class Prefix {
    final List<String> keys = new ArrayList<>(1);
    @Nullable Map<JsonNode, Prefix> extensions;

    /** A stored value that selects this prefix, because a query applies the field's function. */
    final JsonNode operand;

    Prefix(JsonNode operand) {
      this.operand = operand;
    }
  }

  private final List<FieldPath> fields;
  private final Prefix root = new Prefix(NullNode.instance);

  ExpectedIndex(List<String> dottedNames) {
    fields = FieldPath.parseAll(dottedNames);
  }

  void addRecord(String key, JsonNode recordFields) {
    List<Set<JsonNode>> values =
        fields.stream().map(path -> extractValues(recordFields, path)).toList();
    if (!values.getFirst().isEmpty()) {
      synchronized (root) {
        addKey(root, key, values);
      }
    }
  }

  /** Returns filters that together ask for the whole index and for every prefix of every term. */
  List<Probe> listProbes() {
    List<Probe> probes = new ArrayList<>();
    probes.add(new Probe(Json.createObject(), List.of(root.keys)));
    addProbes(root, Json.createObject(), probes);
    return probes;
  }

  private void addKey(Prefix prefix, String key, List<Set<JsonNode>> remainingValues) {
    prefix.keys.add(key);
    if (remainingValues.isEmpty()) {
      return;
    }
    if (prefix.extensions == null) {
      prefix.extensions = new HashMap<>(2);
    }
    TextFunction function = TextFunction.find(fields.get(fields.size() - remainingValues.size()));
    Set<JsonNode> terms = new HashSet<>();
    for (JsonNode value : remainingValues.getFirst()) {
      JsonNode term =
          function != null && value.isTextual()
              ? new TextNode(TextFunctions.applyFunction(function, value.asText()))
              : value;
      if (terms.add(term)) {
        Prefix extension = prefix.extensions.computeIfAbsent(term, _ -> new Prefix(value));
        addKey(extension, key, remainingValues.subList(1, remainingValues.size()));
      }
    }
  }

  private void addProbes(Prefix prefix, ObjectNode where, List<Probe> probes) {
    if (prefix.extensions == null) {
      return;
    }
    String field = fields.get(where.size()).toString();
    var extensions = List.copyOf(prefix.extensions.entrySet());
    int batchSize = Math.clamp(extensions.size() / TARGET_PROBE_COUNT, 1, MAX_VALUES_PER_PROBE);
    for (int start = 0; start < extensions.size(); start += batchSize) {
      var probe = new Probe(where.deepCopy(), new ArrayList<>());
      ArrayNode values = probe.where().putObject(field).putArray("in");
      for (var entry : extensions.subList(start, Math.min(start + batchSize, extensions.size()))) {
        values.add(entry.getValue().operand);
        probe.keyLists().add(entry.getValue().keys);
        addProbes(entry.getValue(), where.deepCopy().set(field, entry.getValue().operand), probes);
      }
      probes.add(probe);
    }
  }

  /**
   * Returns the scalar at {@code path}, or the scalar elements of the array or set there. The path
   * continues in each object of an array.
   */
  private static Set<JsonNode> extractValues(JsonNode recordFields, FieldPath path) {
    List<JsonNode> nodes = List.of(recordFields);
    for (String segment : TextFunction.getArgument(path).segments()) {
      nodes =
          nodes.stream()
              .map(node -> node.path(segment))
              .flatMap(member -> member.isArray() ? member.valueStream() : Stream.of(member))
              .toList();
    }
    Set<JsonNode> values = new HashSet<>();
    for (JsonNode value : nodes) {
      BigDecimal number = Json.getNumber(value);
      if (number != null) {
        // Numbers match by value, so 1 and 1.0 must become the same node.
        values.add(new DecimalNode(number.stripTrailingZeros()));
      } else if (value.isValueNode()) {
        values.add(value);
      }
    }
    return values;
  }
}
