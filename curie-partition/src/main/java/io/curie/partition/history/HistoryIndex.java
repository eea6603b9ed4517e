package io.curie.partition.history;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.Dot;
import io.curie.crdt.RecordKey;
import io.curie.crdt.RecordedWrite;
import io.curie.crdt.VersionVector;
import io.curie.partition.history.HistoryMessage.Item;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Encoded;
import io.curie.protocol.HistoryEntry;
import io.curie.records.HistoryRows;
import io.curie.records.RecordStore;
import io.curie.runtime.SiteClock;
import io.curie.storage.KeyRange;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreReader;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a partition's {@link HistoryRows} other than by their record. Its rows in {@link
 * StoreTable#STREAMS} hold no field data, so they may outlive an erasure.
 *
 * <pre>
 * partition 'h' 'd' int(day of expiry) int(actor) long(sequence) -> row key, job or null
 * partition 'h' 'j' string(job) row key                          -> nothing
 * partition 'h' 'e' string(job) string(table)                    -> int(last day of expiry),
 *                                                                   vector of the expired dots
 * partition 'h' 'f' int(that day) the rest of the 'e' key        -> nothing
 * partition 'h' 'p' string(table)                                -> {@link DroppedHistory.Progress}
 * </pre>
 */
public record HistoryIndex(int partition) {
  /** Is later than the expiry of any row. */
  public static final int NO_DAY = Integer.MAX_VALUE;

  /** For how long after its expiry a write keeps the reverts of its job from reporting success. */
  private static final int EXPIRED_JOB_DAYS = 366;

  private static final int MAX_READ_ITEM_COUNT = 1024;

  private record ExpiredJob(String job, String historyTable) {
    byte[] encode(ByteWriter key) {
      return key.writeString(job).writeString(historyTable).toByteArray();
    }
  }

  /** The last day on which a job's rows have expired, and the dots of those rows. */
  private record Expiry(int day, VersionVector dots) {
    static Expiry fromBytes(byte[] bytes) {
      var reader = new ByteReader(bytes);
      return new Expiry(reader.readInt(), VersionVector.decode(reader));
    }

    byte[] toBytes() {
      var writer = new ByteWriter().writeInt(day);
      dots.encode(writer);
      return writer.toByteArray();
    }

    Expiry max(Expiry other) {
      return new Expiry(Math.max(day, other.day), dots.max(other.dots));
    }
  }

  /** A position in the rows of one actor, which is the same in all sites. */
  @Encoded
  public record Position(int day, long sequence) {
    public static final Position START = new Position(0, 0);
  }

  /** Some items, and the position of the remaining ones, or null if there are none. */
  public record Batch(List<Item> items, @Nullable Position next) {}

  public static int getDay(long wallMillis) {
    return Math.clamp(TimeUnit.MILLISECONDS.toDays(wallMillis), 0, NO_DAY - 1);
  }

  static @Nullable String findIndexedJob(RecordedWrite write) {
    return write.operation() == HistoryEntry.Operation.REVERT ? null : write.author().job();
  }

  void deleteRow(Store store, DroppedHistory.Row row) {
    HistoryRows.delete(store, partition, row.rowKey());
    store.delete(
        StoreTable.STREAMS, encodeDotKey(row.expiryDay(), row.dot().actor(), row.dot().sequence()));
    if (row.job() != null) {
      store.delete(StoreTable.STREAMS, encodeJobKey(row.job(), row.rowKey()));
    }
  }

  void addRow(Store store, RecordKey rowKey, Dot dot, RecordedWrite write) {
    String job = findIndexedJob(write);
    var value = new ByteWriter(rowKey.getSizeBytes() + 8);
    rowKey.encode(value);
    value.writeNullable(job, (name, output) -> output.writeString(name));
    store.put(
        StoreTable.STREAMS,
        encodeDotKey(getDay(write.getExpiryMillis()), dot.actor(), dot.sequence()),
        value.toByteArray());
    if (job != null) {
      store.put(StoreTable.STREAMS, encodeJobKey(job, rowKey), new byte[0]);
    }
  }

