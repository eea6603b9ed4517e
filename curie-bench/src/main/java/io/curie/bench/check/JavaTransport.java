package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.bench.driver.Endpoints;
import io.curie.client.CurieClient;
import io.curie.client.CurieClientBuilder;
import io.curie.protocol.FeedOptions;
import io.curie.protocol.FieldPath;
import io.curie.protocol.IdempotencyKey;
import io.curie.protocol.Order;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.protocol.Where;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends calls through one Java client per site, with its default timeouts and retries. */
final class JavaTransport implements Transport, AutoCloseable {
  private final List<CurieClient> clients = new ArrayList<>();
  private final String tablePrefix;

  JavaTransport(Endpoints endpoints, String tablePrefix) {
    this.tablePrefix = tablePrefix;
    for (List<String> urls : endpoints.urlsBySite()) {
      CurieClientBuilder builder = CurieClient.builder(urls).token(endpoints.token());
      if (endpoints.caCertificate() != null) {
        builder.trustedCertificates(endpoints.caCertificate());
      }
      clients.add(builder.build());
    }
  }

  @Override
  public Reply send(int site, Call call, @Nullable String idempotencyKey) {
    Request request = toRequest(call, IdempotencyKey.of(idempotencyKey));
    if (call.after() != null) {
      request = new Request.After(List.of(Base64.getDecoder().decode(call.after())), request);
    }
    return Reply.ofBody(toJson(clients.get(site).execute(request)));
  }

  @Override
  public void close() {
    clients.forEach(CurieClient::close);
  }

  private Request toRequest(Call call, @Nullable IdempotencyKey idempotencyKey) {
    String table = call.table().getName(tablePrefix);
    JsonNode body = call.body();
    int limit = body.path("limit").asInt();
    boolean omitsContext = body.path("omit_context").asBoolean();
    return switch (call.kind()) {
      case UPDATE -> new Request.UpdateRecord(table, call.target(), toUpdate(body), idempotencyKey);
      case DELETE ->
          new Request.DeleteRecord(
              table, call.target(), decodeToken(body, "context"), idempotencyKey);
      case ERASE -> new Request.EraseRecord(table, call.target(), idempotencyKey);
      case BULK, BATCH ->
          new Request.Bulk(
              table,
              body.path("operations")
                  .valueStream()
                  .<Request.RecordWrite>map(
                      update ->
                          new Request.UpdateRecord(
                              table, update.path("key").asText(), toUpdate(update), null))
                  .toList(),
              idempotencyKey,
              body.path("atomic").asBoolean());
      case GET -> new Request.Get(table, call.target(), null, omitsContext);
      case MULTI_GET ->
          new Request.MultiGet(table, Json.listTexts(body.path("keys")), null, omitsContext);
      case QUERY ->
          new Request.Query(
              table,
              call.target(),
              toWhere(body),
              switch (body.path("order").asText()) {
                case "asc" -> Order.ASCENDING;
                case "desc" -> Order.DESCENDING;
                default -> Order.ANY;
              },
              limit,
              decodeToken(body, "cursor"),
              body.has("fields") ? FieldPath.parseAll(Json.listTexts(body.path("fields"))) : null);
      case CHANGES ->
          new Request.ReadChanges(
              table,
              limit,
              decodeToken(body, "cursor"),
              body.path("wait_s").asLong() * 1000,
              new FeedOptions(
                  new ScanSegment(
                      body.path("segment").asInt(0), body.path("segment_count").asInt(1)),
                  null,
                  false,
                  body.path("any_site").asBoolean()));
      case COUNT -> new Request.Count(table, call.target(), toWhere(body), null);
      case SCAN ->
          new Request.Scan(
              table,
              limit,
              decodeToken(body, "cursor"),
              null,
              new ScanSegment(body.path("segment").asInt(), body.path("segment_count").asInt(1)));
      case CONFLICTS, HISTORY, REVERT, PUT_TABLE, PUT_INDEX ->
          throw new IllegalArgumentException("kind=" + call.kind() + " is sent only through HTTP");
    };
  }

  private static Where toWhere(JsonNode body) {
    if (body.path("where").isEmpty()) {
      return Where.ALL;
    }
    String field = body.path("where").fieldNames().next();
    return Where.equal(field, body.path("where").path(field).asText());
  }

