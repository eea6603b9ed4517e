package io.curie.cli.transfer;

import com.google.common.collect.Lists;
import io.curie.client.CurieClient;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The keys of {@code --generate-keys} in a table. Two prefixes share keys if one continues the
 * other with digits: {@code week111} is row 11 of {@code week1}, and row 1 of {@code week11}.
 */
record GeneratedKeys(CurieClient client, String table, String prefix) {
  /** The highest number by which another prefix is assumed to continue this one. */
  private static final int MAX_CONTINUATION = 9999;

  private static final int BATCH_KEY_COUNT = 500;

  /**
   * Returns keys of the first {@code maxRowCount} rows that another prefix has generated, if any.
   */
  Set<String> findForeignKeys(long maxRowCount) throws IOException {
    // No row has the number 0, so a shorter prefix has reached this one's keys.
    if (!findExistingKeys(LongStream.of(0)).isEmpty()) {
      return findExistingKeys(LongStream.rangeClosed(1, 9));
    }
    // No longer prefix has these keys, so this one was imported, and checked, before.
    LongStream exclusiveNumbers =
        LongStream.rangeClosed(1, 9).flatMap(digit -> LongStream.of(digit, 10 * digit));
    if (!findExistingKeys(exclusiveNumbers).isEmpty()) {
      return Set.of();
    }
    return findExistingKeys(
        LongStream.rangeClosed(1, Math.min(MAX_CONTINUATION, maxRowCount / 10))
            .map(continuation -> 10 * continuation + 1));
  }

  private Set<String> findExistingKeys(LongStream rowNumbers) throws IOException {
    List<String> keys = rowNumbers.mapToObj(number -> prefix + number).toList();
    Set<String> existingKeys = new HashSet<>();
    for (List<String> batch : Lists.partition(keys, BATCH_KEY_COUNT)) {
      // Selecting an unused field keeps the response small.
      Response response =
          client.execute(new Request.MultiGet(table, batch, List.of(FieldPath.of("_"))));
      for (RecordData record : Responses.cast(response, Response.Records.class).records()) {
        if (record != null) {
          existingKeys.add(record.key());
        }
      }
    }
    return existingKeys;
  }
}
