package io.curie.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.curie.protocol.Attribution;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldChange;
import io.curie.protocol.FieldPath;
import io.curie.protocol.HistoryEntry;
import io.curie.protocol.ReadHistory;
import io.curie.protocol.RevertJob;
import io.curie.protocol.RevertResult;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.List;

/** The JSON forms of histories and reverts. */
public final class JsonHistory {
  private JsonHistory() {}

  public static ReadHistory parseRead(String table, Value body) {
    var object = new JsonObject("body", body, List.of("key", "limit", "cursor"));
    return new ReadHistory(
        table,
        JsonObject.toString("key", object.get("key")),
        JsonRequests.parseLimit(object.find("limit")),
        object.findOpaque("cursor"));
  }

  public static RevertJob parseRevert(
      String table, String job, Attribution attribution, Value body) {
    if (attribution.job() != null) {
      throw CurieException.invalidRequest("a revert cannot have Curie-Job");
    }
    var object = new JsonObject("body", body, List.of("dry_run", "limit", "cursor"));
    return new RevertJob(
        table,
        job,
        object.getFlag("dry_run"),
        attribution.user(),
        JsonRequests.parseLimit(object.find("limit")),
        object.findOpaque("cursor"));
  }

  public static void writeEntry(HistoryEntry entry, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("id", entry.id());
    json.writeStringField("time", JsonValues.formatTime(entry.timeMillis()));
    json.writeStringField("site", entry.site());
    json.writeStringField("token", entry.token());
    json.writeStringField("user", entry.user());
    json.writeStringField("job", entry.job());
    json.writeStringField("operation", entry.operation().getWireName());
    writeChanges(entry.changes(), json);
    if (entry.valuesOmitted()) {
      json.writeBooleanField("values_omitted", true);
    }
    json.writeEndObject();
  }

  /** Writes all members but the error. */
  static void writeResultMembers(RevertResult result, JsonGenerator json) throws IOException {
    json.writeStringField("key", result.key());
    writeChanges(result.changes(), json);
    json.writeBooleanField("deleted", result.isDeleted());
    json.writeArrayFieldStart("kept");
    for (FieldPath field : result.keptFields()) {
      json.writeString(field.toString());
    }
    json.writeEndArray();
  }

  private static void writeChanges(List<FieldChange> changes, JsonGenerator json)
      throws IOException {
    json.writeArrayFieldStart("changes");
    for (FieldChange change : changes) {
      json.writeStartObject();
      json.writeStringField("field", change.field().toString());
      writeValues("before", change.before(), json);
      writeValues("after", change.after(), json);
      writeList("added", change.added(), json);
      writeList("removed", change.removed(), json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeValues(String name, List<Value> values, JsonGenerator json)
      throws IOException {
    if (!values.isEmpty()) {
      json.writeFieldName(name);
      JsonValues.write(values.getFirst(), json);
      writeList(name + "_conflicts", values.subList(1, values.size()), json);
    }
  }

  private static void writeList(String name, List<Value> values, JsonGenerator json)
      throws IOException {
    if (!values.isEmpty()) {
      json.writeFieldName(name);
      JsonValues.write(new Value.ArrayValue(values), json);
    }
  }
}
