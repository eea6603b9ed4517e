package io.curie.crdt;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import java.math.BigInteger;

/** The sum of the increments of a counter's run up to {@code sequence}. */
record RunPoint(long sequence, BigInteger amount) {
  static final RunPoint START = new RunPoint(0, BigInteger.ZERO);

  /** Returns the point of a total or a floor. */
  static RunPoint of(Entry entry) {
    return new RunPoint(Counters.getLastSequence(entry), Counters.getAmount(entry));
  }

  RunPoint max(RunPoint other) {
    return sequence >= other.sequence ? this : other;
  }

  RunPoint min(RunPoint other) {
    return sequence <= other.sequence ? this : other;
  }

  RunPoint subtract(BigInteger offset) {
    return new RunPoint(sequence, amount.subtract(offset));
  }

  void encode(ByteWriter writer) {
    writer.writeVarLong(sequence).writeBytes(amount.toByteArray());
  }

  static RunPoint decode(ByteReader reader) {
    return new RunPoint(reader.readVarLong(), Counters.decodeAmount(reader));
  }
}
