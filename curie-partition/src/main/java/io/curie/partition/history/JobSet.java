package io.curie.partition.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import io.curie.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * A bounded superset of the jobs of some writes, as a Bloom filter whose size follows their count.
 * That size is a power of two, and a filter equals its own repetition, so any two can be combined.
 *
 * @param words the filter's bits
 */
@Encoded
public record JobSet(List<@Fixed Long> words) {
  public static final JobSet ALL = new JobSet(List.of(-1L));
  public static final JobSet EMPTY = new JobSet(List.of(0L));

  /** Up to 16,384 jobs, under 1 in 100,000 other names matches; at 65,536 jobs, 1 in 40 does. */
  private static final int MAX_WORD_COUNT = 8192;

  private static final int MIN_WORD_COUNT = 16;
  private static final int JOBS_PER_WORD = 2;
  private static final int BITS_PER_JOB = 8;

  /** The largest filter would match over a quarter of all names beyond this count. */
  static final int MAX_JOB_COUNT = 16 * MAX_WORD_COUNT;

  public JobSet {
    if (Integer.bitCount(words.size()) != 1) {
      throw new MalformedDataException("job set has word count=" + words.size());
    }
  }

  static JobSet fromNames(List<String> jobs) {
    if (jobs.isEmpty()) {
      return EMPTY;
    }
    int wordCount =
        Math.clamp(Math.ceilDiv(jobs.size(), JOBS_PER_WORD), MIN_WORD_COUNT, MAX_WORD_COUNT);
    var bits = new long[IntMath.ceilingPowerOfTwo(wordCount)];
    for (String job : jobs) {
      streamBitIndexes(job, bits.length).forEach(index -> bits[index / Long.SIZE] |= 1L << index);
    }
    return new JobSet(Longs.asList(bits));
  }

  public boolean mayContain(String job) {
    return streamBitIndexes(job, words.size())
        .allMatch(index -> (words.get(index / Long.SIZE) & 1L << index) != 0);
  }

  public JobSet union(JobSet other) {
    return combineWords(other, (left, right) -> left | right);
  }

  JobSet intersect(JobSet other) {
    return combineWords(other, (left, right) -> left & right);
  }

  private JobSet combineWords(JobSet other, LongBinaryOperator operator) {
    var bits = new long[Math.max(words.size(), other.words.size())];
    Arrays.setAll(bits, index -> operator.applyAsLong(getWord(index), other.getWord(index)));
    return new JobSet(Longs.asList(bits));
  }

  private long getWord(int index) {
    return words.get(index % words.size());
  }

  private static IntStream streamBitIndexes(String job, int wordCount) {
    return IntStream.range(0, BITS_PER_JOB)
        .map(seed -> Hashing.murmur3_32_fixed(seed).hashString(job, UTF_8).asInt())
        .map(hash -> hash & (wordCount * Long.SIZE - 1));
  }
}