  /**
   * Removes up to {@code limit} rows that expire before {@code day}, and passes their keys to
   * {@code onRemoved}.
   *
   * @return the day of the first remaining row, or {@link #NO_DAY}
   */
  int removeExpired(Store store, int day, int limit, Consumer<RecordKey> onRemoved) {
    byte[] prefix = startKey('d').toByteArray();
    byte[] removedEnd = prefix;
    Map<ExpiredJob, Expiry> expiredJobs = new LinkedHashMap<>();
    int firstDay = NO_DAY;
    try (StoreCursor cursor = store.openPrefixCursor(StoreTable.STREAMS, prefix)) {
      for (int count = 0; firstDay == NO_DAY && cursor.next(); count++) {
        ByteReader key = readDotKey(cursor);
        int rowDay = key.readInt();
        if (rowDay >= day || count == limit) {
          firstDay = rowDay;
        } else {
          var value = new ByteReader(cursor.getValue());
          RecordKey rowKey = RecordKey.decode(value);
          if (value.readBoolean()) {
            String job = value.readString();
            store.delete(StoreTable.STREAMS, encodeJobKey(job, rowKey));
            var expiry =
                new Expiry(rowDay, VersionVector.EMPTY.with(key.readInt(), key.readLong()));
            expiredJobs.merge(new ExpiredJob(job, rowKey.getTable()), expiry, Expiry::max);
          }
          onRemoved.accept(rowKey);
          removedEnd = StoreKeys.getSuccessor(cursor.getKey());
        }
      }
    }
    store.deleteRange(StoreTable.STREAMS, prefix, removedEnd);
    store.readAhead(StoreTable.STREAMS, removedEnd);
    expiredJobs.forEach((job, expiry) -> addExpiredJob(store, job, expiry));
    removeExpiredJobs(store, day - EXPIRED_JOB_DAYS, limit);
    return firstDay;
  }

  /**
   * Removes up to {@code limit} rows of {@code actor} after {@code afterSequence} that expire on
   * {@code firstDay} or later. A seek counts as a row.
   *
   * @return the day from which to continue, or {@link #NO_DAY}
   */
  int removeRowsAfter(Store store, int actor, long afterSequence, int firstDay, int limit) {
    byte[] end = StoreKeys.getPrefixEnd(startKey('d').toByteArray());
    int day = firstDay;
    for (int count = 0; count < limit && day < NO_DAY; count++) {
      byte[] from = encodeDotKey(day, actor, afterSequence + 1);
      int nextDay = NO_DAY;
      try (StoreCursor cursor = store.openCursor(StoreTable.STREAMS, from, end, false)) {
        while (nextDay == NO_DAY && cursor.next()) {
          ByteReader key = readDotKey(cursor);
          int rowDay = key.readInt();
          var dot = new Dot(key.readInt(), key.readLong());
          if (rowDay != day || dot.actor() != actor) {
            nextDay = Math.max(rowDay, day + 1);
          } else if (count++ == limit) {
            return day;
          } else {
            removeRow(store, dot, new ByteReader(cursor.getValue()));
            store.delete(StoreTable.STREAMS, cursor.getKey());
          }
        }
      }
      day = nextDay;
    }
    return day;
  }

  /**
   * Removes about {@code limit} rows that {@code sequences} does not cover, and that expire on
   * {@code firstDay} or later. A seek counts as a row.
   *
   * @return the day from which to continue, or {@link #NO_DAY}
   */
  int removeUncoveredRows(Store store, VersionVector sequences, int firstDay, int limit) {
    byte[] from = encodeDotKey(firstDay, 0, 0);
    byte[] end = StoreKeys.getPrefixEnd(startKey('d').toByteArray());
    for (int count = 0; ; count++) {
      try (StoreCursor cursor = store.openCursor(StoreTable.STREAMS, from, end, false)) {
        if (!cursor.next()) {
          return NO_DAY;
        }
        ByteReader key = readDotKey(cursor);
        int day = key.readInt();
        var dot = new Dot(key.readInt(), key.readLong());
        if (count >= limit && day > firstDay) {
          return day;
        } else if (dot.isCoveredBy(sequences)) {
          from = encodeDotKey(day, dot.actor(), sequences.get(dot.actor()) + 1);
        } else {
          removeRow(store, dot, new ByteReader(cursor.getValue()));
          store.delete(StoreTable.STREAMS, cursor.getKey());
          from = StoreKeys.getSuccessor(cursor.getKey());
          if (count >= limit) {
            return day;
          }
        }
      }
    }
  }

