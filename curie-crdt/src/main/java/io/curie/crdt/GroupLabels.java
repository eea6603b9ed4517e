package io.curie.crdt;

import io.curie.protocol.DateBucket;
import io.curie.protocol.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps encoded values to the encoded labels of their groups. Thread-safe. */
final class GroupLabels {
  private static final byte[] NULL = {TermCodec.NULL};

  private record LabeledDay(String day, byte[] label) {}

  private final @Nullable DateBucket bucket;
  private final byte[][] bounds;

  /** Sorted timestamps mostly share their day. A race between threads only repeats work. */
  private @Nullable LabeledDay lastDay;

  /** The arguments are those of a {@link io.curie.protocol.Grouping}. */
  GroupLabels(@Nullable DateBucket bucket, List<Value> bounds) {
    this.bucket = bucket;
    this.bounds = new byte[bounds.size()][];
    Arrays.setAll(this.bounds, index -> TermCodec.encode(bounds.get(index)));
  }

  byte[] getLabel(byte[] value) {
    if (bucket != null) {
      return value[0] == TermCodec.STRING
          ? getPeriod(bucket, TermCodec.decode(value).asString())
          : NULL;
    }
    if (bounds.length == 0) {
      return value;
    }
    int index = Arrays.binarySearch(bounds, value, Arrays::compareUnsigned);
    return index == -1 || !TermCodec.NUMBERS.contains(value)
        ? NULL
        : bounds[index >= 0 ? index : -index - 2];
  }

  private byte[] getPeriod(DateBucket period, String text) {
    if (!DateBucket.hasDateSyntax(text)) {
      return NULL;
    }
    LabeledDay labeled = lastDay;
    if (labeled == null || !text.startsWith(labeled.day)) {
      String day = text.substring(0, DateBucket.DATE_LENGTH);
      labeled = new LabeledDay(day, TermCodec.encode(Value.from(period.findLabel(day))));
      lastDay = labeled;
    }
    return labeled.label;
  }
}
