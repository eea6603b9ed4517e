package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.curie.crdt.ContextAuthenticator;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPathCodec;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Digests of the values that a row had when it was exported: the common ancestor in {@link
 * RowMerge}. They are keyed by the cluster's fingerprint, so a file does not disclose the values of
 * a column that was removed from it. Immutable.
 *
 * <p>A CSV row also has the traits of {@link SpreadsheetConversions}, and the digests of its values
 * do not depend on the table, so that its cells can be checked in any table of the cluster.
 *
 * <pre>
 * baseline = "b" base64url(48-bit digest* 48-bit checksum) ["." base64url(version)], the digests in ascending order
 * </pre>
 */
final class RowBaseline {
  /** The column or member that holds a baseline. */
  static final String NAME = "_base";

  /** Stands for the baseline of a row that has the form of an export, but none of its own. */
  static final RowBaseline MISSING = new RowBaseline(new long[0], new byte[0]);

  /** Like {@link #MISSING}, for a record of the HTTP API, which shows no types or selection. */
  static final RowBaseline UNTYPED = new RowBaseline(new long[0], new byte[0]);

  /** Keeps a spreadsheet from reading the text as a number or formula. */
  private static final String PREFIX = "b";

  private static final int DIGEST_BYTES = 6;
  private static final HashFunction UNKEYED_HASH = Hashing.sipHash24();
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Occurs among the digests if the export was limited to some fields. */
  private static final long SELECTION_MARKER = 0;

  /** Occurs among the digests of a row with traits. */
  private static final long TRAITS_MARKER = 1;

  /** Occurs among the digests of a row that names the creations of its record. */
  private static final long CREATIONS_MARKER = 2;

  private static final String CONFLICT_TRAIT = "conflict";

  /** One table of one cluster. */
  record Origin(long secret, long clusterSecret) {
    Origin(String clusterFingerprint, String table) {
      this(hashText(clusterFingerprint + "/" + table), hashText(clusterFingerprint));
    }

    /** Returns a name that does not disclose the secrets. */
    String getId() {
      return Long.toHexString(hashText(secret + "/" + clusterSecret));
    }

    private static long hashText(String text) {
      return Hashing.sha256().hashString(text, UTF_8).asLong();
    }
  }

  /** Tests the values of the record that the row was exported from. */
  final class Ancestor {
    private final Digester digester;

    private Ancestor(Digester digester) {
      this.digester = digester;
    }

    boolean hasValues(FieldPath path, List<TypedValue> values) {
      return contains(digester.digestValues(path, values));
    }

    /** Like {@link #hasValues}, but compares numbers by value. */
    boolean hasEqualValues(FieldPath path, List<TypedValue> values) {
      List<TypedValue> normalized = NumberSpellings.normalizeValues(values);
      return hasValues(path, values)
          || hasValues(path, normalized)
          || contains(digester.digestNormalizedValues(path, normalized));
    }

    /** Is always false in an export of an earlier release. */
    boolean hasConflict(FieldPath path) {
      return contains(digester.digestTrait(path, CONFLICT_TRAIT));
    }

    /** Is always false in an export of version 0.1.0. */
    boolean hasField(FieldPath path) {
      return hasValues(path, List.of());
    }

    boolean hasElement(FieldPath path, Value element) {
      return contains(digester.digestElement(path, element))
          || contains(digester.digestElement(path, NumberSpellings.normalizeValue(element)));
    }

    /**
     * Returns whether an export of version 0.1.0 has a value that none of {@code records} has. Its
     * digests show neither that value's field, nor its other spellings, nor a conflict's values.
     *
     * @param selectionDigests digests that are known to be of no value
     */
    boolean hasUnidentifiedValue(
        List<Map<FieldPath, List<TypedValue>>> records, Set<Long> selectionDigests) {
      if (version.length > 0) {
        return false;
      }
      Set<Long> identified = new HashSet<>(List.of(SELECTION_MARKER, digester.digestOrigin()));
      identified.addAll(selectionDigests);
      Map<FieldPath, List<Value>> exportedElements = new HashMap<>();
      for (Map<FieldPath, List<TypedValue>> fields : records) {
        fields.forEach(
            (path, values) -> {
              identified.add(digester.digestValues(path, values));
              for (FieldPath prefix : FieldPaths.listPrefixes(path)) {
                identified.add(digestSelectedPath(prefix));
              }
              if (values.getFirst().type() == TypedValue.Type.SET) {
                for (Value element : values.getFirst().value().asList()) {
                  long digest = digester.digestElement(path, element);
                  if (contains(digest) && identified.add(digest)) {
                    exportedElements.computeIfAbsent(path, _ -> new ArrayList<>()).add(element);
                  }
                }
              }
            });
      }
      exportedElements.forEach(
          (path, elements) -> {
            var set = new TypedValue(TypedValue.Type.SET, new Value.ArrayValue(elements));
            identified.add(digester.digestValues(path, List.of(set)));
          });
      return !Arrays.stream(digests).allMatch(identified::contains);
    }

