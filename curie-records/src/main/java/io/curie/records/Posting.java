package io.curie.records;

import io.curie.protocol.ByteWriter;
import io.curie.storage.StoreKeys;
import java.util.Arrays;

/**
 * One record under one term, or the removal of that. Postings sort by key, then by flags without
 * {@link #REMOVAL}, so a posting and its removal compare as equal.
 *
 * @param key the term, the record's partition as two bytes, and its key without the table
 * @param flags {@link #REMOVAL}, {@link #OVERFLOW}, two flags per field of the index, and {@link
 *     #TAGS}
 */
record Posting(byte[] key, int termLength, int flags) implements Comparable<Posting> {
  static final int REMOVAL = 1;

  /** The term is {@link io.curie.crdt.IndexTerms#OVERFLOW_TERM}. */
  static final int OVERFLOW = 2;

  /** Follows the flags of eight fields, the most that an index has. */
  static final int TAG_SHIFT = 18;

  /** The prepared version lacks the untagged posting that is otherwise equal. */
  static final int PENDING_REMOVAL = 1 << TAG_SHIFT;

  /** Only the prepared version has this posting. */
  static final int PENDING_ADDITION = 2 << TAG_SHIFT;

  /** Marks a difference between the {@link RecordVersions}; see {@link TagStates}. */
  static final int TAGS = PENDING_REMOVAL | PENDING_ADDITION;

  /**
   * Returns the flag that says that the record has a lower value in the field than this posting's
   * term, or a higher one if {@code reverse}: one that a scan in that direction meets earlier.
   */
  static int getEarlierValueFlag(int fieldIndex, boolean reverse) {
    return (reverse ? 8 : 4) << (2 * fieldIndex);
  }

  int getPartition() {
    return StoreKeys.readPartition(key, termLength);
  }

  byte[] copyTerm() {
    return Arrays.copyOf(key, termLength);
  }

  /** Returns the partition and the record's key, which follow the term. */
  byte[] copyKeySuffix() {
    return Arrays.copyOfRange(key, termLength, key.length);
  }

  boolean hasTerm(byte[] term) {
    return Arrays.equals(key, 0, termLength, term, 0, term.length);
  }

  boolean isRemoval() {
    return (flags & REMOVAL) != 0;
  }

  boolean hasTag() {
    return (flags & TAGS) != 0;
  }

  /** {@code tag} is one of {@link #TAGS}, or 0 for none. */
  Posting withTag(int tag) {
    return new Posting(key, termLength, (flags & ~TAGS) | tag);
  }

  Posting toRemoval() {
    return new Posting(key, termLength, flags | REMOVAL);
  }

  /** Returns the untagged addition or removal that the publication of this tag stands for. */
  Posting toPublishedChange() {
    return (flags & PENDING_REMOVAL) == 0 ? withTag(0) : withTag(0).toRemoval();
  }

  /** The inverse of {@link #toPublishedChange}. */
  Posting toPendingChange() {
    int tag = isRemoval() ? PENDING_REMOVAL : PENDING_ADDITION;
    return new Posting(key, termLength, (flags & ~REMOVAL) | tag);
  }

  /** Appends an entry that {@link BlockReader} decodes without its predecessor. */
  void encode(ByteWriter writer) {
    BlockWriter.writeEntry(key, 0, key.length, /* sharedLength= */ 0, termLength, flags, writer);
  }

  @Override
  public int compareTo(Posting other) {
    int order = Arrays.compareUnsigned(key, other.key);
    return order != 0 ? order : (flags | REMOVAL) - (other.flags | REMOVAL);
  }
}
