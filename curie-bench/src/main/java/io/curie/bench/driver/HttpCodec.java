package io.curie.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Joiner;
import io.curie.protocol.Condition;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBodyWriter;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import io.curie.server.json.JsonValues;
import io.curie.support.HttpClient;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The client's side of the HTTP API, for the measured operations. */
final class HttpCodec {
  private HttpCodec() {}

  static FullHttpRequest encodeRequest(Request request) {
    return switch (request) {
      case Request.Get get ->
          createMessage(
              HttpMethod.GET, getRecordPath(get) + formatFieldsParameter(get.fields()), null);
      case Request.UpdateRecord update ->
          createMessage(HttpMethod.PATCH, getRecordPath(update), encodeUpdate(update.update()));
      case Request.DeleteRecord delete -> {
        String parameter =
            delete.context() == null ? "" : "?context=" + JsonValues.formatOpaque(delete.context());
        yield createMessage(HttpMethod.DELETE, getRecordPath(delete) + parameter, null);
      }
      case Request.MultiGet get -> {
        Map<String, Object> body = createProjection(get.fields());
        body.put("keys", get.keys());
        yield createMessage(HttpMethod.POST, getTablePath(get) + "/multi-get", body);
      }
      case Request.Query query ->
          createMessage(
              HttpMethod.POST,
              getTablePath(query) + "/indexes/" + query.index() + "/query",
              encodeQuery(query));
      case Request.Scan scan -> {
        String cursor =
            scan.cursor() == null ? "" : "&cursor=" + JsonValues.formatOpaque(scan.cursor());
        String query =
            "?limit=%d&segment=%d&segment_count=%d%s"
                .formatted(scan.limit(), scan.segment().index(), scan.segment().count(), cursor);
        yield createMessage(HttpMethod.GET, getTablePath(scan) + "/records" + query, null);
      }
      case Request.ReadChanges read -> createMessage(HttpMethod.GET, formatChangesUri(read), null);
      case Request.Count count -> {
        Map<String, Object> body = new HashMap<>(Map.of("where", encodeWhere(count.where())));
        if (count.groupBy() != null) {
          body.put("group_by", count.groupBy().toString());
        }
        yield createMessage(
            HttpMethod.POST, getTablePath(count) + "/indexes/" + count.index() + "/count", body);
      }
      default ->
          throw new IllegalArgumentException(
              request.getClass().getSimpleName() + " is not measured");
    };
  }

  static Response decodeResponse(Request request, HttpClient.Reply reply) {
    Value body = JsonValues.parse(ByteBuffer.wrap(reply.body()));
    if (body.asMap().get("error") instanceof Value.ObjectValue error) {
      return new Response.Failure(
          ErrorCode.fromWireName(getMember(error, "code").asString()),
          getMember(error, "message").asString());
    }
    return switch (request) {
      case Request.Get _ -> new Response.Found(decodeRecord(body));
      case Request.MultiGet _ -> {
        List<@Nullable RecordData> records = new ArrayList<>();
        getMember(body, "records")
            .asList()
            .forEach(record -> records.add(record.isScalar() ? null : decodeRecord(record)));
        yield new Response.Records(records);
      }
      case Request.Query query ->
          new Response.QueryPage(
              decodeList(body, "keys", Value::asString),
              query.fields() == null ? null : decodeList(body, "records", HttpCodec::decodeRecord),
              decodeCursor(body),
              getMember(body, "indexing").asBoolean(),
              Map.of());
      case Request.ReadChanges _ ->
          new Response.ChangePage(
              decodeList(body, "changes", HttpCodec::decodeChange), decodeOpaque(body, "cursor"));
      case Request.Scan _ ->
          new Response.RecordPage(
              decodeList(body, "records", HttpCodec::decodeRecord), decodeCursor(body));
      case Request.Count count ->
          new Response.Counts(
              getMember(body, "count").asLong(),
              count.groupBy() == null
                  ? List.of()
                  : decodeList(body, "groups", HttpCodec::decodeGroup),
              getMember(body, "indexing").asBoolean(),
              Map.of());
      default -> new Response.Written(decodeOpaque(body, "version"));
    };
  }

