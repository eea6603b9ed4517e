package io.curie.multiraft;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.runtime.work.WorkClass;
import io.curie.storage.Store;
import io.curie.storage.StoreTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;

/** A list of commands, one store row each. The row count is written back only on request. */
final class ListStateMachine implements StateMachine<Integer> {
  private static final int ROWS_PER_STEP = 16;
  private static final int COUNT_ROW = -1;

  private final Group<?> group;
  private final int node;
  private final Store store;
  private final History history;
  private int rowCount;
  int installCount;
  int snapshotCount;
  long readTag;
  WorkClass workClass = WorkClass.LOG_APPLY;

  /** Receives the completion of each command's load. */
  Executor loadExecutor = Runnable::run;

  ListStateMachine(Group<?> group, int node, Store store, History history) {
    this.group = group;
    this.node = node;
    this.store = store;
    this.history = history;
    byte[] savedCount = store.get(StoreTable.RECORDS, getKey(COUNT_ROW));
    rowCount = savedCount == null ? 0 : new ByteReader(savedCount).readInt();
  }

  int getRowCount() {
    return rowCount;
  }

  List<Long> readRows() {
    List<Long> rows = new ArrayList<>();
    for (byte[] row; (row = store.get(StoreTable.RECORDS, getKey(rows.size()))) != null; ) {
      rows.add(new ByteReader(row).readLong());
    }
    return rows;
  }

  @Override
  public long getReadTag() {
    return readTag;
  }

  @Override
  public void load(byte[] command, Runnable onLoaded) {
    loadExecutor.execute(onLoaded);
  }

  @Override
  public WorkClass getWorkClass(byte[] command) {
    return workClass;
  }

  @Override
  public Integer apply(byte[] command) {
    long value = new ByteReader(command).readLong();
    history.recordCommand(rowCount, value);
    return appendRow(value);
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {
    if (isLeader) {
      history.recordLeader(group.getTerm(), node, rowCount);
    }
  }

  @Override
  public void saveState() {
    store.put(StoreTable.RECORDS, getKey(COUNT_ROW), new ByteWriter().writeInt(rowCount).array());
  }

  @Override
  public SnapshotSource openSnapshot() {
    snapshotCount++;
    Iterator<List<Long>> chunks =
        readRows().stream().gather(Gatherers.windowFixed(ROWS_PER_STEP)).iterator();
    return new SnapshotSource() {
      @Override
      public byte[] readChunk() {
        return chunks.hasNext()
            ? new ByteWriter().writeList(chunks.next(), (row, out) -> out.writeLong(row)).array()
            : null;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean clearStep() {
    int storedCount = readRows().size();
    rowCount = Math.max(0, storedCount - 16 * ROWS_PER_STEP);
    store.deleteRange(StoreTable.RECORDS, getKey(rowCount), getKey(storedCount));
    store.delete(StoreTable.RECORDS, getKey(COUNT_ROW));
    return rowCount == 0;
  }

  @Override
  public byte[] installChunk(byte[] chunk) {
    new ByteReader(chunk).readList(ByteReader::readLong).forEach(this::appendRow);
    return null;
  }

  @Override
  public void finishInstall() {
    installCount++;
  }

  @Override
  public void close() {}

  private int appendRow(long value) {
    store.put(
        StoreTable.RECORDS, getKey(rowCount), new ByteWriter().writeLong(value).toByteArray());
    return rowCount++;
  }

  private byte[] getKey(int row) {
    return new ByteWriter().writeShort(group.getId()).writeInt(row).toByteArray();
  }
}
