package io.curie.protocol;

import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The API's limits, and checks that throw {@link CurieException} when a request exceeds one. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_BODY_BYTES = 16 << 20;
  public static final int MAX_RECORD_BYTES = 4 << 20;

  /**
   * Limits a request's JSON tokens, or its binary values and list items, each of which becomes an
   * object on the heap.
   */
  public static final int MAX_TOKEN_COUNT = 2_000_000;

  /**
   * Limits the segments of a path plus the nested objects and arrays of the value written there.
   */
  public static final int MAX_NESTING_DEPTH = 32;

  /**
   * Limits bulk operations, multi-get keys, page sizes, and the values of an {@code in} and their
   * combinations.
   */
  public static final int MAX_ITEM_COUNT = 10_000;

  /** Fields and set elements in one update, which every replica evaluates in a single step. */
  public static final int MAX_UPDATE_ENTRY_COUNT = 200_000;

  /** Limits what one update becomes on each replica: its values as objects, and its entries. */
  public static final int MAX_EXPANDED_UPDATE_BYTES = 32 << 20;

  public static final int MAX_EXPANDED_BULK_BYTES = 256 << 20;

  /** Limits an atomic bulk, whose keys stay locked until all of its partitions have checked it. */
  public static final int MAX_BATCH_OPERATION_COUNT = 100;

  /** A replica evaluates its part of an atomic bulk in a single step. */
  public static final int MAX_EXPANDED_BATCH_BYTES = 2 << 20;

  /** Limits the existing records of that part. Logged batches are replayed with this value. */
  public static final int MAX_BATCH_RECORD_BYTES = MAX_RECORD_BYTES;

  /**
   * Limits the sum of a record's sizes before each further value of an imported row's conflicts.
   */
  public static final int MAX_IMPORT_PROCESSED_BYTES = 64 << 20;

  /**
   * Limits the {@code where} and {@code fields} of a read, which each shard that it asks receives.
   */
  public static final int MAX_EXPANDED_SELECTION_BYTES = 2 << 20;

  /** Limits the whole records that one shard loads for a multi-get, which it reads in one step. */
  public static final int MAX_MULTI_GET_STORED_BYTES = 64 << 20;

  /** Each write updates all indexes of its table in one step. */
  public static final int MAX_TABLE_INDEX_COUNT = 64;

  /**
   * Limits the pairs of values that one record has in a count's two fields, which one step adds.
   */
  public static final int MAX_RECORD_GROUP_BYTES = 16 << 20;

  public static final int MAX_GROUPING_COUNT = 2;
  public static final int MAX_GROUP_COUNT = 100_000;
  public static final int DEFAULT_PAGE_SIZE = 100;
  public static final int MAX_NAME_LENGTH = 64;
  public static final int MAX_INDEX_FIELD_COUNT = 8;
  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 256;
  public static final int MAX_USER_BYTES = 256;
  public static final int MAX_HISTORY_DAYS = 36_500;
  public static final int MAX_NUMBER_LENGTH = 1000;
  public static final int MAX_NUMBER_EXPONENT = 10_000;
  public static final int MAX_WAIT_MILLIS = 300_000;

  /** The table of the catalog. Its name is valid, but servers refuse it in client requests. */
  public static final String SYSTEM_TABLE = "_system";

  private Limits() {}

  public static void checkKey(String key) {
    checkText("key", key, MAX_KEY_BYTES);
  }

  static void checkIdempotencyKey(String idempotencyKey) {
    checkText("idempotency key", idempotencyKey, MAX_IDEMPOTENCY_KEY_BYTES);
  }

  public static void checkTableName(String table) {
    if (!table.equals(SYSTEM_TABLE)) {
      checkName("table", table);
    }
  }

  /** Checks that {@code name} matches {@code [A-Za-z0-9][A-Za-z0-9_.-]*} and is not too long. */
  public static void checkName(String parameter, String name) {
    boolean isValid = !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
    for (int index = 0; isValid && index < name.length(); index++) {
      char next = name.charAt(index);
      isValid =
          (next < 0x80 && Character.isLetterOrDigit(next))
              || (index > 0 && (next == '_' || next == '-' || next == '.'));
    }
    if (!isValid) {
      throw CurieException.invalidRequest(
          parameter
              + " must match [A-Za-z0-9][A-Za-z0-9_.-]* and have at most "
              + MAX_NAME_LENGTH
              + " characters");
    }
  }

  public static void checkItemCount(String parameter, long itemCount) {
    if (itemCount > MAX_ITEM_COUNT) {
      throw CurieException.tooLarge(
          parameter + " is " + itemCount + "; the maximum is " + MAX_ITEM_COUNT);
    }
  }

  public static void checkPageSize(long limit) {
    if (limit < 1) {
      throw CurieException.invalidRequest("limit is " + limit + "; the minimum is 1");
    }
    checkItemCount("limit", limit);
  }

  public static void checkHistoryDays(long dayCount) {
    if (dayCount < 0 || dayCount > MAX_HISTORY_DAYS) {
      throw CurieException.invalidRequest("history_days must be from 0 to " + MAX_HISTORY_DAYS);
    }
  }

  public static void checkNestingDepth(int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw CurieException.tooLarge("nesting depth exceeds " + MAX_NESTING_DEPTH);
    }
  }

  static void checkText(String parameter, String text, int maxBytes) {
    if (text.isEmpty()) {
      throw CurieException.invalidRequest(parameter + " is empty");
    }
    int byteCount = Utf8.getEncodedLength(parameter, text);
    if (byteCount > maxBytes) {
      throw CurieException.tooLarge(
          parameter + " has " + byteCount + " bytes; the maximum is " + maxBytes);
    }
  }

  static void checkRecordAddress(String table, String key) {
    checkTableName(table);
    checkKey(key);
  }

  static void checkIndex(String table, String index) {
    checkTableName(table);
    checkName("index", index);
  }

  static void checkIndexFields(List<FieldPath> fields) {
    fields.forEach(TextFunction::checkVersion);
    if (fields.isEmpty()
        || fields.size() > MAX_INDEX_FIELD_COUNT
        || new HashSet<>(fields).size() < fields.size()) {
      throw CurieException.invalidRequest(
          "fields must name 1 to " + MAX_INDEX_FIELD_COUNT + " distinct fields");
    }
  }

  static void checkProjection(@Nullable List<FieldPath> fields) {
    checkItemCount("field count", fields == null ? 0 : fields.size());
  }

  static void checkCount(
      List<Grouping> groupings, @Nullable FieldPath aggregatedField, int topCount) {
    if (topCount < 0 || topCount > MAX_GROUP_COUNT || (topCount > 0 && groupings.isEmpty())) {
      throw CurieException.invalidRequest(
          "top must be from 1 to " + MAX_GROUP_COUNT + ", and needs group_by");
    }
    if (aggregatedField != null && TextFunction.find(aggregatedField) != null) {
      throw CurieException.invalidRequest("aggregate cannot name a function");
    }
    if (groupings.size() > MAX_GROUPING_COUNT
        || (groupings.size() > 1 && groupings.get(0).field().equals(groupings.get(1).field()))) {
      throw CurieException.invalidRequest(
          "group_by must name at most " + MAX_GROUPING_COUNT + " fields, each once");
    }
  }

  static void checkWaitTime(long waitMillis) {
    if (waitMillis < 0 || waitMillis > MAX_WAIT_MILLIS) {
      throw CurieException.invalidRequest("wait_s must be between 0 and " + MAX_WAIT_MILLIS / 1000);
    }
  }
}
