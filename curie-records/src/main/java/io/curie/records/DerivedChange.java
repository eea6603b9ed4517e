package io.curie.records;

import io.curie.records.WriteBackEntry.Tagged;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.ArrayList;
/**
 * What a change of one record does to the {@link DerivedData}. Any thread may compute it.
 *
 * @param layouts the indexes that cover the record
 * @param postings the changes to each of those indexes
 */
record DerivedChange(
    Move conflict, Move orphanFloor, List<IndexLayout> layouts, List<PostingChanges> postings) {
  /** The change of the record's entry in a {@link RecordList}. */
  record Move(Visibility from, Visibility to) {}

  /** Returns the entries that only one version of the record has afterward. */
  WriteBackEntry toWriteBackEntry(boolean needsRewrite) {
    List<Tagged> tagged = new ArrayList<>();
    for (int index = 0; index < layouts.size(); index++) {
      postings.get(index).collectTagged(layouts.get(index).getId(), tagged);
    }
    return new WriteBackEntry(needsRewrite, conflict.to(), orphanFloor.to(), tagged);
  }

  /** Returns the size of the postings' keys. */
  long getPostingBytes() {
    long byteCount = 0;
    for (PostingChanges changes : postings) {
      for (Posting posting : Iterables.concat(changes.changes(), changes.postings())) {
        byteCount += posting.key().length;
      }
    }
    return byteCount;
  }
}
