package io.curie.crdt;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how many bytes of a fragmented record a change or a read decodes, without decoding
 * them. No result depends on the estimates.
 */
public final class ChangeCost {
  private ChangeCost() {}

  /** Estimates evaluating {@code mutation} as {@code actor}, and applying its delta. */
  public static long estimateBytes(CrdtRecord record, Mutation mutation, int actor) {
    if (!record.isFragmented()
        || mayRewrite(record, actor)
        || !(Mutation.withoutHistory(mutation) instanceof Mutation.Edit edit)
        || edit.keep()
        || edit.edits().stream().anyMatch(FieldEdit.Discard.class::isInstance)) {
      return record.getSizeBytes();
    }
    return sumFragmentBytes(
        record,
        edit.edits().stream()
            .filter(each -> !(each instanceof FieldEdit.EditElements))
            .map(each -> EntryKey.encodePath(each.path()))
            .toList());
  }

  /** Estimates the deltas of {@code mutation}, each of which may decode the whole record. */
  public static long estimateDeltaCount(Mutation mutation) {
    return switch (Mutation.unwrap(mutation)) {
      case Mutation.Import imported -> imported.row().content().estimateStepCount();
      case Mutation.Copy part -> part.steps().size();
      case Mutation.Revert revert -> revert.deltaCount();
      default -> 1;
    };
  }

  /** Estimates applying {@code delta}, whose own size is included. */
  public static long estimateBytes(CrdtRecord record, Delta delta) {
    boolean isRewritten =
        !record.isFragmented()
            || mayRewrite(record, delta.getDot().actor())
            || delta.isErasure()
            || delta.hasKind(EntryKey.RESOLUTION);
    return delta.estimateSize()
        + (isRewritten
            ? record.getSizeBytes()
            : sumFragmentBytes(record, delta.listClearedPrefixes()));
  }

  /** Estimates rendering {@code fields}, or all if that is null or empty. */
  public static long estimateReadBytes(CrdtRecord record, @Nullable List<FieldPath> fields) {
    return fields == null || fields.isEmpty() || !record.isFragmented()
        ? record.getSizeBytes()
        : sumFragmentBytes(record, fields.stream().map(EntryKey::encodePath).toList());
  }

  /** Fragments refer to actors by their index in the frontier. */
  private static boolean mayRewrite(CrdtRecord record, int actor) {
    return record.getFrontier().get(actor) == 0;
  }

  private static long sumFragmentBytes(CrdtRecord record, List<byte[]> prefixes) {
    EntryReader reader = record.openReader();
    long sizeBytes = 0;
    for (byte[] prefix : prefixes) {
      if (prefix.length == 0 || sizeBytes >= record.getSizeBytes()) {
        return record.getSizeBytes();
      }
      int position = reader.findPosition(prefix, 0, prefix.length);
      while (reader.startsWith(position, prefix, 0, prefix.length)) {
        int index = EntryReader.getFragmentIndex(position);
        sizeBytes += reader.getFragment(index).getBytes().length;
        position = (index + 1) * Fragment.MAX_ENTRY_COUNT;
      }
    }
    return sizeBytes;
  }
}
