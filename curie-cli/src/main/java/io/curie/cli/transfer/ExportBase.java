package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.MalformedDataException;
import java.util.Base64;
import java.util.List;

/**
 * What an export notes about a row: the context of its read, against which a site finds the row's
 * edits, and what the import command itself must know.
 *
 * <pre>
 * base = ("c" | "d") base64url(long(record hash) long(export id) bytes(context)
 *        list(long(path hash)) digests int(checksum)) ["." value probe ["." name probe]]
 * </pre>
 *
 * @param recordHash from {@link Origin#hashRecord}
 * @param selection the {@linkplain #hashSelection hashes} of {@code --fields}; empty for all fields
 */
record ExportBase(
    long recordHash, long exportId, byte[] context, List<Long> selection, CellDigests digests) {
  /** The column or member that holds a base. */
  static final String NAME = "_base";

  /** Stands for the base of a row that has the form of an export, but none of its own. */
  static final ExportBase MISSING = new ExportBase(0, 0, new byte[0], List.of(), CellDigests.NONE);

  /** Like {@link #MISSING}, for a record of the HTTP API, which shows no types or selection. */
  static final ExportBase UNTYPED = new ExportBase(0, 1, new byte[0], List.of(), CellDigests.NONE);

  /** Names the layout, and keeps a spreadsheet from reading the text as a number or formula. */
  private static final String PREFIX = "c";

  /** Makes 0.3.0 reject a row with hidden fields, which its {@code --replace} would remove. */
  private static final String HIDDEN_FIELDS_PREFIX = "d";

  private static final String EARLIER_PREFIX = "b";

  static List<Long> hashSelection(List<FieldPath> paths) {
    return paths.stream()
        .map(path -> Hashing.sipHash24().hashString(path.toString(), UTF_8).asLong())
        .toList();
  }

  /** Reads what {@link #format} wrote. */
  static ExportBase parse(String text) {
    if (text.startsWith(EARLIER_PREFIX)) {
      throw CurieException.invalidRequest(
          ("%s is from a release before 0.3.0; export the table again, and edit that file. To copy"
                  + " these rows to a table that lacks them, set --skip %1$s")
              .formatted(NAME));
    }
    // A legacy encoding may have changed the probes, so the checksum does not cover them.
    String encoded = Splitter.on(CellDigests.PROBE_SEPARATOR).split(text).iterator().next();
    boolean hasPrefix = text.startsWith(PREFIX) || text.startsWith(HIDDEN_FIELDS_PREFIX);
    try {
      var reader =
          new ByteReader(
              Base64.getUrlDecoder().decode(hasPrefix ? encoded.substring(PREFIX.length()) : ""));
      var base =
          new ExportBase(
              reader.readLong(),
              reader.readLong(),
              reader.readBytes(),
              reader.readList(ByteReader::readLong),
              CellDigests.decode(reader, text.substring(encoded.length())));
      if (computeChecksum(reader.array(), reader.position()) == reader.readInt()) {
        return base;
      }
    } catch (IllegalArgumentException | MalformedDataException _) {
      // It is reported like a wrong checksum.
    }
    throw CurieException.invalidRequest(
        NAME + " was changed or truncated; copy it from the export, or export the record again");
  }

  String format() {
    var writer = new ByteWriter(2 * context.length).writeLong(recordHash).writeLong(exportId);
    writer.writeBytes(context).writeList(selection, (hash, output) -> output.writeLong(hash));
    digests.encode(writer);
    writer.writeInt(computeChecksum(writer.array(), writer.size()));
    return (digests.hasHiddenFields() ? HIDDEN_FIELDS_PREFIX : PREFIX)
        + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray())
        + digests.getProbes();
  }

  boolean isMissing() {
    return context.length == 0;
  }

  /** Returns whether the row was exported from the record {@code key} of {@code origin}. */
  boolean isFrom(Origin origin, String key) {
    return !isMissing() && recordHash == origin.hashRecord(key);
  }

  /** Returns whether the export would have included a value at {@code path}. */
  boolean isSelected(FieldPath path) {
    return !digests.wasHidden(path)
        && (selection.isEmpty()
            || hashSelection(FieldPaths.listPrefixes(path)).stream().anyMatch(selection::contains));
  }

  /** Returns whether the export had {@code --fields}, or a token with hidden fields. */
  boolean isPartial() {
    return !selection.isEmpty() || digests.hasHiddenFields();
  }

  private static int computeChecksum(byte[] bytes, int length) {
    return Hashing.crc32c().hashBytes(bytes, 0, length).asInt();
  }
}
