package io.curie.bench.trace;

import io.curie.bench.run.FaultInjector;
import io.curie.bench.workload.Text;
import io.curie.protocol.Condition;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.server.json.JsonValues;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses and validates the lines of one trace, in order. */
final class TraceParser {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final Duration DEFAULT_CONVERGENCE_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_TEXT_BYTES = 4 << 20;
  private static final String TEXT_MEMBER = "$text";

  private final String table;
  private final int siteCount;
  private final Map<String, List<FieldPath>> fieldsByIndex = new HashMap<>();
  private long lineNumber;
  private long generatedBytes;

  TraceParser(String table, int siteCount) {
    this.table = table;
    this.siteCount = siteCount;
  }

  /** Throws {@link IllegalArgumentException} or {@link CurieException} for an invalid line. */
  TraceLine parseLine(byte[] json, long lineNumber) {
    this.lineNumber = lineNumber;
    generatedBytes = 0;
    var members = new Members(parseJson(json));
    if (members.contains("op") == members.contains("control")) {
      throw new IllegalArgumentException("expected either op or control");
    }
    Long atNanos = members.takeOptional("at_ms", value -> toNanos(value, 1e6));
    var line =
        new TraceLine(
            atNanos, members.contains("op") ? parseOperation(members) : parseControl(members));
    members.checkExhausted();
    return line;
  }

  private static Value parseJson(byte[] json) {
    try {
      return JsonValues.parse(ByteBuffer.wrap(json));
    } catch (CurieException e) {
      throw new IllegalArgumentException(
          String.valueOf(e.getMessage()).replace("body ", "").replace("line 1, ", ""), e);
    }
  }

  private TraceLine.Operation parseOperation(Members members) {
    int site = members.take("site", this::toSite);
    int client = members.take("client", TraceParser::toIndex);
    String operation = members.take("op", Value::asString);
    Request request =
        switch (operation) {
          case "update" -> parseUpdate(members.take("key", Value::asString), members);
          case "delete" ->
              new Request.DeleteRecord(table, members.take("key", Value::asString), null, null);
          case "get" ->
              new Request.Get(
                  table, members.take("key", Value::asString), parseProjection(members));
          case "multi_get" ->
              new Request.MultiGet(
                  table, members.take("keys", TraceParser::toStrings), parseProjection(members));
          case "query", "count" -> parseIndexRequest(operation.equals("query"), members);
          default ->
              throw new IllegalArgumentException(
                  "op is "
                      + operation
                      + ", but must be update, delete, get, multi_get, query or count");
        };
    boolean readsFirst =
        request instanceof Request.Write
            && members.takeOrDefault("read_first", Value::asBoolean, false);
    int maxPageCount =
        request instanceof Request.Query
            ? members.takeOrDefault("pages", TraceParser::toIndex, 1)
            : 1;
    return new TraceLine.Operation(site, client, request, readsFirst, maxPageCount, generatedBytes);
  }

  private Request parseUpdate(String key, Members members) {
    Update.Builder update = Update.builder();
    parseEdits(
        members,
        "set",
        (field, value) -> update.set(field, expandTexts(value, key + "\0" + field)));
    parseEdits(members, "add", (field, elements) -> update.add(field, elements.asList()));
    parseEdits(members, "remove", (field, elements) -> update.remove(field, elements.asList()));
    parseEdits(members, "increment", (field, amount) -> update.increment(field, amount.asLong()));
    members
        .takeOrDefault("unset", TraceParser::toPaths, List.<FieldPath>of())
        .forEach(update::unset);
    return new Request.UpdateRecord(table, key, update.build(), null);
  }

  private static void parseEdits(
      Members members, String name, BiConsumer<FieldPath, Value> addEdit) {
    var _ =
        members.takeOptional(
            name,
            edits -> {
              edits
                  .asMap()
                  .forEach((field, operand) -> addEdit.accept(FieldPath.parse(field), operand));
              return edits;
            });
  }

  /** Replaces each object with the one member {@code $text} by text that {@code name} seeds. */
  private Value expandTexts(Value value, String name) {
    if (value instanceof Value.ArrayValue(List<Value> elements)) {
      return Value.from(
          IntStream.range(0, elements.size())
              .mapToObj(index -> expandTexts(elements.get(index), name + "." + index))
              .toList());
    }
    if (!(value instanceof Value.ObjectValue(Map<String, Value> members))) {
      return value;
    }
    if (members.size() == 1 && members.containsKey(TEXT_MEMBER)) {
      int length = new Members(value).take(TEXT_MEMBER, count -> toInteger(count, MAX_TEXT_BYTES));
      generatedBytes += length;
      return Value.of(
          Text.generate(
              length, new SplittableRandom(lineNumber << Integer.SIZE ^ name.hashCode())));
    }
    Map<String, Value> expanded = new HashMap<>(members);
    expanded.replaceAll((member, nested) -> expandTexts(nested, name + "." + member));
    return new Value.ObjectValue(expanded);
  }

  private Request parseIndexRequest(boolean isQuery, Members members) {
    String index = members.take("index", Value::asString);
    List<FieldPath> indexFields = fieldsByIndex.get(index);
    if (indexFields == null) {
      throw new IllegalArgumentException("index is " + index + ", which no earlier line defines");
    }
    Where where = members.takeOrDefault("where", TraceParser::toWhere, Where.ALL);
    var _ = where.resolve(indexFields);
    if (isQuery) {
      int limit = members.takeOrDefault("limit", TraceParser::toIndex, DEFAULT_PAGE_SIZE);
      Order order = members.takeOrDefault("order", name -> Order.parse(name.asString()), Order.ANY);
      return new Request.Query(table, index, where, order, limit, null, parseProjection(members));
    }
    FieldPath groupBy = members.takeOptional("group_by", name -> FieldPath.parse(name.asString()));
    if (groupBy != null && !indexFields.contains(groupBy)) {
      throw new IllegalArgumentException("group_by must be one of " + indexFields);
    }
    return new Request.Count(table, index, where, groupBy);
  }

