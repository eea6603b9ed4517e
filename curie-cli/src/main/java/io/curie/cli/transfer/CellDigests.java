package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.SortedMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * 48-bit digests of what a context does not record about an exported row: the hidden values of its
 * conflicts and, in CSV, the cells and their traits for {@link SpreadsheetConversions}. They are
 * keyed by the cluster and the record's key, so they can be tested in any table of the cluster, and
 * a file does not disclose the values of a column that was removed from it. Immutable.
 */
final class CellDigests {
  static final CellDigests NONE = new CellDigests(new long[0]);

  private static final int DIGEST_BITS = 48;
  private static final HashFunction UNKEYED_HASH = Hashing.sipHash24();
  private static final String CONFLICT_TRAIT = "conflict";

  /** Tests what the row had when it was exported. */
  final class Matcher {
    private final HashFunction hash;

    private Matcher(HashFunction hash) {
      this.hash = hash;
    }

    /** Is always false in JSON Lines. */
    boolean hasValues(FieldPath path, List<TypedValue> values) {
      return contains(digestValues(hash, path, values));
    }

    boolean hasTrait(FieldPath path, String trait) {
      return contains(digestTrait(hash, path, trait));
    }

    boolean hasConflict(FieldPath path) {
      return hasTrait(path, CONFLICT_TRAIT);
    }

    /** Tests a conflict with its descendants, in any spelling of its numbers. */
    boolean hasConflictValues(SortedMap<FieldPath, List<TypedValue>> conflict) {
      return contains(digestConflict(hash, conflict));
    }
  }

  private final long[] sortedDigests;

  private CellDigests(long[] sortedDigests) {
    this.sortedDigests = sortedDigests;
  }

  static CellDigests create(Origin origin, String key, RecordContent content, Format format) {
    HashFunction hash = createHash(origin, key);
    LongStream.Builder digests = LongStream.builder().add(computeDigest(hash, new ByteWriter(0)));
    if (format == Format.CSV) {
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
              if (format == Format.CSV) {
                digests.add(digestValues(hash, path, values));
                SpreadsheetConversions.listTraits(EditedCells.formatText(values.getFirst()))
                    .forEach(trait -> digests.add(digestTrait(hash, path, trait)));
              }
            });
    return new CellDigests(digests.build().sorted().toArray());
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

  static CellDigests decode(ByteReader reader) {
    var digests = new long[reader.readCount()];
    Arrays.setAll(
        digests,
        _ ->
            Integer.toUnsignedLong(reader.readInt()) << 16
                | reader.readByte() << 8
                | reader.readByte());
    return new CellDigests(digests);
  }

  /**
   * Returns null unless the row was exported under {@code key} in the cluster of {@code origin}.
   */
  @Nullable Matcher findMatcher(Origin origin, String key) {
    HashFunction hash = createHash(origin, key);
    return contains(computeDigest(hash, new ByteWriter(0))) ? new Matcher(hash) : null;
  }

  boolean hasKeyTrait(String trait) {
    return contains(digestKeyTrait(trait));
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
