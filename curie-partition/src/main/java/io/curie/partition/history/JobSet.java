package io.curie.partition.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.curie.protocol.Encoded;
import io.curie.protocol.Encoded.Fixed;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded superset of the jobs of some writes.
 *
 * @param hashes the sorted hashes of their names, or null for all jobs
 */
@Encoded
public record JobSet(@Nullable List<@Fixed Integer> hashes) {
  public static final JobSet ALL = new JobSet(null);
  public static final JobSet EMPTY = new JobSet(List.of());

  /** A larger set becomes {@link #ALL}. */
  static final int MAX_JOB_COUNT = 1024;

  static JobSet fromNames(List<String> jobs) {
    return fromHashes(jobs.stream().map(JobSet::hashName));
  }

  public boolean mayContain(String job) {
    return hashes == null || hashes.contains(hashName(job));
  }

  public JobSet union(JobSet other) {
    return hashes == null || other.hashes == null
        ? ALL
        : fromHashes(Stream.concat(hashes.stream(), other.hashes.stream()));
  }

  JobSet intersect(JobSet other) {
    if (hashes == null || other.hashes == null) {
      return hashes == null ? other : this;
    }
    return fromHashes(hashes.stream().filter(other.hashes::contains));
  }

  private static JobSet fromHashes(Stream<Integer> hashes) {
    List<Integer> sorted = hashes.distinct().sorted().toList();
    return sorted.size() > MAX_JOB_COUNT ? ALL : new JobSet(sorted);
  }

  private static int hashName(String job) {
    return Hashing.murmur3_32_fixed().hashString(job, UTF_8).asInt();
  }
}
