package io.curie.crdt;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A job's form only overrules the {@linkplain Counters bases} of other writers, instead of removing
 * them. Its revert could restore one only under a new dot, which a removal that had observed the
 * original would miss.
 */
final class JobBases {
  private JobBases() {}

  /** Returns a positive number. */
  static long computeJobId(String job) {
    return (Hashing.sha256().hashUnencodedChars(job).asLong() >>> 1) | 1;
  }

  /** Returns the {@code delta} of a write of {@code job} to {@code record}, as a job writes it. */
  static Delta keepForeignBases(Delta delta, CrdtRecord record, String job) {
    if (!delta.hasKind(EntryKey.COUNTER)
        || delta.listEntries().stream().noneMatch(Counters::isBase)) {
      return delta;
    }
    long jobId = computeJobId(job);
    List<Entry> entries = new ArrayList<>();
    List<Entry> kept = new ArrayList<>();
    for (Entry entry : delta.listEntries()) {
      if (!Counters.isBase(entry)) {
        entries.add(entry);
        continue;
      }
      byte[] path = entry.copyPrefix(entry.pathLength());
      entries.add(
          Counters.createBase(
              path,
              Counters.getAmount(entry),
              Counters.listIncludedFloors(entry),
              BaseTerms.of(entry).withJob(jobId, null),
              entry.stamp()));
      kept.addAll(
          selectKept(record.openReader().list(Counters.createAssignmentPrefix(path)), jobId));
    }
    Set<ByteBuffer> keptKeys =
        kept.stream()
            .map(base -> ByteBuffer.wrap(base.copyPrefix(base.keyLength())))
            .collect(Collectors.toSet());
    List<byte[]> prefixes = delta.listClearedPrefixes();
    prefixes.removeIf(prefix -> keptKeys.contains(ByteBuffer.wrap(prefix)));
    return delta.replaceContent(prefixes, entries);
  }

  /** Keeps the users' bases, and of a series of other jobs only the last, which bounds them. */
  private static List<Entry> selectKept(List<Entry> assignments, long jobId) {
    List<Entry> foreign =
        Entries.filter(
            assignments, entry -> Counters.isBase(entry) && BaseTerms.of(entry).jobId() != jobId);
    Set<Entry> overruled = findSuccessors(foreign).keySet();
    return Entries.filter(
        foreign, base -> BaseTerms.of(base).jobId() == 0 || !overruled.contains(base));
  }

  /** Returns, for each overruled base among {@code assignments}, the base that counts instead. */
  static Map<Entry, Entry> findSuccessors(List<Entry> assignments) {
    Map<Entry, Entry> successors = new TreeMap<>();
    List<Entry> bases = Entries.filter(assignments, Counters::isBase);
    for (Entry successor : bases.size() < 2 ? List.<Entry>of() : bases) {
      BaseTerms terms = BaseTerms.of(successor);
      for (Entry base : terms.jobId() == 0 ? List.<Entry>of() : bases) {
        // A base has the dot of its form's increment.
        if (BaseTerms.containsIncrement(terms.spans(), base.getDot())) {
          successors.put(base, successor);
        }
      }
    }
    successors.replaceAll((_, successor) -> findLastSuccessor(successor, successors));
    return successors;
  }

  /** Two branches of a rollback can share sequences, so the search guards against a cycle. */
  private static Entry findLastSuccessor(Entry base, Map<Entry, Entry> successors) {
    Set<Entry> visited = new TreeSet<>();
    Entry last = base;
    while (visited.add(last)) {
      last = successors.getOrDefault(last, last);
    }
    return last;
  }
}
