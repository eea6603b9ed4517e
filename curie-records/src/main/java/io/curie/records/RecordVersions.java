package io.curie.records;

import io.curie.crdt.CrdtRecord;

/** A record before and after its partition publishes its {@link PreparedRecords}. */
record RecordVersions(CrdtRecord current, CrdtRecord prepared) {
  /** Returns the versions of a record that the publication does not change. */
  static RecordVersions of(CrdtRecord record) {
    return new RecordVersions(record, record);
  }
}
