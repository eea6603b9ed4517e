package io.curie.cli.transfer;

import io.curie.protocol.ByteWriter;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.TypedValueCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Hashes of some values that an imported row left in its record, and of the paths that it cleared.
 */
record RowEffect(List<Integer> valueHashes, List<Integer> clearedPathHashes) {
  private static final int MAX_HASH_COUNT = 100;

  /** Hashes the fields in which {@code after} differs from {@code before}. */
  static RowEffect create(RecordContent before, RecordContent after) {
    return new RowEffect(
        after.fields().entrySet().stream()
            .filter(field -> !field.getValue().equals(before.fields().get(field.getKey())))
            .map(RowEffect::hashField)
            .limit(MAX_HASH_COUNT)
            .toList(),
        before.fields().keySet().stream()
            .filter(path -> !after.fields().containsKey(path))
            .map(RowEffect::hashPath)
            .limit(MAX_HASH_COUNT)
            .toList());
  }

  boolean isVisibleIn(RecordContent stored) {
    return stored.fields().entrySet().stream()
            .map(RowEffect::hashField)
            .collect(Collectors.toSet())
            .containsAll(valueHashes)
        && stored.fields().keySet().stream()
            .noneMatch(path -> clearedPathHashes.contains(hashPath(path)));
  }

  private static int hashField(Map.Entry<FieldPath, List<TypedValue>> field) {
    byte[] values =
        new ByteWriter().writeList(field.getValue(), TypedValueCodec::encode).toByteArray();
    return 31 * hashPath(field.getKey()) + Arrays.hashCode(values);
  }

  private static int hashPath(FieldPath path) {
    return path.toString().hashCode();
  }
}
