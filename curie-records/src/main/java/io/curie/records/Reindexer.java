package io.curie.records;

import io.curie.records.migration.IndexMigration;
import io.curie.storage.Store;
import io.curie.storage.StoreKeys;
import io.curie.storage.StoreTable;
import java.util.function.Predicate;

/** Changes the postings and the list of conflicts for an {@link IndexMigration}. */
final class Reindexer implements IndexMigration.Target {
  private final Store store;
  private final RecordRows rows;
  private final DerivedData derived;
  private final WriteBack writeBack;

  Reindexer(RecordRows rows, DerivedData derived, WriteBack writeBack) {
    this.rows = rows;
    this.derived = derived;
    this.writeBack = writeBack;
    store = rows.store();
  }

  @Override
  public void resetNestedIndexes() {
    resetIndexes(IndexDefinition::hasNestedField);
  }

  @Override
  public void resetTextFunctionIndexes() {
    resetIndexes(IndexDefinition::hasTextFunction);
  }

  private void resetIndexes(Predicate<IndexDefinition> isOutdated) {
    IndexStore indexes = derived.indexes();
    indexes.getDefinitions().stream().filter(isOutdated).forEach(indexes::reset);
  }

  @Override
  public void removeConflictPostings(Runnable afterStep) {
    for (IndexWriter writer : derived.indexes().getWriters()) {
      while (!writer.getSpool().isEmpty()) {
        writer.getSpool().drainStep();
        afterStep.run();
      }
      byte[] position = ConflictPostings.PREFIX;
      while (position != null) {
        position = writer.removeConflictPostings(position);
        afterStep.run();
      }
    }
  }

  @Override
  public void deriveRecord(byte[] storeKey, byte[] row) {
    int partition = StoreKeys.readPartition(storeKey, 0);
    RecordVersions versions = DeltaChain.decodeVersions(store, storeKey, row);
    Visibility visibility = derived.conflicts().getVisibility(versions);
    if (visibility != Visibility.NEITHER) {
      updateListEntry(partition, storeKey, visibility);
    }
    for (IndexWriter writer : derived.indexes().getWriters()) {
      if (writer.registerChange(storeKey)) {
        writer.applyKeyLimit(storeKey, versions);
        if (visibility != Visibility.NEITHER) {
          writer.addConflictPostings(storeKey, versions);
        }
      }
    }
  }

  private void updateListEntry(int partition, byte[] storeKey, Visibility visibility) {
    writeBack.removeListTags(partition, storeKey);
    derived
        .conflicts()
        .moveEntry(storeKey, derived.conflicts().readVisibility(storeKey), visibility);
    byte[] stagingRow =
        rows.revisions().get(partition).phase() == Revision.Phase.PREPARING
            ? store.get(StoreTable.STAGING, storeKey)
            : null;
    if (stagingRow != null) {
      WriteBackEntry entry = WriteBackEntry.fromBytes(stagingRow);
      var updated = new WriteBackEntry(entry.needsRewrite(), visibility, entry.orphanFloor());
      store.put(StoreTable.STAGING, storeKey, updated.toBytes());
    }
  }
}
