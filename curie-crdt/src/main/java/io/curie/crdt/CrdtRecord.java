package io.curie.crdt;

import io.curie.protocol.FieldPath;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Immutable state of one record. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class CrdtRecord {
  public static final CrdtRecord EMPTY = new CrdtRecord();

  /** Wraps {@code bytes} without copying or parsing them. */
  public static CrdtRecord fromBytes(byte[] bytes) {
    throw new UnsupportedOperationException();
  }

  /** Returns the backing array, or for a large record a new array. */
  public byte[] toBytes() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether there is nothing to store. */
  public boolean isEmpty() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether a read finds the record. */
  public boolean isPresent() {
    throw new UnsupportedOperationException();
  }

  public boolean isErased() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether a field is in conflict or the record was deleted concurrently. */
  public boolean hasConflicts() {
    throw new UnsupportedOperationException();
  }

  public boolean hasOrphanFloors() {
    throw new UnsupportedOperationException();
  }

  /** Returns the approximate length of {@link #toBytes}, in constant time. */
  public int getSizeBytes() {
    throw new UnsupportedOperationException();
  }

  public VersionVector getFrontier() {
    throw new UnsupportedOperationException();
  }

  /** Returns a hash of the content that is equal in converged sites; 0 if absent and not erased. */
  public long getDigest() {
    throw new UnsupportedOperationException();
  }

  public ReadContext getContext() {
    throw new UnsupportedOperationException();
  }

  /** The caller first checks that its sequences cover the context's frontier (site_behind). */
  public Delta evaluate(
      Mutation mutation, @Nullable ReadContext context, Dot dot, long timestampMillis) {
    throw new UnsupportedOperationException();
  }

  /** Returns this same instance if nothing changed. */
  public CrdtRecord apply(Delta delta) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns an encoded RecordBody; {@code fields} is null for all, {@code siteNames} is by site
   * index.
   */
  public byte[] render(@Nullable List<FieldPath> fields, List<String> siteNames) {
    throw new UnsupportedOperationException();
  }

  public RecordDiff diff(VersionVector receiverSequences) {
    throw new UnsupportedOperationException();
  }

  /** Returns this same instance if nothing changed. */
  public CrdtRecord join(
      VersionVector localSequences, RecordDiff diff, VersionVector remoteSequences) {
    throw new UnsupportedOperationException();
  }

  /** Removes each orphan floor for which {@code isSeenByOwner(run owner, floor dot)} holds. */
  public CrdtRecord pruneFloors(BiPredicate<Integer, Dot> isSeenByOwner) {
    throw new UnsupportedOperationException();
  }
}
