package io.curie.crdt;

/**
 * Classifies the entries of a {@link Fragment} by their keys. Each component is a bit set of their
 * indexes. The three kinds include only entries of a top-level field whose name has under 128
 * bytes.
 *
 * @param fieldStarts the entries that do not continue their predecessor's top-level field, and all
 *     with a longer name or an empty path
 * @param increments see {@link Counters#isSmallTotal}
 * @param others the entries that belong to a field, and have none of the three kinds
 */
record FragmentShape(
    long fieldStarts, long registers, long elements, long increments, long others) {
  static FragmentShape of(Fragment fragment) {
    byte[] bytes = fragment.getBytes();
    long fieldStarts = 0;
    long registers = 0;
    long elements = 0;
    long increments = 0;
    long fields = 0;
    for (int index = 0; index < fragment.size(); index++) {
      long bit = 1L << index;
      int offset = fragment.getKeyOffset(index);
      int keyEnd = fragment.getValueOffset(index);
      int kindOffset = offset + EntryKey.SHORT_NAME_OFFSET + bytes[offset + 1];
      fields |= bytes[offset] == EntryKey.CHILD ? bit : 0;
      if (bytes[offset] != EntryKey.CHILD || bytes[offset + 1] < 0 || kindOffset >= keyEnd) {
        fieldStarts |= bit;
        continue;
      }
      if (index == 0
          || !EntryKey.shareTopLevelField(bytes, fragment.getKeyOffset(index - 1), bytes, offset)) {
        fieldStarts |= bit;
      }
      if (kindOffset + 1 == keyEnd) {
        registers |= bytes[kindOffset] == EntryKey.REGISTER ? bit : 0;
      } else if (bytes[kindOffset] == EntryKey.ELEMENT) {
        elements |= bit;
      } else if (Counters.isSmallTotal(bytes, kindOffset, keyEnd, fragment.getEndOffset(index))) {
        increments |= bit;
      }
    }
    return new FragmentShape(
        fieldStarts,
        registers,
        elements,
        increments,
        fields & ~(registers | elements | increments));
  }

  /**
   * Returns the index after the field that starts at {@code index}, in a fragment of {@code size}.
   */
  int findFieldEnd(int index, int size) {
    return Math.min(size, index + 1 + Long.numberOfTrailingZeros(fieldStarts >>> index >>> 1));
  }

  /** See {@link Fragment#getPlainEntries}. */
  long getPlainEntries(int size) {
    return registers & fieldStarts & (fieldStarts >>> 1 | 1L << (size - 1));
  }
}
