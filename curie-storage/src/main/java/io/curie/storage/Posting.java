package io.curie.storage;

/**
 * One record under one term.
 *
 * @param address the record's partition as two bytes, then its key without the table
 * @param isMultiValued whether the record has other terms in the same index
 */
record Posting(byte[] address, boolean isMultiValued) {
  int getPartition() {
    return StoreKeys.readPartition(address, 0);
  }

  /** Returns the value of this posting's row in POSTINGS. */
  byte[] encodeRowValue() {
    return new byte[isMultiValued ? 1 : 0];
  }

  static boolean isMultiValuedRow(byte[] rowValue) {
    return rowValue.length > 0;
  }
}
