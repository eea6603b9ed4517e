package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.TypedValueCodec;
import io.curie.protocol.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * 48-bit digests of what a context does not record about an exported row: the hidden values of its
 * conflicts, the fields that were hidden from its token and, in CSV, the cells and their traits for
 * {@link SpreadsheetConversions}. Those of values are keyed by the cluster and the record's key, so
 * they can be tested in any table of the cluster, and a file does not disclose the values of a
 * column that was removed from it. Immutable.
 */
final class CellDigests {
  static final CellDigests NONE = new CellDigests(new long[0], "");

  /** Is no character of Base64. */
  static final char PROBE_SEPARATOR = '.';

  private static final int VALUE_PROBE_INDEX = 0;
  private static final int NAME_PROBE_INDEX = 1;
  private static final int DIGEST_BITS = 48;
  private static final HashFunction UNKEYED_HASH = Hashing.sipHash24();
  private static final String CONFLICT_TRAIT = "conflict";
  private static final String EXTRA_TRAIT = "extra";
  private static final String EMPTY_CELL_TRAIT = "empty-cell";
  private static final String HIDDEN_TRAIT = "hidden";
  private static final String UNKNOWN_HIDDEN_TRAIT = "unknown-hidden";
  private static final String READ_ONLY_TRAIT = "read-only";

  /** Tests what the row had when it was exported. */
  final class Matcher {
    private final HashFunction hash;

    private final Map<FieldPath, FieldPath> exportedPaths;

    private Matcher(HashFunction hash, Map<FieldPath, FieldPath> exportedPaths) {
      this.hash = hash;
      this.exportedPaths = exportedPaths;
    }

    /** Returns a matcher that tests each key of {@code paths} under the path that is its value. */
    Matcher withExportedPaths(Map<FieldPath, FieldPath> paths) {
      return new Matcher(hash, paths);
    }

    EncodingLosses.Probe getValueProbe() {
      return checkProbe(VALUE_PROBE_INDEX);
    }

    EncodingLosses.Probe getNameProbe() {
      return checkProbe(NAME_PROBE_INDEX);
    }

    private EncodingLosses.Probe checkProbe(int index) {
      if (!contains(digestProbe(hash, index, ""))) {
        return EncodingLosses.Probe.ABSENT;
      }
      // The text starts with a separator.
      String probe =
          Splitter.on(PROBE_SEPARATOR)
              .splitToStream(probes)
              .skip(index + 1L)
              .findFirst()
              .orElse("");
      return !probe.isEmpty() && contains(digestProbe(hash, index, probe))
          ? EncodingLosses.Probe.INTACT
          : EncodingLosses.Probe.DAMAGED;
    }

    /** Returns whether the field had no column, so that only {@code _extra} held it. */
    boolean wasExtraField(FieldPath path) {
      return hasTrait(path, EXTRA_TRAIT);
    }

    /** Returns whether only {@code _extra} held the field, because its column had another type. */
    boolean wasCellEmpty(FieldPath path) {
      return hasTrait(path, EMPTY_CELL_TRAIT);
    }

    /** Is always false in JSON Lines. */
    boolean hasValues(FieldPath path, List<TypedValue> values) {
      return contains(digestValues(hash, exportedPaths.getOrDefault(path, path), values));
    }

    boolean hasTrait(FieldPath path, String trait) {
      return contains(digestTrait(hash, exportedPaths.getOrDefault(path, path), trait));
    }

    boolean hasConflict(FieldPath path) {
      return hasTrait(path, CONFLICT_TRAIT);
    }

    /**
     * Tests a conflict or a read-only field with its descendants, in any spelling of its numbers.
     */
    boolean hasConflictValues(SortedMap<FieldPath, List<TypedValue>> conflict) {
      return contains(digestConflict(hash, conflict));
    }
  }

  private final long[] sortedDigests;
  private final String probes;

  private CellDigests(long[] sortedDigests, String probes) {
    this.probes = probes;
    this.sortedDigests = sortedDigests;
  }

