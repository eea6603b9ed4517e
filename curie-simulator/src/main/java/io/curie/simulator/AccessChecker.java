package io.curie.simulator;

import io.curie.crdt.Restriction;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordBody;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.shard.gateway.LocalCaller;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads with a token that is limited to open records and has a hidden field. It must get no other
 * record or field, and all that the {@link History} proves to be within those limits.
 */
final class AccessChecker {
  /**
   * Permits every update of a record that is not erased, but leaves a restriction in the logs and
   * an access entry in the record.
   */
  static final Restriction WRITER =
      new Restriction(
          List.of(
              new Restriction.Limit(
                  Schema.REGION_EDIT.path(), List.of(Schema.REGION_EDIT.value()))),
          List.of(FieldPath.of("unwritten")));

  static final Value OPEN = Value.of("open");
  static final Restriction READER =
      new Restriction(
          List.of(new Restriction.Limit(Schema.STATUS, List.of(OPEN))), List.of(Schema.ADDRESS));

  private final History history;
  private final List<String> keys;

  AccessChecker(History history, List<String> keys) {
    this.history = history;
    this.keys = keys;
  }

  void startRead(SiteClient client, String key, RandomSource random) {
    Request request =
        random.chooseElement(
            List.of(
                new Request.Get(Schema.TABLE, key, null),
                new Request.MultiGet(Schema.TABLE, List.of(key, keys.getFirst()), Schema.FIELDS),
                new Request.Scan(Schema.TABLE, keys.size(), null, null)));
    History.Read read = history.startRead(client.getSite(), null);
    client.submit(
        request,
        LocalCaller.NODE.withRestriction(READER),
        response -> {
          switch (response) {
            case Response.Found found -> checkRecords(read, List.of(key), List.of(found.record()));
            case Response.Records result ->
                checkRecords(
                    read,
                    List.of(key, keys.getFirst()),
                    result.records().stream().flatMap(Stream::ofNullable).toList());
            case Response.RecordPage page ->
                checkRecords(read, page.cursor() == null ? keys : List.of(), page.records());
            case Response.Failure failure when failure.code() == ErrorCode.NOT_FOUND ->
                checkRecords(read, List.of(key), List.of());
            default -> {}
          }
        });
  }

  private void checkRecords(
      History.Read read, List<String> requestedKeys, List<RecordData> records) {
    Set<String> returnedKeys = new HashSet<>();
    for (RecordData record : records) {
      returnedKeys.add(record.key());
      checkDisclosure(read, record);
    }
    for (String key : requestedKeys) {
      History.SettledRead settled = history.findSettledRead(read.site(), key);
      if (settled != null
          && settled.endNanos() <= read.startNanos()
          && isOpen(settled.body()) != returnedKeys.contains(key)) {
        throw new Violation(
            "access",
            "site=%d returned keys=%s, but key=%s has body=%s"
                .formatted(read.site(), returnedKeys, key, settled.body()));
      }
    }
  }

  static void checkDisclosure(History.Read read, RecordData record) {
    RecordBody body = record.decodeBody();
    if (!isOpen(body)
        || body.fields().get(Schema.ADDRESS) != null
        || body.conflicts().keySet().stream().anyMatch(READER::hidesField)) {
      throw new Violation(
          "access", "site=%d disclosed key=%s body=%s".formatted(read.site(), record.key(), body));
    }
  }

  /** Returns whether {@link #READER} may see {@code body}. */
  static boolean isOpen(@Nullable RecordBody body) {
    return body != null
        && (OPEN.equals(body.fields().get(Schema.STATUS))
            || body.conflicts().getOrDefault(Schema.STATUS, List.of()).stream()
                .anyMatch(candidate -> candidate.value().equals(OPEN)));
  }
}