  private void removeRow(Store store, Dot dot, ByteReader value) {
    RecordKey rowKey = RecordKey.decode(value);
    CrdtRecord row = RecordStore.read(store, partition, rowKey);
    // A rejoin stores a write under its former key, with a new dot.
    if (row.isEmpty() || RecordedWrite.getDot(row).equals(dot)) {
      HistoryRows.delete(store, partition, rowKey);
      if (value.readBoolean()) {
        store.delete(StoreTable.STREAMS, encodeJobKey(value.readString(), rowKey));
      }
    }
  }

  private void addExpiredJob(Store store, ExpiredJob job, Expiry added) {
    byte[] key = job.encode(startKey('e'));
    byte[] stored = store.get(StoreTable.STREAMS, key);
    Expiry expiry = stored == null ? added : added.max(Expiry.fromBytes(stored));
    store.put(StoreTable.STREAMS, key, expiry.toBytes());
    store.put(StoreTable.STREAMS, job.encode(startKey('f').writeInt(expiry.day())), new byte[0]);
  }

  private void removeExpiredJobs(Store store, int beforeDay, int limit) {
    byte[] from = startKey('f').toByteArray();
    byte[] end = startKey('f').writeInt(Math.max(0, beforeDay)).toByteArray();
    try (StoreCursor cursor = store.openCursor(StoreTable.STREAMS, from, end, false)) {
      for (int count = 0; count < limit && cursor.next(); count++) {
        ByteReader key = readDotKey(cursor);
        int day = key.readInt();
        byte[] jobKey = new ExpiredJob(key.readString(), key.readString()).encode(startKey('e'));
        byte[] lastDay = store.get(StoreTable.STREAMS, jobKey);
        if (lastDay != null && new ByteReader(lastDay).readInt() <= day) {
          store.delete(StoreTable.STREAMS, jobKey);
        }
        store.delete(StoreTable.STREAMS, cursor.getKey());
      }
    }
  }

  /**
   * Returns whether the row of a write of {@code job} to {@code table} has lately expired, other
   * than one in {@code formerSequences}.
   */
  public boolean hasExpiredWrite(
      StoreReader reader, String table, VersionVector formerSequences, String job) {
    byte[] key = new ExpiredJob(job, HistoryRows.getTable(table)).encode(startKey('e'));
    byte[] stored = reader.get(StoreTable.STREAMS, key);
    return stored != null && !formerSequences.covers(Expiry.fromBytes(stored).dots());
  }

  /** Reads the next items of {@code gap}, with one seek for each day on which rows expire. */
  public Batch readGap(StoreReader reader, HistoryGap gap, Position start, int maxBytes) {
    List<Item> items = new ArrayList<>();
    long sizeBytes = 0;
    int rowCount = 0;
    byte[] end = StoreKeys.getPrefixEnd(startKey('d').toByteArray());
    for (Position position = start; position.day() < NO_DAY; ) {
      long firstSequence = Math.max(position.sequence(), gap.afterSequence() + 1);
      byte[] from = encodeDotKey(position.day(), gap.actor(), firstSequence);
      int nextDay = NO_DAY;
      try (StoreCursor cursor = reader.openCursor(StoreTable.STREAMS, from, end, false)) {
        while (nextDay == NO_DAY && cursor.next()) {
          ByteReader key = readDotKey(cursor);
          int day = key.readInt();
          var dot = new Dot(key.readInt(), key.readLong());
          if (day != position.day() || !gap.contains(dot)) {
            nextDay = Math.max(day, position.day() + 1);
          } else if (rowCount++ == MAX_READ_ITEM_COUNT || sizeBytes >= maxBytes) {
            return new Batch(items, new Position(day, dot.sequence()));
          } else {
            RecordKey rowKey = RecordKey.decode(new ByteReader(cursor.getValue()));
            CrdtRecord row = RecordStore.read(reader, partition, rowKey);
            if (!row.isEmpty()) {
              byte[] delta = RecordedWrite.convertToDelta(row).toBytes();
              items.add(new Item(HistoryRows.getRecordKey(rowKey), delta));
              sizeBytes += rowKey.getSizeBytes() + delta.length;
            }
          }
        }
      }
      position = new Position(nextDay, 0);
    }
    return new Batch(items, null);
  }

