package io.curie.server.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.curie.protocol.ByteReader;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldType;
import io.curie.protocol.HistoryPage;
import io.curie.protocol.QuerySchedule;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Response;
import io.curie.protocol.RevertPage;
import io.curie.protocol.Topology;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes responses as the HTTP API's JSON. */
public final class JsonResponses {
  private static final Value.ObjectValue NO_FIELDS = new Value.ObjectValue(Map.of());

  private static final int OK = 200;
  private static final int MULTI_STATUS = 207;

  private interface ItemWriter<T extends @Nullable Object> {
    void write(T item) throws IOException;
  }

  private final JsonGenerator json;

  private JsonResponses(JsonGenerator json) {
    this.json = json;
  }

  public static int getHttpStatus(Response response) {
    return switch (response) {
      case Response.Failure failure -> failure.code().getHttpStatus();
      case Response.BulkResults bulk when bulk.countFailures() > 0 -> MULTI_STATUS;
      case RevertPage page when page.results().stream().anyMatch(each -> each.failure() != null) ->
          MULTI_STATUS;
      default -> OK;
    };
  }

  public static void write(Response response, JsonGenerator json) throws IOException {
    if (response instanceof Response.Admin admin) {
      JsonValues.write(admin.result(), json);
    } else {
      new JsonResponses(json).writeObject(response);
    }
  }

  private void writeObject(Response response) throws IOException {
    json.writeStartObject();
    writeMembers(response);
    json.writeEndObject();
  }

  private void writeMembers(Response response) throws IOException {
    switch (response) {
      case Response.Done _ -> {}
      case Response.Written written -> writeOpaque("version", written.version());
      case Response.Failure failure -> {
        json.writeObjectFieldStart("error");
        json.writeStringField("code", failure.code().getWireName());
        json.writeStringField("message", failure.message());
        json.writeEndObject();
      }
      case Response.BulkResults bulk -> {
        json.writeNumberField("failed", bulk.countFailures());
        writeObjects(
            "results",
            bulk.results(),
            result -> {
              json.writeNumberField("status", getHttpStatus(result));
              writeMembers(result);
            });
      }
      case Response.Found found -> writeRecordMembers(found.record());
      case Response.Records records -> writeArray("records", records.records(), this::writeRecord);
      case Response.ImportPreviews _ ->
          throw new IllegalArgumentException("only the binary protocol has previews of imports");
      case Response.RecordPage page -> {
        writeArray("records", page.records(), this::writeRecord);
        writeOpaque("cursor", page.cursor());
      }
      case Response.KeyPage page -> {
        writeArray("keys", page.keys(), json::writeString);
        writeOpaque("cursor", page.cursor());
      }
      case Response.ChangePage page -> {
        writeObjects(
            "changes",
            page.changes(),
            change -> {
              json.writeStringField("key", change.key());
              json.writeFieldName("record");
              writeRecord(change.record());
            });
        writeOpaque("cursor", page.cursor());
      }
      case HistoryPage page -> writeHistoryMembers(page);
      case RevertPage page -> writeRevertMembers(page);
      case Response.QueryPage page -> writeQueryMembers(page);
      case Response.Counts counts -> writeCountMembers(counts);
      case Response.SnapshotInfo info -> {
        writeOpaque("snapshot", info.snapshot());
        json.writeNumberField("lease_s", info.leaseSeconds());
        writeAsOf(info.asOfMillis());
      }
      case Response.TableInfo table -> {
        json.writeStringField("name", table.name());
        json.writeBooleanField("require_context", table.requireContext());
        writeFieldTypes(table.fieldTypes());
        if (table.historyDays() > 0) {
          json.writeNumberField("history_days", table.historyDays());
        }
      }
      case Response.Tables tables -> writeArray("tables", tables.tables(), this::writeObject);
      case Response.IndexInfo index -> {
        writeArray("fields", index.fields(), path -> json.writeString(path.toString()));
        json.writeStringField("state", index.ready() ? "ready" : "building");
      }
      case Response.Indexes indexes ->
          writeObjects(
              "indexes",
              indexes.indexes(),
              index -> {
                json.writeStringField("name", index.name());
                writeMembers(index);
              });
      case Response.Admin _, Response.Binary _, Topology _, QuerySchedule _ ->
          throw new IllegalArgumentException(
              response.getClass().getSimpleName() + " has no JSON members");
    }
  }

  private void writeFieldTypes(Map<FieldPath, FieldType> types) throws IOException {
    if (!types.isEmpty()) {
      json.writeObjectFieldStart("field_types");
      for (Map.Entry<FieldPath, FieldType> type : types.entrySet()) {
        json.writeStringField(type.getKey().toString(), type.getValue().getWireName());
      }
      json.writeEndObject();
    }
  }

  private void writeHistoryMembers(HistoryPage page) throws IOException {
    writeArray("entries", page.entries(), entry -> JsonHistory.writeEntry(entry, json));
    writeOpaque("cursor", page.cursor());
    json.writeBooleanField("complete", page.isComplete());
    writeArray("pending_sites", page.pendingSites(), json::writeString);
    writeAsOf(page.asOfMillis());
  }