  /**
   * Digests an exported row.
   *
   * @param layout null for JSON Lines
   * @param hiddenFields the top-level fields that the exporting token cannot read
   */
  static CellDigests create(
      Origin origin,
      String key,
      RecordContent content,
      @Nullable CsvLayout layout,
      List<FieldPath> hiddenFields) {
    HashFunction hash = createHash(origin, key);
    LongStream.Builder digests = LongStream.builder().add(computeDigest(hash, new ByteWriter(0)));
    if (!hiddenFields.isEmpty()) {
      digests.add(digestKeyTrait(HIDDEN_TRAIT));
      // A user's groups can hide a field in some records only.
      hiddenFields.stream()
          .filter(
              field -> content.fields().keySet().stream().noneMatch(path -> path.startsWith(field)))
          .forEach(field -> digests.add(digestFieldTrait(HIDDEN_TRAIT, field)));
    }
    if (layout != null) {
      SpreadsheetConversions.listKeyTraits(key)
          .forEach(trait -> digests.add(digestKeyTrait(trait)));
    }
    content
        .fields()
        .forEach(
            (path, values) -> {
              if (values.size() > 1) {
                digests.add(digestTrait(hash, path, CONFLICT_TRAIT));
                digests.add(digestConflict(hash, FieldPaths.getSubtree(content.fields(), path)));
              }
              if (layout != null) {
                if (!layout.hasColumn(path)) {
                  digests.add(digestTrait(hash, path, EXTRA_TRAIT));
                } else if (layout.leavesCellEmpty(path, values)) {
                  digests.add(digestTrait(hash, path, EMPTY_CELL_TRAIT));
                }
                digests.add(digestValues(hash, path, values));
                SpreadsheetConversions.listTraits(EditedCells.formatText(values.getFirst()))
                    .forEach(trait -> digests.add(digestTrait(hash, path, trait)));
              }
            });
    String probes = layout == null ? "" : addProbes(hash, content, digests);
    return new CellDigests(digests.build().sorted().toArray(), probes);
  }

  /** Adds the top-level {@code fields} of {@code content} that the row's context has not read. */
  CellDigests withReadOnlyFields(
      Origin origin, String key, RecordContent content, List<FieldPath> fields) {
    if (fields.isEmpty()) {
      return this;
    }
    HashFunction hash = createHash(origin, key);
    LongStream.Builder digests = LongStream.builder();
    Arrays.stream(sortedDigests).forEach(digests);
    for (FieldPath field : fields) {
      digests.add(digestFieldTrait(READ_ONLY_TRAIT, field));
      digests.add(digestConflict(hash, FieldPaths.getSubtree(content.fields(), field)));
    }
    return new CellDigests(digests.build().sorted().toArray(), probes);
  }

  /** Records that the exporting token may have hidden fields which its site has not reported. */
  CellDigests withUnknownHiddenFields() {
    LongStream traits =
        LongStream.of(digestKeyTrait(HIDDEN_TRAIT), digestKeyTrait(UNKNOWN_HIDDEN_TRAIT));
    return new CellDigests(
        LongStream.concat(Arrays.stream(sortedDigests), traits).sorted().toArray(), probes);
  }

  boolean hasUnknownHiddenFields() {
    return hasKeyTrait(UNKNOWN_HIDDEN_TRAIT);
  }

  /** Returns the probes of the values and the names, each after a {@link #PROBE_SEPARATOR}. */
  private static String addProbes(
      HashFunction hash, RecordContent content, LongStream.Builder digests) {
    var values = new StringBuilder();
    var names = new StringBuilder();
    content
        .fields()
        .forEach(
            (path, candidates) -> {
              values.append(EditedCells.formatText(candidates.getFirst()));
              path.segments().forEach(names::append);
            });
    List<String> probes = Stream.of(values, names).map(LegacyEncodings::createProbe).toList();
    var text = new StringBuilder();
    for (int index = 0; index < probes.size(); index++) {
      text.append(PROBE_SEPARATOR).append(probes.get(index));
      if (!probes.get(index).isEmpty()) {
        digests.add(digestProbe(hash, index, ""));
        digests.add(digestProbe(hash, index, probes.get(index)));
      }
    }
    String trimmed = CharMatcher.is(PROBE_SEPARATOR).trimTrailingFrom(text);
    // An import strips the padding of a cell, and a probe can end with a no-break space.
    return CsvText.stripPadding(trimmed).equals(trimmed) ? trimmed : trimmed + PROBE_SEPARATOR;
  }

