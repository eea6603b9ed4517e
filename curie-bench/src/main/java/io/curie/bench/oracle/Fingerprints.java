package io.curie.bench.oracle;

import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;

/** Hashes of values, which the oracle keeps instead of the values. Numbers hash by value. */
final class Fingerprints {
  private static final int TYPE_BITS = 2;
  private static final long TYPE_MASK = (1 << TYPE_BITS) - 1;
  private static final long ARRAY = 1;
  private static final long OBJECT = 2;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Fingerprints() {}

  static long compute(Value value) {
    return switch (value) {
      case Value.StringValue(String text) -> combine(text.length(), text.hashCode()) << TYPE_BITS;
      case Value.NumberValue number ->
          combine(-1, number.toBigDecimal().stripTrailingZeros().hashCode()) << TYPE_BITS;
      case Value.NullValue _, Value.BooleanValue _ ->
          combine(-2, value.toString().hashCode()) << TYPE_BITS;
      case Value.ArrayValue(List<Value> elements) -> {
        long hash = -3;
        for (Value element : elements) {
          hash = combine(hash, compute(element));
        }
        yield hash << TYPE_BITS | ARRAY;
      }
      case Value.ObjectValue(Map<String, Value> members) -> {
        long hash = -4;
        for (Map.Entry<String, Value> member : members.entrySet()) {
          hash = combine(combine(hash, member.getKey().hashCode()), compute(member.getValue()));
        }
        yield hash << TYPE_BITS | OBJECT;
      }
    };
  }

  static boolean isArray(long fingerprint) {
    return (fingerprint & TYPE_MASK) == ARRAY;
  }

  private static long combine(long hash, long part) {
    return Long.rotateLeft(hash * MULTIPLIER, 31) + part * MULTIPLIER;
  }
}