  private static FullHttpRequest createMessage(
      HttpMethod method, String uri, @Nullable Map<String, Object> body) {
    var content = new ByteArrayOutputStream();
    if (body != null) {
      try (JsonGenerator json = JsonValues.createGenerator(content)) {
        JsonValues.write(Value.from(body), json);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, method, uri, Unpooled.wrappedBuffer(content.toByteArray()));
    HttpUtil.setContentLength(message, content.size());
    return message;
  }

  private static String formatChangesUri(Request.ReadChanges read) {
    FeedOptions options = read.options();
    var uri = new QueryStringEncoder(getTablePath(read) + "/changes");
    uri.addParam("limit", String.valueOf(read.limit()));
    uri.addParam("wait_s", String.valueOf(read.waitMillis() / 1e3));
    uri.addParam("segment", String.valueOf(options.segment().index()));
    uri.addParam("segment_count", String.valueOf(options.segment().count()));
    uri.addParam("omit_context", String.valueOf(options.omitsContext()));
    if (options.fields() != null) {
      uri.addParam("fields", Joiner.on(',').join(options.fields()));
    }
    if (read.cursor() != null) {
      uri.addParam("cursor", JsonValues.formatOpaque(read.cursor()));
    }
    return uri.toString();
  }

  private static Response.Change decodeChange(Value change) {
    Value record = getMember(change, "record");
    return new Response.Change(
        getMember(change, "key").asString(), record.isScalar() ? null : decodeRecord(record));
  }

  private static String getTablePath(Request.TableRequest request) {
    return "/v1/tables/" + request.table();
  }

  private static String getRecordPath(Request.RecordRequest request) {
    return getTablePath(request) + "/records/" + escape(request.key());
  }

  private static String formatFieldsParameter(@Nullable List<FieldPath> fields) {
    return fields == null
        ? ""
        : fields.stream()
            .map(field -> escape(field.toString()))
            .collect(Collectors.joining(",", "?fields=", ""));
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static Map<String, Object> createProjection(@Nullable List<FieldPath> fields) {
    Map<String, Object> body = new HashMap<>();
    if (fields != null) {
      body.put("fields", fields.stream().map(FieldPath::toString).toList());
    }
    return body;
  }

  private static Map<String, Object> encodeUpdate(Update update) {
    Map<String, Map<String, Object>> sections = new HashMap<>();
    Function<String, Map<String, Object>> getSection =
        name -> sections.computeIfAbsent(name, _ -> new HashMap<>());
    List<String> unsetFields = new ArrayList<>();
    for (FieldEdit edit : update.edits()) {
      String field = edit.path().toString();
      switch (edit) {
        case FieldEdit.Put _,
            FieldEdit.FormInput _,
            FieldEdit.Discard _,
            FieldEdit.DisplayType _,
            FieldEdit.IdempotentIncrement _ ->
            throw new IllegalArgumentException(
                "no workload uses " + edit.getClass().getSimpleName());
        case FieldEdit.SetValue set -> getSection.apply("set").put(field, set.value());
        case FieldEdit.Unset _ -> unsetFields.add(field);
        case FieldEdit.Increment increment ->
            getSection.apply("increment").put(field, increment.amount());
        case FieldEdit.EditElements elements -> {
          if (!elements.added().isEmpty()) {
            getSection.apply("add").put(field, elements.added());
          }
          if (!elements.removed().isEmpty()) {
            getSection.apply("remove").put(field, elements.removed());
          }
        }
      }
    }
    Map<String, Object> body = new HashMap<>(sections);
    if (!unsetFields.isEmpty()) {
      body.put("unset", unsetFields);
    }
    if (update.context() != null) {
      body.put("context", JsonValues.formatOpaque(update.context()));
    }
    return body;
  }

  private static Map<String, Object> encodeQuery(Request.Query query) {
    Map<String, Object> body = createProjection(query.fields());
    body.put("where", encodeWhere(query.where()));
    body.put("limit", query.limit());
    if (query.cursor() != null) {
      body.put("cursor", JsonValues.formatOpaque(query.cursor()));
    }
    if (query.order() != Order.ANY) {
      body.put("order", query.order() == Order.ASCENDING ? "asc" : "desc");
    }
    return body;
  }

  private static Map<String, Object> encodeWhere(Where where) {
    Map<String, Object> conditions = new HashMap<>();
    where
        .conditions()
        .forEach(
            (field, condition) -> conditions.put(field.toString(), encodeCondition(condition)));
    return conditions;
  }

  private static Object encodeCondition(Condition condition) {
    return switch (condition) {
      case Condition.Equal equal -> equal.value();
      case Condition.In in -> Map.of("in", in.values());
      case Condition.NotEqual other -> Map.of("ne", other.value());
      case Condition.Prefix prefix -> Map.of("prefix", prefix.text());
      case Condition.Exists exists -> Map.of("exists", exists.isExpected());
      case Condition.Similar similar ->
          Map.of("similar", similar.text(), "max_edits", similar.maxEditCount());
      case Condition.InGroup _ -> throw new IllegalArgumentException("no workload lists a group");
      case Condition.Range range -> {
        Map<String, Value> bounds = new HashMap<>();
        if (range.lower() != null) {
          bounds.put(range.lower().inclusive() ? "gte" : "gt", range.lower().value());
        }
        if (range.upper() != null) {
          bounds.put(range.upper().inclusive() ? "lte" : "lt", range.upper().value());
        }
        yield bounds;
      }
    };
  }

  private static RecordData decodeRecord(Value record) {
    var body = new RecordBodyWriter(4096);
    getMember(record, "fields")
        .asMap()
        .forEach(
            (name, value) -> {
              body.writeName(name);
              body.writeValue(value);
            });
    body.endFields();
    for (Map.Entry<String, Value> conflict : getMember(record, "conflicts").asMap().entrySet()) {
      body.beginConflict(FieldPath.parse(conflict.getKey()));
      for (Value candidate : conflict.getValue().asList()) {
        Instant time = Instant.parse(getMember(candidate, "time").asString());
        body.beginCandidate(getMember(candidate, "site").asString(), time.toEpochMilli());
        body.writeValue(getMember(candidate, "value"));
      }
      body.endConflict();
    }
    return new RecordData(
        getMember(record, "key").asString(),
        body.finish(getMember(record, "deleted_concurrently").asBoolean()),
        decodeOpaque(record, "context"),
        decodeOpaque(record, "version"));
  }

  private static Response.Group decodeGroup(Value group) {
    return new Response.Group(getMember(group, "value"), getMember(group, "count").asLong());
  }

  private static <T> List<T> decodeList(Value object, String name, Function<Value, T> decoder) {
    return getMember(object, name).asList().stream().map(decoder).toList();
  }

  private static byte @Nullable [] decodeCursor(Value page) {
    return getMember(page, "cursor") instanceof Value.NullValue
        ? null
        : decodeOpaque(page, "cursor");
  }

  private static byte[] decodeOpaque(Value object, String name) {
    return Base64.getUrlDecoder().decode(getMember(object, name).asString());
  }

  private static Value getMember(Value object, String name) {
    return Objects.requireNonNull(object.asMap().get(name), () -> "the response lacks " + name);
  }
}
