package io.curie.records;

import io.curie.crdt.CrdtRecord;
import io.curie.crdt.IndexTerms;
import io.curie.crdt.IndexTerms.RecordTerms;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.records.OverflowValues.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a change of one record does to one index. Any thread may compute it.
 *
 * @param changes the removals, then the additions
 * @param valueChanges what happens to the {@link OverflowValues} of the visible record
 * @param pendingValueChanges all that the publication will do to those afterward, or null if that
 *     was and is nothing
 */
record PostingChanges(
    List<Posting> changes,
    List<Posting> valueChanges,
    @Nullable List<Posting> pendingValueChanges) {
  private static final PostingChanges NONE = new PostingChanges(List.of());

  PostingChanges(List<Posting> changes) {
    this(changes, List.of(), null);
  }

  static PostingChanges compute(
      IndexLayout layout, byte[] storeKey, RecordVersions before, RecordVersions after) {
    IndexTerms terms = layout.getTerms();
    CrdtRecord base = before.current();
    if (!terms.mayDiffer(base, after.current())
        && !terms.mayDiffer(before.prepared(), after.prepared())) {
      return NONE;
    }
    // Most changes affect both versions alike, or are the first join of a record.
    boolean isVisible = after.current().equals(after.prepared());
    if (base.equals(before.prepared()) && (isVisible || base.equals(after.current()))) {
      IndexTerms.Change change = layout.extractChange(storeKey, base, after.prepared());
      if (change == null) {
        return NONE;
      }
      if (!change.before().overflows() && !change.after().overflows()) {
        PostingChanges changes = compareTerms(layout, storeKey, change.before(), change.after());
        return isVisible ? changes : changes.toTags();
      }
    }
    var currentBefore = new Version(base, layout.listPostings(storeKey, base));
    Version currentAfter = createVersion(layout, storeKey, currentBefore, after.current());
    Version preparedBefore = createVersion(layout, storeKey, currentBefore, before.prepared());
    Version preparedAfter = createVersion(layout, storeKey, currentAfter, after.prepared());
    List<Posting> stored = addPendingChanges(layout, currentBefore, preparedBefore);
    List<Posting> next = addPendingChanges(layout, currentAfter, preparedAfter);
    return new PostingChanges(
        between(stored, next).changes(),
        listValueChanges(layout, currentBefore, currentAfter),
        mayChangeValues(layout, currentBefore, preparedBefore)
                || mayChangeValues(layout, currentAfter, preparedAfter)
            ? listValueChanges(layout, currentAfter, preparedAfter)
            : null);
  }

  /** Neither version overflows. With one displayed term, no flag depends on the other terms. */
  private static PostingChanges compareTerms(
      IndexLayout layout, byte[] storeKey, RecordTerms before, RecordTerms after) {
    if (before.hasSameTerms(after)) {
      return NONE;
    }
    if (before.displayed().size() > 1 || after.displayed().size() > 1) {
      return between(layout.listPostings(storeKey, before), layout.listPostings(storeKey, after));
    }
    List<Posting> changes = new ArrayList<>(2);
    layout.addMissingPostings(storeKey, before, after, Posting.REMOVAL, changes);
    layout.addMissingPostings(storeKey, after, before, 0, changes);
    return new PostingChanges(changes);
  }

  /** Returns the tagged postings, in order, whose publication makes these changes. */
  private PostingChanges toTags() {
    List<Posting> tags = new ArrayList<>(changes.size());
    for (Posting change : changes) {
      tags.add(change.toPendingChange());
    }
    tags.sort(null);
    return new PostingChanges(tags);
  }

  /** Returns whether a posting of {@link #changes} has a tag. */
  boolean hasTag() {
    for (int index = 0; index < changes.size(); index++) {
      if (changes.get(index).hasTag()) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty() {
    return changes.isEmpty() && valueChanges.isEmpty();
  }

  /** Returns the changes that turn {@code stored} into {@code next}. Both are sorted. */
  static PostingChanges between(List<Posting> stored, List<Posting> next) {
    List<Posting> changes = new ArrayList<>(stored.size() + next.size());
    List<Posting> additions = new ArrayList<>(next.size());
    int storedIndex = 0;
    int nextIndex = 0;
    while (storedIndex < stored.size() || nextIndex < next.size()) {
      int order =
          storedIndex < stored.size() && nextIndex < next.size()
              ? stored.get(storedIndex).compareTo(next.get(nextIndex))
              : (next.size() - nextIndex) - (stored.size() - storedIndex);
      if (order < 0) {
        changes.add(stored.get(storedIndex).toRemoval());
      } else if (order > 0) {
        additions.add(next.get(nextIndex));
      }
      storedIndex += order <= 0 ? 1 : 0;
      nextIndex += order >= 0 ? 1 : 0;
    }
    changes.addAll(additions);
    return new PostingChanges(changes);
  }

  /** Writes the terms and flags, without the record's key. */
  void encode(ByteWriter writer) {
    writer.writeList(
        changes,
        (posting, output) -> output.writeBytes(posting.copyTerm()).writeVarInt(posting.flags()));
  }

  static PostingChanges decode(ByteReader reader, IndexLayout layout, byte[] storeKey) {
    return new PostingChanges(
        reader.readList(
            input -> {
              byte[] term = input.readBytes();
              return new Posting(layout.encodeKey(term, storeKey), term.length, input.readVarInt());
            }));
  }

  /** Visits the {@code elements} that {@code others} lacks. Both lists are sorted. */
  static <T> void forEachMissing(
      List<T> elements, List<T> others, Comparator<T> comparator, Consumer<T> visitor) {
    int index = 0;
    for (T element : elements) {
      int order = -1;
      while (order < 0 && index < others.size()) {
        order = comparator.compare(others.get(index), element);
        index += order <= 0 ? 1 : 0;
      }
      if (order != 0) {
        visitor.accept(element);
      }
    }
  }

  /** Reuses the postings of {@code base} if those of {@code record} cannot differ. */
  private static Version createVersion(
      IndexLayout layout, byte[] storeKey, Version base, CrdtRecord record) {
    boolean mayDiffer = layout.getTerms().mayDiffer(base.record(), record);
    return new Version(record, mayDiffer ? layout.listPostings(storeKey, record) : base.postings());
  }

  /** The {@link TermHistory} omits creations and deletes. */
  private static boolean mayChangeValues(IndexLayout layout, Version before, Version after) {
    return layout.getTerms().mayDiffer(before.record(), after.record())
        && (before.overflows() || after.overflows())
        && before.record().isPresent()
        && after.record().isPresent();
  }

  private static List<Posting> listValueChanges(IndexLayout layout, Version before, Version after) {
    return mayChangeValues(layout, before, after)
        ? OverflowValues.listChanges(layout, before, after)
        : List.of();
  }

  /** Returns, in order, the {@code current} postings and the tagged ones of both versions. */
  private static List<Posting> addPendingChanges(
      IndexLayout layout, Version current, Version prepared) {
    if (!layout.getTerms().mayDiffer(current.record(), prepared.record())) {
      return current.postings();
    }
    List<Posting> postings = new ArrayList<>(current.postings());
    forEachMissing(
        current.postings(),
        prepared.postings(),
        Posting::compareTo,
        posting -> postings.add(posting.withTag(Posting.PENDING_REMOVAL)));
    forEachMissing(
        prepared.postings(),
        current.postings(),
        Posting::compareTo,
        posting -> postings.add(posting.withTag(Posting.PENDING_ADDITION)));
    postings.sort(null);
    return postings;
  }
}