    /** Returns whether the record with {@code context} has been deleted since the export. */
    boolean wasDeleted(byte[] context) {
      List<Integer> ids = ContextAuthenticator.findCreationIds(context);
      return ids != null
          && contains(CREATIONS_MARKER)
          && digester.digestCreations(ids).noneMatch(RowBaseline.this::contains);
    }

    /** In a row without traits, any value may have been numeric. */
    boolean hasTrait(FieldPath path, String trait) {
      return contains(TRAITS_MARKER)
          ? contains(digester.digestTrait(path, trait))
          : trait.equals(SpreadsheetConversions.NUMERIC_TRAIT);
    }
  }

  /** Each record has its own hash function, so equal values in two rows have different digests. */
  private static final class Digester {
    private final HashFunction keyedHash;

    Digester(long secret, String key) {
      keyedHash = Hashing.sipHash24(secret, UNKEYED_HASH.hashString(key, UTF_8).asLong());
    }

    private long digestOrigin() {
      return computeDigest(keyedHash, new ByteWriter(0));
    }

    private long digestValues(FieldPath path, List<TypedValue> values) {
      ByteWriter writer = encodePath(path);
      for (TypedValue value : values) {
        value.value().encode(writer.writeByte(value.type().name().charAt(0)));
      }
      return computeDigest(keyedHash, writer);
    }

    private long digestNormalizedValues(FieldPath path, List<TypedValue> values) {
      return digestTrait(path, "normalized " + digestValues(path, values));
    }

    /** A record that survived a delete has no creation id, and gets 0. */
    private LongStream digestCreations(List<Integer> ids) {
      return (ids.isEmpty() ? List.of(0) : ids)
          .stream()
              .mapToLong(
                  id -> computeDigest(keyedHash, new ByteWriter().writeByte(0).writeInt(id)));
    }

    private long digestTrait(FieldPath path, String trait) {
      return computeDigest(keyedHash, encodePath(path).writeByte(1).writeString(trait));
    }

    private long digestElement(FieldPath path, Value element) {
      ByteWriter writer = encodePath(path).writeByte(0);
      element.encode(writer);
      return computeDigest(keyedHash, writer);
    }
  }

  private final long[] digests;

  /** Of the read; empty in an export of version 0.1.0. */
  private final byte[] version;

  private RowBaseline(long[] digests, byte[] version) {
    this.version = version;
    this.digests = digests;
  }

  /** Returns the baseline of {@code content}, which holds {@code selection}, or all if null. */
  static RowBaseline create(
      Origin origin,
      String key,
      RecordContent content,
      byte[] version,
      @Nullable List<Integer> creationIds,
      @Nullable List<FieldPath> selection,
      Format format) {
    boolean hasTraits = format == Format.CSV;
    var digester = new Digester(hasTraits ? origin.clusterSecret() : origin.secret(), key);
    LongStream.Builder digests = LongStream.builder().add(digester.digestOrigin());
    if (hasTraits) {
      digests.add(TRAITS_MARKER).add(new Digester(origin.secret(), key).digestOrigin());
      SpreadsheetConversions.listKeyTraits(key)
          .forEach(trait -> digests.add(digestKeyTrait(trait)));
    }
    content
        .fields()
        .forEach(
            (path, values) -> {
              digests
                  .add(digester.digestValues(path, values))
                  .add(digester.digestValues(path, List.of()));
              if (values.size() > 1) {
                digests.add(digester.digestTrait(path, CONFLICT_TRAIT));
              }
              List<TypedValue> normalized = NumberSpellings.normalizeValues(values);
              if (!normalized.equals(values)) {
                digests.add(digester.digestNormalizedValues(path, normalized));
              }
              if (hasTraits) {
                SpreadsheetConversions.listTraits(EditedCells.formatText(values.getFirst()))
                    .forEach(trait -> digests.add(digester.digestTrait(path, trait)));
              }
              if (values.getFirst().type() == TypedValue.Type.SET) {
                for (Value element : values.getFirst().value().asList()) {
                  digests.add(digester.digestElement(path, element));
                  Value normalizedElement = NumberSpellings.normalizeValue(element);
                  if (!normalizedElement.equals(element)) {
                    digests.add(digester.digestElement(path, normalizedElement));
                  }
                }
              }
            });
    if (content.fields().values().stream()
        .flatMap(List::stream)
        .anyMatch(value -> value.type() == TypedValue.Type.COUNTER)) {
      // A nonce, so that computeId differs between two exports of one version.
      digests.add(RANDOM.nextLong(CREATIONS_MARKER + 1, 1L << (Byte.SIZE * DIGEST_BYTES)));
    }
    if (creationIds != null) {
      digests.add(CREATIONS_MARKER);
      digester.digestCreations(creationIds).forEach(digests);
    }
    if (selection != null) {
      digests.add(SELECTION_MARKER);
      selection.forEach(path -> digests.add(digestSelectedPath(path)));
    }
    return new RowBaseline(digests.build().sorted().toArray(), version);
  }