  /** Returns the prefix of the rows that {@link #readJobs} reads. */
  public byte[] getJobsPrefix() {
    return startKey('j').toByteArray();
  }

  /** Returns the jobs of all stored rows, with one seek for each. */
  public JobSet readJobs(StoreReader reader) {
    List<String> jobs = new ArrayList<>();
    byte[] from = getJobsPrefix();
    byte[] end = StoreKeys.getPrefixEnd(from);
    while (jobs.size() <= JobSet.MAX_JOB_COUNT) {
      try (StoreCursor cursor = reader.openCursor(StoreTable.STREAMS, from, end, false)) {
        if (!cursor.next()) {
          return JobSet.fromNames(jobs);
        }
        jobs.add(readDotKey(cursor).readString());
      }
      from =
          Objects.requireNonNull(
              StoreKeys.getPrefixEnd(startKey('j').writeString(jobs.getLast()).toByteArray()));
    }
    return JobSet.ALL;
  }

  /** Returns the next record after {@code after} that {@code job} has written, or null. */
  public @Nullable RecordKey findNextRecord(
      StoreReader reader, String table, String job, @Nullable RecordKey after) {
    byte[] prefix = encodeJobKey(job, RecordKey.of(HistoryRows.getTable(table), ""));
    byte[] from =
        after == null
            ? prefix
            : Objects.requireNonNull(
                StoreKeys.getPrefixEnd(encodeJobKey(job, HistoryRows.getRowKey(after, ""))));
    try (StoreCursor cursor =
        reader.openCursor(StoreTable.STREAMS, from, StoreKeys.getPrefixEnd(prefix), false)) {
      if (!cursor.next()) {
        return null;
      }
      byte[] key = cursor.getKey();
      int offset = startKey('j').writeString(job).size();
      return HistoryRows.getRecordKey(
          RecordKey.fromBytes(Arrays.copyOfRange(key, offset, key.length)));
    }
  }

  /** Returns whether {@code job} has a write to {@code record} that is older than {@code id}. */
  public boolean hasOlderWrite(StoreReader reader, RecordKey record, String job, String id) {
    KeyRange range =
        KeyRange.ofPrefix(encodeJobKey(job, HistoryRows.getRowKey(record, "")))
            .startAfter(encodeJobKey(job, HistoryRows.getRowKey(record, id)));
    try (StoreCursor cursor = range.openCursor(reader, StoreTable.STREAMS, false)) {
      return cursor.next();
    }
  }

  ByteWriter startKey(char kind) {
    return new ByteWriter(20).writeShort(partition).writeByte('h').writeByte(kind);
  }

  private byte[] encodeDotKey(int day, int actor, long sequence) {
    return startKey('d').writeInt(day).writeInt(actor).writeLong(sequence).toByteArray();
  }

  private static ByteReader readDotKey(StoreCursor cursor) {
    var reader = new ByteReader(cursor.getKey());
    reader.skip(Short.BYTES + 2);
    return reader;
  }

  private byte[] encodeJobKey(String job, RecordKey rowKey) {
    return startKey('j').writeString(job).writeRaw(rowKey.toBytes()).toByteArray();
  }

  /** Returns the present day, or 0 until most nodes of the site agree on the time. */
  public static int getConfirmedDay(SiteClock clock) {
    return clock.isConfirmed() ? getDay(clock.getWallMillis()) : 0;
  }
}
