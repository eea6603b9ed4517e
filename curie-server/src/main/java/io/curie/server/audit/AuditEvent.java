package io.curie.server.audit;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.curie.protocol.ErrorCode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request. It holds no field value, not even those of a query's filter.
 *
 * @param credential the name of the caller's credential
 * @param user the end user, if the token is a JWT
 * @param client the caller's IP address
 * @param target the index, or the administrative operation, that the request names
 * @param result {@code ok}, {@code partial} for a bulk with failures, {@code started}, or an error
 *     code
 * @param keys the keys that the request named or the response disclosed
 * @param omittedKeyCount the number of further keys beyond the {@link KeyQuota}
 * @param isTransfer whether the keys are those of a backup, salvage or restore, which have files of
 *     their own
 */
public record AuditEvent(
    long timeMillis,
    String credential,
    @Nullable String user,
    String client,
    String operation,
    @Nullable String table,
    @Nullable String target,
    String result,
    List<String> keys,
    int omittedKeyCount,
    boolean isTransfer) {
  // A generator copies these names instead of encoding them.
  private static final SerializedString TIME = new SerializedString("time");
  private static final SerializedString CREDENTIAL = new SerializedString("credential");
  private static final SerializedString USER = new SerializedString("user");
  private static final SerializedString CLIENT = new SerializedString("client");
  private static final SerializedString OPERATION = new SerializedString("operation");
  private static final SerializedString TABLE = new SerializedString("table");
  private static final SerializedString TARGET = new SerializedString("target");
  private static final SerializedString RESULT = new SerializedString("result");
  private static final SerializedString KEYS = new SerializedString("keys");

  /** Returns this event with only {@code keptKeys} of its keys. */
  AuditEvent retainKeys(List<String> keptKeys) {
    return new AuditEvent(
        timeMillis,
        credential,
        user,
        client,
        operation,
        table,
        target,
        result,
        keptKeys,
        omittedKeyCount + keys.size() - keptKeys.size(),
        isTransfer);
  }

  boolean isForbidden() {
    return result.equals(ErrorCode.FORBIDDEN.getWireName());
  }

  /** Writes one line. The caller formats the time, which consecutive events mostly share. */
  void writeTo(JsonGenerator json, char[] time) throws IOException {
    json.writeStartObject();
    json.writeFieldName(TIME);
    json.writeString(time, 0, time.length);
    writeMember(json, CREDENTIAL, credential);
    if (user != null) {
      writeMember(json, USER, user);
    }
    writeMember(json, CLIENT, client);
    writeMember(json, OPERATION, operation);
    if (table != null) {
      writeMember(json, TABLE, table);
    }
    if (target != null) {
      writeMember(json, TARGET, target);
    }
    writeMember(json, RESULT, result);
    json.writeFieldName(KEYS);
    json.writeStartArray();
    for (String key : keys) {
      json.writeString(key);
    }
    json.writeEndArray();
    if (omittedKeyCount > 0) {
      json.writeNumberField("omitted_key_count", omittedKeyCount);
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static void writeMember(JsonGenerator json, SerializedString name, String value)
      throws IOException {
    json.writeFieldName(name);
    json.writeString(value);
  }
}
