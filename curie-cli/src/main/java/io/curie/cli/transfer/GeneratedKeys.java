package io.curie.cli.transfer;

import com.google.common.base.CharMatcher;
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

  private static final int MAX_SUFFIX_LENGTH = 9;
  private static final int BATCH_KEY_COUNT = 500;

  /** Returns the existing keys up to {@code maxRowNumber} that may be from another prefix. */
  Set<String> findForeignKeys(long maxRowNumber) throws IOException {
    Set<String> firstKeys = findExistingKeys(prefix, LongStream.rangeClosed(1, 9));
    int digitCount =
        prefix.length() - CharMatcher.inRange('0', '9').trimTrailingFrom(prefix).length();
    if (!firstKeys.isEmpty() && digitCount == 0) {
      // In the usual repeated import, a gap is a rejected row or a deleted record.
      return Set.of();
    }
    if (!firstKeys.isEmpty() && hasShorterPrefix(digitCount)) {
      return firstKeys;
    }
    // A longer prefix has no row 0, so its first rows follow an absent multiple of ten.
    long lastNumber = Math.min(maxRowNumber, MAX_CHECKED_ROW_NUMBER);
    Set<String> tenthKeys =
        findExistingKeys(
            prefix, LongStream.rangeClosed(1, lastNumber / 10 + 1).map(count -> 10 * count));
    return findExistingKeys(
        prefix,
        LongStream.rangeClosed(11, lastNumber)
            .filter(number -> !tenthKeys.contains(prefix + number / 10 + "0"))
            .filter(number -> !tenthKeys.contains(prefix + (number / 10 + 1) + "0")));
  }

  /** Returns whether a shorter prefix has first rows, and rows just before this one's keys. */
  private boolean hasShorterPrefix(int digitCount) throws IOException {
    for (int length = 1; length <= Math.min(digitCount, MAX_SUFFIX_LENGTH); length++) {
      String shorter = prefix.substring(0, prefix.length() - length);
      long rowNumber = 10 * Long.parseLong(prefix.substring(shorter.length()));
      if (prefix.charAt(shorter.length()) != '0'
          && !findExistingKeys(shorter, LongStream.rangeClosed(1, 9)).isEmpty()
          && !findExistingKeys(shorter, LongStream.rangeClosed(rowNumber - 9, rowNumber))
              .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private Set<String> findExistingKeys(String keyPrefix, LongStream rowNumbers) throws IOException {
    List<String> keys = rowNumbers.mapToObj(number -> keyPrefix + number).toList();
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
