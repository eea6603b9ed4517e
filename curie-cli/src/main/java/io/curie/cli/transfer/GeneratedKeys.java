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
  /** Covers a prefix that continues this one by up to four digits, such as a year. */
  static final long MAX_CHECKED_ROW_NUMBER = 99_999;

  private static final int BATCH_KEY_COUNT = 500;

  /** Returns whether a shorter prefix can generate all keys of {@code prefix}. */
  static boolean endsWithDigit(String prefix) {
    return prefix.matches("(?s).*[0-9]");
  }

  /** Returns the keys up to {@code maxRowNumber} that may belong to another prefix. */
  Set<String> findForeignKeys(long maxRowNumber) throws IOException {
    // No row has the number 0, so a shorter prefix has reached this one's keys.
    if (endsWithDigit(prefix) && !findExistingKeys(LongStream.of(0)).isEmpty()) {
      return Set.of(prefix + 1);
    }
    if (endsWithDigit(prefix) && !findExistingKeys(LongStream.rangeClosed(1, 9)).isEmpty()) {
      // A gap in a repeated import is usually a rejected row, and this one changes no record.
      return Set.of();
    }
    // A longer prefix has no row 0, so its first rows follow an absent multiple of ten.
    long lastNumber = Math.min(maxRowNumber, MAX_CHECKED_ROW_NUMBER);
    Set<String> tenthKeys =
        findExistingKeys(LongStream.rangeClosed(1, lastNumber / 10 + 1).map(count -> 10 * count));
    return findExistingKeys(
        LongStream.rangeClosed(11, lastNumber)
            .filter(number -> !tenthKeys.contains(prefix + number / 10 + "0"))
            .filter(number -> !tenthKeys.contains(prefix + (number / 10 + 1) + "0")));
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