  private static @Nullable List<FieldPath> parseProjection(Members members) {
    return members.takeOptional("fields", TraceParser::toPaths);
  }

  private TraceLine.Control parseControl(Members members) {
    String control = members.take("control", Value::asString);
    return switch (control) {
      case "define_index" -> {
        var request =
            new Request.PutIndex(
                table,
                members.take("name", Value::asString),
                members.take("fields", TraceParser::toPaths));
        fieldsByIndex.put(request.index(), request.fields());
        yield new TraceLine.DefineIndex(request.index(), request.fields());
      }
      case "phase" ->
          new TraceLine.BeginPhase(
              members.take("name", Value::asString),
              members.takeOrDefault("timed", Value::asBoolean, true));
      case "cut" ->
          new TraceLine.Cut(
              members.contains("links")
                  ? members.take("links", this::toLinks)
                  : members.take("groups", this::toLinksBetweenGroups));
      case "heal" -> new TraceLine.Heal();
      case "kill", "restart", "pause", "resume", "wipe" ->
          new TraceLine.InjectFault(
              FaultInjector.NodeFault.valueOf(control.toUpperCase(Locale.ROOT)),
              members.take("site", this::toSite),
              members.takeOptional("node", TraceParser::toIndex));
      case "await_convergence" ->
          new TraceLine.AwaitConvergence(
              members.takeOrDefault(
                  "timeout_s",
                  value -> Duration.ofNanos(toNanos(value, 1e9)),
                  DEFAULT_CONVERGENCE_TIMEOUT));
      default ->
          throw new IllegalArgumentException(
              "control is %s, but must be define_index, phase, cut, heal, kill, restart, pause, resume, wipe or await_convergence"
                  .formatted(control));
    };
  }

  private List<FaultInjector.Link> toLinks(Value pairs) {
    List<FaultInjector.Link> links = new ArrayList<>();
    for (List<Integer> pair : toSiteLists(pairs)) {
      if (pair.size() != 2 || pair.getFirst().equals(pair.getLast())) {
        throw new IllegalArgumentException("expected pairs of different sites, but found " + pair);
      }
      links.add(new FaultInjector.Link(pair.getFirst(), pair.getLast()));
    }
    return links;
  }

  /** A single group is separated from all other sites. */
  private List<FaultInjector.Link> toLinksBetweenGroups(Value value) {
    List<List<Integer>> groups = new ArrayList<>(toSiteLists(value));
    List<Integer> sites = groups.stream().flatMap(List::stream).toList();
    if (Set.copyOf(sites).size() < sites.size()) {
      throw new IllegalArgumentException("a site is listed twice");
    }
    if (groups.size() == 1) {
      groups.add(
          IntStream.range(0, siteCount).boxed().filter(site -> !sites.contains(site)).toList());
    }
    return FaultInjector.Link.listBetween(groups);
  }

  private List<List<Integer>> toSiteLists(Value lists) {
    return lists.asList().stream()
        .map(list -> list.asList().stream().map(this::toSite).toList())
        .toList();
  }

  private static Where toWhere(Value value) {
    Where where = Where.ALL;
    for (Map.Entry<String, Value> entry : value.asMap().entrySet()) {
      where = where.and(FieldPath.parse(entry.getKey()), toCondition(entry.getValue()));
    }
    return where;
  }

  private static Condition toCondition(Value value) {
    if (!(value instanceof Value.ObjectValue)) {
      return new Condition.Equal(value);
    }
    var members = new Members(value);
    Condition condition =
        members.contains("in")
            ? new Condition.In(members.take("in", Value::asList))
            : new Condition.Range(takeBound(members, "gt", "gte"), takeBound(members, "lt", "lte"));
    members.checkExhausted();
    return condition;
  }

  private static Condition.@Nullable Bound takeBound(
      Members members, String exclusiveName, String inclusiveName) {
    boolean isInclusive = members.contains(inclusiveName);
    return members.takeOptional(
        isInclusive ? inclusiveName : exclusiveName,
        bound -> new Condition.Bound(bound, isInclusive));
  }

  private static List<FieldPath> toPaths(Value names) {
    return FieldPath.parseAll(toStrings(names));
  }

  private static List<String> toStrings(Value strings) {
    return strings.asList().stream().map(Value::asString).toList();
  }

  private int toSite(Value value) {
    return toInteger(value, siteCount - 1);
  }

  private static int toIndex(Value value) {
    return toInteger(value, Integer.MAX_VALUE);
  }

  private static int toInteger(Value value, int maximum) {
    long number = value.asLong();
    if (number < 0 || number > maximum) {
      throw new IllegalArgumentException("%d is not between 0 and %d".formatted(number, maximum));
    }
    return (int) number;
  }

  private static long toNanos(Value value, double nanosPerUnit) {
    double nanos =
        value instanceof Value.NumberValue number
            ? number.toBigDecimal().doubleValue() * nanosPerUnit
            : -1;
    if (nanos < 0 || nanos > Long.MAX_VALUE / 2.0) {
      throw new IllegalArgumentException("expected a duration as a non-negative number");
    }
    return (long) nanos;
  }
}