  /** Returns the text that an encoding changes if it changes the row's values or names. */
  String getProbes() {
    return probes;
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(sortedDigests.length);
    for (long digest : sortedDigests) {
      writer
          .writeInt((int) (digest >>> 16))
          .writeByte((int) (digest >>> 8) & 0xFF)
          .writeByte((int) digest & 0xFF);
    }
  }

  static CellDigests decode(ByteReader reader, String probes) {
    var digests = new long[reader.readCount()];
    Arrays.setAll(
        digests,
        _ ->
            Integer.toUnsignedLong(reader.readInt()) << 16
                | reader.readByte() << 8
                | reader.readByte());
    return new CellDigests(digests, probes);
  }

  /**
   * Returns null unless the row was exported under {@code key} in the cluster of {@code origin}.
   */
  @Nullable Matcher findMatcher(Origin origin, String key) {
    HashFunction hash = createHash(origin, key);
    return contains(computeDigest(hash, new ByteWriter(0))) ? new Matcher(hash, Map.of()) : null;
  }

  boolean hasKeyTrait(String trait) {
    return contains(digestKeyTrait(trait));
  }

  boolean hasHiddenFields() {
    return hasKeyTrait(HIDDEN_TRAIT);
  }

  /** Returns whether {@code path} is in a field that was hidden from the exporting token. */
  boolean wasHidden(FieldPath path) {
    return contains(digestFieldTrait(HIDDEN_TRAIT, path));
  }

  /** Returns whether {@code path} is in an exported field that the row's context has not read. */
  boolean wasReadOnly(FieldPath path) {
    return contains(digestFieldTrait(READ_ONLY_TRAIT, path));
  }

  private boolean contains(long digest) {
    return Arrays.binarySearch(sortedDigests, digest) >= 0;
  }

  /** Each record has its own hash function, so equal values in two rows have different digests. */
  private static HashFunction createHash(Origin origin, String key) {
    return Hashing.sipHash24(origin.clusterSecret(), UNKEYED_HASH.hashString(key, UTF_8).asLong());
  }

  private static long digestKeyTrait(String trait) {
    return computeDigest(UNKEYED_HASH, new ByteWriter().writeString(trait));
  }

  private static long digestFieldTrait(String trait, FieldPath path) {
    return digestKeyTrait(trait + " " + path.segments().getFirst());
  }

  /** An empty {@code probe} gives the digest which records that the row had one. */
  private static long digestProbe(HashFunction hash, int index, String probe) {
    return computeDigest(hash, new ByteWriter().writeByte(3).writeByte(index).writeString(probe));
  }

  private static long digestValues(HashFunction hash, FieldPath path, List<TypedValue> values) {
    ByteWriter message = FieldPathCodec.encode(path, new ByteWriter(128).writeByte(0));
    return computeDigest(hash, message.writeList(values, TypedValueCodec::encode));
  }

  private static long digestTrait(HashFunction hash, FieldPath path, String trait) {
    ByteWriter message = FieldPathCodec.encode(path, new ByteWriter(128).writeByte(1));
    return computeDigest(hash, message.writeString(trait));
  }

  private static long digestConflict(
      HashFunction hash, SortedMap<FieldPath, List<TypedValue>> conflict) {
    ByteWriter message = new ByteWriter().writeByte(2);
    conflict.forEach(
        (path, values) ->
            FieldPathCodec.encode(path, message)
                .writeList(
                    values,
                    (value, output) ->
                        encodeByValue(value.value(), output.writeEnum(value.type()))));
    return computeDigest(hash, message);
  }

  /** Gives equal numbers one encoding, because JSON libraries rewrite 38.50 as 38.5. */
  private static void encodeByValue(Value value, ByteWriter writer) {
    switch (value) {
      case Value.NumberValue number ->
          writer.writeByte(0).writeString(number.toBigDecimal().stripTrailingZeros().toString());
      case Value.ArrayValue array ->
          writer.writeByte(1).writeList(array.elements(), CellDigests::encodeByValue);
      case Value.ObjectValue object -> {
        writer.writeByte(2).writeVarInt(object.members().size());
        object.members().forEach((name, member) -> encodeByValue(member, writer.writeString(name)));
      }
      default -> value.encode(writer.writeByte(3));
    }
  }

  private static long computeDigest(HashFunction hash, ByteWriter message) {
    return hash.hashBytes(message.array(), 0, message.size()).asLong()
        >>> (Long.SIZE - DIGEST_BITS);
  }
}
