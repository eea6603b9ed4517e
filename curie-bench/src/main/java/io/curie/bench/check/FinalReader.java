package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Waits for the sites to converge, and adds their final state to the history. */
final class FinalReader {
  static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_ERASED_KEY_COUNT = 50;

  private final HttpTransport http;
  private final Recorder recorder;
  private final List<CheckSession> sessions;
  private List<SiteSnapshot> snapshots = List.of();
  private String failure = "";

  /** {@code sessions} has a {@link Operation#FINAL_CLIENT} for each site. */
  FinalReader(HttpTransport http, Recorder recorder, List<CheckSession> sessions) {
    this.http = http;
    this.recorder = recorder;
    this.sessions = sessions;
  }

  /** Reads all sites until they agree or the timeout passes, and checks the last reads. */
  void checkConvergence(Findings findings) throws IOException, InterruptedException {
    Polling.pollUntil(CONVERGENCE_TIMEOUT, this::readAndCompare);
    findings.check(Guarantee.CONVERGENCE, failure.isEmpty(), () -> failure);
    ConvergenceChecker.check(snapshots, findings);
  }

  /**
   * Records a read of every key that was used or exists, in every site, from the last snapshots.
   */
  void recordFinalReads() throws InterruptedException {
    History history = recorder.toHistory();
    long startMicros = recorder.getMicros();
    for (Table table : EnumSet.complementOf(EnumSet.of(Table.BACKLOG))) {
      Set<String> keys = new TreeSet<>();
      history.listOperations(table).stream()
          .filter(write -> write.kind().isWrite())
          .forEach(write -> keys.add(write.target()));
      snapshots.forEach(snapshot -> keys.addAll(snapshot.getRecords(table).keySet()));
      for (int site = 0; site < snapshots.size(); site++) {
        for (String key : keys) {
          JsonNode record =
              snapshots.get(site).getRecords(table).getOrDefault(key, NullNode.instance);
          sessions
              .get(site)
              .record(
                  site, Call.of(Call.Kind.GET, table, key), startMicros, Reply.ofSuccess(record));
        }
      }
    }
    List<String> erasedKeys =
        history.operations().stream()
            .filter(erasure -> erasure.kind() == Call.Kind.ERASE && erasure.isOk())
            .map(Operation::target)
            .distinct()
            .limit(MAX_ERASED_KEY_COUNT)
            .toList();
    for (CheckSession session : sessions.subList(0, snapshots.size())) {
      for (String key : erasedKeys) {
        session.send(Call.of(Call.Kind.UPDATE, Table.ERASURES, key).with("/set/value", "late"));
      }
    }
  }

  private boolean readAndCompare() throws InterruptedException {
    try {
      waitForReplication();
      Map<Integer, SiteSnapshot> snapshotsBySite = Collections.synchronizedMap(new TreeMap<>());
      Parallel.runAll(
          sessions.stream()
              .<Parallel.Action>map(
                  session ->
                      () ->
                          snapshotsBySite.put(session.getSite(), SiteSnapshot.read(session, http)))
              .toList());
      snapshots = List.copyOf(snapshotsBySite.values());
      failure = "";
    } catch (IOException e) {
      failure = "the final state cannot be read: " + e.getMessage();
      return false;
    }
    var differences = new Findings();
    ConvergenceChecker.check(snapshots, differences);
    return differences.listVerdicts().stream().allMatch(verdict -> verdict.violationCount() == 0);
  }

  /**
   * Waits until a new write of each site is in all sites. Equal records alone are not enough: a
   * write and its removal may both still be on their way.
   */
  private void waitForReplication() throws IOException, InterruptedException {
    for (CheckSession writer : sessions) {
      String key = "barrier" + writer.getSite();
      Call write =
          Call.of(Call.Kind.UPDATE, Table.BACKLOG, key)
              .with("/set/value", writer.createUniqueValue());
      String version = writer.sendUnrecorded(write).requireBody().path("version").asText();
      for (CheckSession reader : sessions) {
        reader
            .sendUnrecorded(Call.of(Call.Kind.GET, Table.BACKLOG, key).withAfter(version))
            .requireBody();
      }
    }
  }
}