  private void writeRevertMembers(RevertPage page) throws IOException {
    writeObjects(
        "results",
        page.results(),
        result -> {
          JsonHistory.writeResultMembers(result, json);
          if (result.failure() != null) {
            writeMembers(result.failure());
          }
        });
    writeOpaque("cursor", page.cursor());
    if (page.version() != null) {
      writeOpaque("version", page.version());
    }
  }

  private void writeQueryMembers(Response.QueryPage page) throws IOException {
    writeArray("keys", page.keys(), json::writeString);
    if (page.records() != null) {
      writeArray("records", page.records(), this::writeRecord);
    }
    writeOpaque("cursor", page.cursor());
    writeFreshness(page.indexing(), page.asOfMillis());
  }

  private void writeCountMembers(Response.Counts counts) throws IOException {
    json.writeNumberField("count", counts.count());
    writeAggregate(counts.aggregate());
    if (counts.suppressed()) {
      json.writeBooleanField("suppressed", true);
    }
    writeObjects(
        "groups",
        counts.groups(),
        group -> {
          json.writeFieldName("value");
          JsonValues.write(group.value(), json);
          json.writeNumberField("count", group.count());
          writeAggregate(group.aggregate());
        });
    writeFreshness(counts.indexing(), counts.asOfMillis());
  }

  private void writeAggregate(Response.@Nullable Aggregate aggregate) throws IOException {
    if (aggregate != null) {
      json.writeFieldName("aggregate");
      JsonValues.write(
          Value.from(
              Map.of(
                  "count",
                  aggregate.count(),
                  "sum",
                  aggregate.sum(),
                  "min",
                  aggregate.min(),
                  "max",
                  aggregate.max(),
                  "avg",
                  aggregate.avg())),
          json);
    }
  }

  private void writeFreshness(boolean isIndexing, Map<String, Long> asOfMillis) throws IOException {
    json.writeBooleanField("indexing", isIndexing);
    writeAsOf(asOfMillis);
  }

  private void writeAsOf(Map<String, Long> asOfMillis) throws IOException {
    json.writeObjectFieldStart("as_of");
    for (Map.Entry<String, Long> site : asOfMillis.entrySet()) {
      json.writeStringField(site.getKey(), JsonValues.formatTime(site.getValue()));
    }
    json.writeEndObject();
  }

  private void writeRecord(@Nullable RecordData record) throws IOException {
    if (record == null) {
      json.writeNull();
      return;
    }
    json.writeStartObject();
    writeRecordMembers(record);
    json.writeEndObject();
  }

  private void writeRecordMembers(RecordData record) throws IOException {
    var body = new ByteReader(record.body());
    json.writeStringField("key", record.key());
    json.writeFieldName("fields");
    JsonValues.writeEncoded(body, json);
    RecordBody rest = RecordBody.decodeRest(NO_FIELDS, body);
    json.writeObjectFieldStart("conflicts");
    RecordContent content =
        rest.conflicts().isEmpty() ? RecordContent.EMPTY : record.decodeContent();
    for (Map.Entry<FieldPath, List<RecordBody.Candidate>> conflict : rest.conflicts().entrySet()) {
      Iterator<TypedValue> typedValues =
          requireNonNull(content.fields().get(conflict.getKey())).iterator();
      writeObjects(
          conflict.getKey().toString(),
          conflict.getValue(),
          candidate -> {
            json.writeFieldName("value");
            JsonValues.write(candidate.value(), json);
            json.writeStringField("site", candidate.site());
            json.writeStringField("time", JsonValues.formatTime(candidate.timeMillis()));
            json.writeStringField("id", candidate.id());
            TypedValue.Type type = typedValues.next().type();
            if (type != TypedValue.Type.PLAIN) {
              json.writeStringField("type", type.name().toLowerCase(Locale.ROOT));
            }
          });
    }
    json.writeEndObject();
    json.writeBooleanField("deleted_concurrently", rest.deletedConcurrently());
    if (rest.survivingEdit() != null) {
      json.writeObjectFieldStart("surviving_edit");
      json.writeStringField("site", rest.survivingEdit().site());
      json.writeStringField("time", JsonValues.formatTime(rest.survivingEdit().timeMillis()));
      json.writeEndObject();
    }
    writeOpaque("context", record.context());
    writeOpaque("version", record.version());
  }

  private void writeOpaque(String name, byte @Nullable [] bytes) throws IOException {
    json.writeStringField(name, bytes == null ? null : JsonValues.formatOpaque(bytes));
  }

  private <T extends @Nullable Object> void writeArray(
      String name, List<T> items, ItemWriter<T> itemWriter) throws IOException {
    json.writeArrayFieldStart(name);
    for (T item : items) {
      itemWriter.write(item);
    }
    json.writeEndArray();
  }

  private <T> void writeObjects(String name, List<T> items, ItemWriter<T> memberWriter)
      throws IOException {
    writeArray(
        name,
        items,
        item -> {
          json.writeStartObject();
          memberWriter.write(item);
          json.writeEndObject();
        });
  }
}