  private static Update toUpdate(JsonNode body) {
    Update.Builder update = Update.builder().context(decodeToken(body, "context"));
    body.path("set")
        .forEachEntry(
            (field, value) -> update.set(field, Json.MAPPER.convertValue(value, Object.class)));
    body.path("form")
        .forEachEntry(
            (field, input) ->
                update.form(Map.of(field, Json.MAPPER.convertValue(input, Object.class))));
    body.path("discard")
        .forEachEntry((field, ids) -> update.discard(FieldPath.parse(field), Json.listTexts(ids)));
    body.path("unset").forEach(field -> update.unset(field.asText()));
    body.path("add")
        .forEachEntry((field, elements) -> update.add(field, Json.listTexts(elements).toArray()));
    body.path("remove")
        .forEachEntry(
            (field, elements) -> update.remove(field, Json.listTexts(elements).toArray()));
    body.path("increment")
        .forEachEntry((field, amount) -> update.increment(field, amount.asLong()));
    return update
        .keep(body.path("keep").asBoolean())
        .require(Requirement.valueOf(body.path("require").asText("none").toUpperCase(Locale.ROOT)))
        .build();
  }

  private static byte @Nullable [] decodeToken(JsonNode body, String member) {
    return body.has(member) ? Base64.getDecoder().decode(body.path(member).asText()) : null;
  }

  private static @Nullable String encodeToken(byte @Nullable [] token) {
    return token == null ? null : Base64.getEncoder().encodeToString(token);
  }

  private static JsonNode toJson(Response response) {
    ObjectNode json = Json.createObject();
    switch (response) {
      case Response.Failure failure ->
          json.putObject("error")
              .put("code", failure.code().getWireName())
              .put("message", failure.message());
      case Response.Written written -> json.put("version", encodeToken(written.version()));
      case Response.BulkResults bulk ->
          bulk.results().forEach(result -> json.withArray("results").add(toJson(result)));
      case Response.Found found -> {
        return toJson(found.record());
      }
      case Response.Records records ->
          records.records().forEach(record -> json.withArray("records").add(toJson(record)));
      case Response.QueryPage page -> {
        json.put("cursor", encodeToken(page.cursor())).put("indexing", page.indexing());
        page.keys().forEach(json.putArray("keys")::add);
        if (page.records() != null) {
          page.records().forEach(record -> json.withArray("records").add(toJson(record)));
        }
      }
      case Response.RecordPage page -> {
        ArrayNode records = json.put("cursor", encodeToken(page.cursor())).putArray("records");
        page.records().forEach(record -> records.add(toJson(record)));
      }
      case Response.Counts counts ->
          json.put("count", counts.count()).put("indexing", counts.indexing());
      case Response.ChangePage page -> {
        ArrayNode changes = json.put("cursor", encodeToken(page.cursor())).putArray("changes");
        page.changes()
            .forEach(
                change ->
                    changes
                        .addObject()
                        .put("key", change.key())
                        .set("record", toJson(change.record())));
      }
      default -> throw new IllegalStateException("unexpected response " + response.getClass());
    }
    return json;
  }

  private static JsonNode toJson(@Nullable RecordData record) {
    if (record == null) {
      return NullNode.instance;
    }
    RecordBody body = record.decodeBody();
    ObjectNode json = Json.createObject().put("key", record.key());
    json.set("fields", toJson(body.fields()));
    ObjectNode conflicts = json.putObject("conflicts");
    body.conflicts()
        .forEach(
            (path, candidates) ->
                candidates.forEach(
                    candidate ->
                        conflicts
                            .withArray(path.toString())
                            .addObject()
                            .put("id", candidate.id())
                            .set("value", toJson(candidate.value()))));
    return json.put("deleted_concurrently", body.deletedConcurrently())
        .put("context", encodeToken(record.context()))
        .put("version", encodeToken(record.version()));
  }

  private static JsonNode toJson(Value value) {
    return switch (value) {
      case Value.StringValue text -> Json.MAPPER.getNodeFactory().textNode(text.value());
      case Value.NumberValue number -> Json.parse(number.text());
      case Value.NullValue _, Value.BooleanValue _ -> Json.parse(value.toString());
      case Value.ArrayValue array ->
          Json.MAPPER
              .createArrayNode()
              .addAll(array.elements().stream().map(JavaTransport::toJson).toList());
      case Value.ObjectValue object -> {
        ObjectNode json = Json.createObject();
        object.members().forEach((name, member) -> json.set(name, toJson(member)));
        yield json;
      }
    };
  }
}