  /** Reads what {@link #format} wrote. */
  static RowBaseline parse(String text) {
    List<String> parts =
        Splitter.on('.')
            .splitToList(text.startsWith(PREFIX) ? text.substring(PREFIX.length()) : "");
    ByteBuffer bytes;
    byte[] version = {};
    try {
      bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(parts.getFirst()));
      version = parts.size() > 1 ? Base64.getUrlDecoder().decode(parts.get(1)) : version;
    } catch (IllegalArgumentException e) {
      bytes = ByteBuffer.allocate(0);
    }
    var digests = new long[Math.max(0, bytes.remaining() / DIGEST_BYTES - 1)];
    for (int index = 0; index < digests.length; index++) {
      digests[index] =
          (long) bytes.getChar() << Integer.SIZE | Integer.toUnsignedLong(bytes.getInt());
    }
    var baseline = new RowBaseline(digests, version);
    if (!baseline.format().equals(text)) {
      throw CurieException.invalidRequest(
          NAME + " was changed or truncated; copy it from the export, or export the record again");
    }
    return baseline;
  }

  String format() {
    ByteBuffer bytes = ByteBuffer.allocate(DIGEST_BYTES * (digests.length + 1));
    for (long digest : digests) {
      putDigest(digest, bytes);
    }
    putDigest(
        UNKEYED_HASH
            .newHasher()
            .putBytes(bytes.array(), 0, bytes.position())
            .putBytes(version)
            .hash()
            .asLong(),
        bytes);
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    return PREFIX
        + encoder.encodeToString(bytes.array())
        + (version.length == 0 ? "" : "." + encoder.encodeToString(version));
  }

  /** Returns an id that the copies of one exported row share. */
  long computeId() {
    return UNKEYED_HASH.hashString(format(), UTF_8).asLong();
  }

  byte[] getVersion() {
    return version;
  }

  boolean isMissing() {
    return digests.length == 0;
  }

  /** Returns null unless the row was exported from the record {@code key} of {@code origin}. */
  @Nullable Ancestor findAncestor(Origin origin, String key) {
    return contains(new Digester(origin.secret(), key).digestOrigin())
        ? findExport(origin, key)
        : null;
  }

  /** Like {@link #findAncestor}, but a CSV row may be from any table of the cluster. */
  @Nullable Ancestor findExport(Origin origin, String key) {
    var digester =
        new Digester(contains(TRAITS_MARKER) ? origin.clusterSecret() : origin.secret(), key);
    return contains(digester.digestOrigin()) ? new Ancestor(digester) : null;
  }

  /** Is false in an export of an earlier release. */
  boolean hasTraits() {
    return contains(TRAITS_MARKER);
  }

  boolean hasSelection() {
    return contains(SELECTION_MARKER);
  }

  List<Long> listSharedDigests(RowBaseline other) {
    return Arrays.stream(digests).filter(other::contains).boxed().toList();
  }

  boolean hasKeyTrait(String trait) {
    return contains(digestKeyTrait(trait));
  }

  private static long digestKeyTrait(String trait) {
    return computeDigest(UNKEYED_HASH, new ByteWriter().writeByte(0).writeString(trait));
  }

  /** Returns whether the export would have included a value at {@code path}. */
  boolean isSelected(FieldPath path) {
    return !hasSelection()
        || FieldPaths.listPrefixes(path).stream()
            .anyMatch(prefix -> contains(digestSelectedPath(prefix)));
  }

  private static long digestSelectedPath(FieldPath path) {
    return computeDigest(UNKEYED_HASH, encodePath(path));
  }

  private boolean contains(long digest) {
    return Arrays.binarySearch(digests, digest) >= 0;
  }

  private static ByteWriter encodePath(FieldPath path) {
    var writer = new ByteWriter(128);
    FieldPathCodec.encode(path, writer);
    return writer;
  }

  private static long computeDigest(HashFunction hash, ByteWriter message) {
    return hash.hashBytes(message.array(), 0, message.size()).asLong()
        >>> (Long.SIZE - Byte.SIZE * DIGEST_BYTES);
  }

  private static void putDigest(long digest, ByteBuffer bytes) {
    bytes.putChar((char) (digest >>> Integer.SIZE)).putInt((int) digest);
  }
}
