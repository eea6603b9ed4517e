package io.curie.crdt;

import io.curie.protocol.FieldPath;
import io.curie.protocol.TextFunction;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A field of an index or condition: a stored one, or a function of it.
 *
 * @param path that of the stored field
 */
record IndexedField(byte[] path, @Nullable TextFunction function) {
  static IndexedField of(FieldPath field) {
    return new IndexedField(
        EntryKey.encodePath(TextFunction.getArgument(field)), TextFunction.find(field));
  }

  /** Returns up to {@code limit} distinct terms in {@code range}, in ascending order. */
  List<byte[]> listTerms(
      EntryReader reader, boolean includesConflicts, TermRange range, int limit) {
    if (function == null) {
      return listStoredTerms(reader, includesConflicts, range, limit);
    }
    SortedSet<byte[]> results = new TreeSet<>(Arrays::compareUnsigned);
    for (byte[] term :
        listStoredTerms(reader, includesConflicts, TermCodec.ALL, Integer.MAX_VALUE)) {
      byte[] result = applyFunction(term);
      if (range.contains(result) && results.add(result) && results.size() == limit) {
        break;
      }
    }
    return new ArrayList<>(results);
  }

  /** Applies the function to the {@code stored} field's terms. */
  FieldTerms.Versions applyFunction(FieldTerms.Versions stored) {
    if (function == null) {
      return stored;
    }
    byte[][] displayed = applyToAll(stored.displayed());
    return stored.mayHaveHidden()
        ? new FieldTerms.Versions(displayed, applyToAll(stored.concurrent()))
        : new FieldTerms.Versions(displayed);
  }

  /** Changes only strings. */
  byte[] applyFunction(byte[] term) {
    return function == null || term[0] != TermCodec.STRING
        ? term
        : TermCodec.encode(Value.of(applyFunction(TermCodec.decode(term).asString())));
  }

  String applyFunction(String text) {
    return function == null ? text : TextFunctions.applyFunction(function, text);
  }

  /**
   * Too many {@code terms} are an incomplete list. It stays too long, so that its record overflows.
   */
  private byte[][] applyToAll(byte[][] terms) {
    if (terms.length > IndexTerms.MAX_TERM_COUNT) {
      return terms;
    }
    SortedSet<byte[]> results = new TreeSet<>(Arrays::compareUnsigned);
    for (byte[] term : terms) {
      results.add(applyFunction(term));
    }
    return results.toArray(byte[][]::new);
  }

  private List<byte[]> listStoredTerms(
      EntryReader reader, boolean includesConflicts, TermRange range, int limit) {
    return includesConflicts
        ? FieldTerms.listConcurrent(reader, path, range, limit)
        : FieldTerms.list(reader, path, range, limit);
  }
}
