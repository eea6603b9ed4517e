package io.curie.crdt;

import io.curie.crdt.FragmentArray.Replacement;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import java.util.List;

/**
 * The entries of a record that exceeds one fragment. Immutable: applying a delta rewrites only the
 * fragments that it touches and shares the others.
 *
 * <pre>
 * fragment list = summary vector(oldest sequences) list(bytes(fragment))
 * </pre>
 *
 * @param byteCount the total length of {@code fragments}
 * @param oldestSequences for each actor with an entry, a lower bound of its entries' sequences. It
 *     was exact at some time since the record was last empty.
 */
record FragmentList(
    FragmentArray fragments,
    Summary summary,
    ContentDigest contentDigest,
    int byteCount,
    VersionVector oldestSequences) {
  static FragmentList of(List<Entry> entries, VersionVector actors) {
    VersionVector oldest = VersionVector.EMPTY;
    for (Entry entry : entries) {
      oldest = oldest.withAtMost(entry.getDot().actor(), entry.getDot().sequence());
    }
    return of(Fragments.encodeFragments(entries, actors), Summary.of(entries), oldest);
  }

  static FragmentList decode(ByteReader reader) {
    Summary summary = SummaryCodec.decode(reader);
    VersionVector oldest = VersionVector.decode(reader);
    List<byte[]> fragments = reader.readList(ByteReader::readBytes);
    if (fragments.isEmpty()) {
      throw new MalformedDataException("fragmented record has no fragment");
    }
    return of(fragments, summary, oldest);
  }

  void encode(ByteWriter writer) {
    SummaryCodec.encode(summary, writer);
    oldestSequences.encode(writer);
    writer.writeList(fragments, (fragment, output) -> output.writeBytes(fragment));
  }

  int getEntryCount() {
    return summary.visibleCount() + summary.orphanCount();
  }

  /** Returns whether one fragment would hold the entries, with room to grow. */
  boolean isSmall() {
    return fragments.size() < 2
        || (getEntryCount() <= Fragment.MAX_ENTRY_COUNT * 3 / 4
            && byteCount <= Fragments.MAX_BYTES * 3 / 4);
  }

  /**
   * Returns the list with {@code replacements}. {@code before} and {@code after} have the entries
   * that those change, and both have the unchanged entries next to them.
   */
  FragmentList replace(
      List<Replacement> replacements,
      List<Entry> before,
      List<Entry> after,
      VersionVector newOldestSequences) {
    int newByteCount = byteCount;
    for (Replacement replacement : replacements) {
      newByteCount += getByteCount(replacement.fragments());
      for (int index = replacement.start(); index < replacement.end(); index++) {
        newByteCount -= fragments.get(index).length;
      }
    }
    return new FragmentList(
        fragments.replace(replacements),
        summary.replace(Summary.of(before), Summary.of(after)),
        contentDigest.replace(before, after),
        newByteCount,
        newOldestSequences);
  }

  private static FragmentList of(List<byte[]> fragments, Summary summary, VersionVector oldest) {
    return new FragmentList(
        FragmentArray.copyOf(fragments),
        summary,
        new ContentDigest(),
        getByteCount(fragments),
        oldest);
  }

  private static int getByteCount(List<byte[]> fragments) {
    int byteCount = 0;
    for (int index = 0; index < fragments.size(); index++) {
      byteCount += fragments.get(index).length;
    }
    return byteCount;
  }
}
