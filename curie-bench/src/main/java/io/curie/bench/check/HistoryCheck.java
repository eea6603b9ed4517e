package io.curie.bench.check;

import io.curie.bench.driver.Endpoints;
import io.curie.support.Parallel;
import io.curie.support.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run: creates tables, applies load and faults, waits for convergence, and checks. */
public final class HistoryCheck {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STEP_DELAY = Duration.ofMillis(10);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);
  private static final Duration FEED_TIMEOUT = Duration.ofMinutes(1);
  private static final int LARGE_SITE_SIZE = 7;
  private static final long QUERY_STALENESS_MICROS = 1_000_000;
  private static final List<CheckSession.Mode> MODES = List.of(CheckSession.Mode.values());

  /** A step of a workload: one call, or a few that depend on each other. */
  @FunctionalInterface
  private interface Step {
    void run(CheckSession session) throws InterruptedException;
  }

  private final CheckOptions options;
  private final int siteCount;
  private final HttpTransport http;
  private final JavaTransport javaClients;
  private final Recorder recorder;
  private final Findings findings = new Findings();
  private final RollbackChecker rollbacks = new RollbackChecker();
  private final Random seeds;
  private final CaseWorkload cases = new CaseWorkload();
  private final BatchWorkload batches = new BatchWorkload();
  private final List<CheckSession> finalSessions = new ArrayList<>();
  private @Nullable MovingFeedWorkload movingFeed;
  private final List<CheckSession> feedSessions = new ArrayList<>();
  private int sessionCount;
  private volatile boolean isLoadStopped;

  private HistoryCheck(
      CheckOptions options,
      int siteCount,
      HttpTransport http,
      JavaTransport javaClients,
      Recorder recorder) {
    this.options = options;
    this.siteCount = siteCount;
    this.http = http;
    this.javaClients = javaClients;
    this.recorder = recorder;
    seeds = new Random(options.seed());
    addFinalSessions(siteCount);
  }

  private void addFinalSessions(int newSiteCount) {
    for (int site = finalSessions.size(); site < newSiteCount; site++) {
      finalSessions.add(
          new CheckSession(
              Operation.FINAL_CLIENT,
              site,
              CheckSession.Mode.HTTP_WITH_RETRIES,
              http,
              recorder,
              seeds.nextLong()));
    }
  }

  /**
   * Runs the check. It leaves its tables, whose names start with {@code check_}, in the cluster.
   *
   * @param cluster where to inject faults; null if they come from outside
   * @param progress receives a line for each phase and fault
   * @throws IOException if the cluster is not healthy at the start, or the history cannot be saved
   */
  public static CheckReport run(
      Endpoints endpoints,
      @Nullable ManagedCluster cluster,
      CheckOptions options,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    String tablePrefix = "check_" + UUID.randomUUID().toString().substring(0, 8) + "_";
    progress.accept(
        "seed " + options.seed() + ", tables " + tablePrefix + "*, start " + Instant.now());
    var recorder = new Recorder(progress);
    try (var http = new HttpTransport(endpoints, tablePrefix);
        var javaClients = new JavaTransport(endpoints, tablePrefix)) {
      return new HistoryCheck(options, endpoints.urlsBySite().size(), http, javaClients, recorder)
          .runPhases(cluster);
    }
  }

  static void checkHistory(
      History history, boolean areFaultsKnown, Staleness staleness, Findings findings) {
    OutcomeChecker.check(history, areFaultsKnown, findings);
    LinearizabilityChecker.check(history, findings);
    CausalChecker.check(history, findings);
    EditChecker.check(history, findings);
    CounterChecker.check(history, findings);
    BatchChecker.check(history, findings);
    ErasureChecker.check(history, findings);
    IndexChecker.check(history, new Staleness(0, staleness.remoteMicros()), findings);
    LookupChecker.check(history, staleness, findings);
    ContextChecker.check(history, findings);
    ChangeFeedChecker.check(history, areFaultsKnown, findings);
  }

  private CheckReport runPhases(@Nullable ManagedCluster cluster)
      throws IOException, InterruptedException {
    createTables();
    writeFixedCases();
    SearchWorkload.createIndex(finalSessions.getFirst());
    SnapshotWorkload.createIndex(finalSessions.getFirst());
    var snapshots = new SnapshotWorkload(http, recorder, findings);
    var sources = new SourceWorkload(findings);
    SourceWorkload.declareTypes(finalSessions);
    var audits = new AuditWorkload();
    AuditWorkload.enableHistory(finalSessions);
    var reverts = new RevertWorkload(http, recorder, findings);
    if (options.sendsReverts()) {
      RevertWorkload.createRecords(finalSessions);
    }
    var access = new AccessWorkload(http, recorder, findings);
    access.createToken(finalSessions.getFirst(), options.duration());
    FaultScheduler faultScheduler =
        cluster == null ? null : new FaultScheduler(cluster, options, http, recorder, findings);
    recorder.printProgress("the load starts");
    List<Parallel.Action> tasks = createClients();
    for (int site = 0; site < siteCount; site++) {
      tasks.add(repeatStep(createSession(site, 0), access::runStep));
      tasks.add(repeatStep(createSession(site, 1), sources::runStep));
      tasks.add(repeatStep(createSession(site, 1), snapshots::runStep));
      tasks.add(repeatStep(createSession(site, 1), audits::runStep));
      tasks.add(repeatStep(createSession(site, 1), SearchWorkload::runStep));
    }
    for (int site = 0; options.sendsReverts() && site < siteCount; site++) {
      tasks.add(repeatStep(createSession(site, 1), reverts::runStep));
    }
    tasks.add(() -> injectFaults(faultScheduler));
    tasks.add(
        () -> {
          Thread.sleep(options.duration().dividedBy(2));
          defineLateIndex();
        });
    Parallel.runAll(tasks);
    if (cluster != null) {
      addFinalSessions(cluster.getEndpoints().urlsBySite().size());
    }

    recorder.printProgress("the load has stopped; waiting for all nodes");
    findings.check(
        Guarantee.RECOVERY,
        waitUntilHealthy(),
        () -> "a site is not healthy " + STARTUP_TIMEOUT + " after the load");
    defineLateIndex();
    long convergenceStartMicros = recorder.getMicros();
    var finalReader = new FinalReader(http, recorder, finalSessions);
    finalReader.checkConvergence(findings);
    double convergenceSeconds = (recorder.getMicros() - convergenceStartMicros) / 1e6;
    readFeedsToTheirEnds();
    finalReader.recordFinalReads();
    for (CheckSession session : finalSessions) {
      SearchWorkload.compareWithScan(session, findings);
      sampleStatus(session);
      sources.checkRecords(session);
      batches.readAllGroups(session);
    }

    History history = recorder.toHistory();
    rollbacks.checkStatuses(history.faults(), findings);
    snapshots.checkExpiries(history, cluster != null);
    audits.checkHistories(finalSessions, history.faults(), findings);
    if (options.sendsReverts()) {
      reverts.checkRecords(finalSessions, history.faults());
    }
    recorder.printProgress("checking " + history.operations().size() + " operations");
    if (options.historyFile() != null) {
      history.write(options.historyFile());
    }
    checkHistory(
        history,
        cluster != null,
        new Staleness(getLocalStalenessMicros(), QUERY_STALENESS_MICROS),
        findings);
    return new CheckReport(
        options.seed(),
        countOutcomes(history),
        convergenceSeconds,
        faultScheduler == null ? List.of() : faultScheduler.listFailovers(),
        findings.listVerdicts());
  }

  private void readFeedsToTheirEnds() throws IOException, InterruptedException {
    for (int site = siteCount; site < finalSessions.size(); site++) {
      feedSessions.add(createSession(site, 1));
    }
    for (CheckSession session : feedSessions) {
      findings.check(
          Guarantee.CHANGE_FEED,
          Polling.pollUntil(FEED_TIMEOUT, () -> cases.readChanges(session)),
          () -> "the feed of site " + session.getSite() + " does not end");
    }
    findings.check(
        Guarantee.CHANGE_FEED,
        Polling.pollUntil(FEED_TIMEOUT, Objects.requireNonNull(movingFeed)::readFinalPages),
        () -> "the feed that moves between sites does not end");
  }

  private static SortedMap<String, Long> countOutcomes(History history) {
    return history.operations().stream()
        .filter(operation -> !operation.isFinal())
        .collect(
            Collectors.groupingBy(
                operation -> operation.isOk() ? "ok" : operation.error(),
                TreeMap::new,
                Collectors.counting()));
  }

  private void sampleStatus(CheckSession session) throws InterruptedException {
    long startMicros = recorder.getMicros();
    Reply reply = http.readStatus(session.getSite());
    if (reply.isOk()) {
      rollbacks.recordStatus(session.getSite(), startMicros, recorder.getMicros(), reply.body());
    }
    Thread.sleep(STATUS_INTERVAL);
  }

  private long getLocalStalenessMicros() {
    int temporaryNodeCount = options.faults().contains(FaultKind.MEMBERSHIP) ? 1 : 0;
    boolean hasLargeSite =
        IntStream.range(0, siteCount)
            .anyMatch(site -> http.listUrls(site).size() + temporaryNodeCount >= LARGE_SITE_SIZE);
    return hasLargeSite ? QUERY_STALENESS_MICROS : 0;
  }

  private void createTables() throws IOException, InterruptedException {
    if (!waitUntilHealthy()) {
      throw new IOException("not all nodes are reachable and healthy after " + STARTUP_TIMEOUT);
    }
    CheckSession first = finalSessions.getFirst();
    List<Call> readinessProbes = new ArrayList<>(List.of(CaseWorkload.createFullQuery()));
    for (Table table : Table.values()) {
      Call declaration = Call.of(Call.Kind.PUT_TABLE, table, "");
      first
          .sendUnrecorded(
              table.hasSafeWrites() ? declaration : declaration.with("/require_context", false))
          .requireBody();
      readinessProbes.add(Call.of(Call.Kind.GET, table, "absent"));
    }
    first.sendUnrecorded(CaseWorkload.createIndexDefinition(CaseWorkload.INDEX)).requireBody();
    for (String field : LookupWorkload.FIELDS) {
      first.sendUnrecorded(LookupWorkload.createIndexDefinition(field)).requireBody();
      readinessProbes.add(LookupWorkload.createLookup(Call.Kind.QUERY, field, "absent"));
    }
    for (CheckSession session : finalSessions) {
      for (Call probe : readinessProbes) {
        if (!Polling.pollUntil(STARTUP_TIMEOUT, () -> session.sendUnrecorded(probe).isOk())) {
          throw new IOException("site " + session.getSite() + " does not serve " + probe.table());
        }
      }
    }
  }

  /** Returns once the queries of every site include the fixed cases. */
  private void writeFixedCases() throws IOException, InterruptedException {
    Call get = CaseWorkload.writeFixedRecords(createSession(0, 1));
    for (CheckSession session : finalSessions) {
      if (!Polling.pollUntil(
          STARTUP_TIMEOUT, () -> session.sendUnrecorded(get).body().has("fields"))) {
        throw new IOException("site " + session.getSite() + " lacks the writes of site 0");
      }
    }
    TimeUnit.MICROSECONDS.sleep(QUERY_STALENESS_MICROS);
  }

  /** A failure is harmless while the load runs, and later shows in the final comparison. */
  private void defineLateIndex() throws InterruptedException {
    finalSessions
        .getLast()
        .sendUnrecorded(CaseWorkload.createIndexDefinition(CaseWorkload.LATE_INDEX));
  }

  private boolean waitUntilHealthy() throws IOException, InterruptedException {
    for (CheckSession session : finalSessions) {
      if (!Polling.pollUntil(STARTUP_TIMEOUT, () -> http.isHealthy(session.getSite()))) {
        return false;
      }
    }
    return true;
  }

  private void injectFaults(@Nullable FaultScheduler faultScheduler) throws InterruptedException {
    try {
      if (faultScheduler == null) {
        Thread.sleep(options.duration());
      } else {
        faultScheduler.run(recorder.getMicros() + options.duration().toMillis() * 1000);
      }
    } catch (IOException e) {
      findings.check(Guarantee.RECOVERY, false, () -> "the faults ended early: " + e.getMessage());
      recorder.printProgress("the faults ended early: " + e.getMessage());
    } finally {
      isLoadStopped = true;
    }
  }

  /** A step that often waits has clients of its own, so that it does not stall the others. */
  private List<Parallel.Action> createClients() {
    var causal = new CausalWorkload(siteCount, siteCount * (options.clientCount() + MODES.size()));
    List<Step> mixedSteps =
        List.of(
            RegisterWorkload::runStep,
            RegisterWorkload::runStep,
            MergeWorkload::runStep,
            MergeWorkload::runStep,
            MergeWorkload::runBulkStep,
            MergeWorkload::runInsertStep,
            MergeWorkload::runErasureStep,
            causal::runStep,
            causal::runStep,
            cases::runStep,
            cases::runStep);
    List<Parallel.Action> clients = new ArrayList<>();
    for (int site = 0; site < siteCount; site++) {
      for (int index = 0; index < options.clientCount(); index++) {
        clients.add(
            repeatStep(
                createSession(site, index),
                session -> session.drawElement(mixedSteps).run(session)));
      }
      for (int index = 0; index < MODES.size(); index++) {
        clients.add(repeatStep(createSession(site, index), causal::runMigrationStep));
      }
    }
    var lookups = new LookupWorkload(siteCount);
    var contexts = new ContextWorkload(siteCount);
    for (int site = 0; site < siteCount; site++) {
      for (int index = 0; index < MODES.size(); index++) {
        clients.add(repeatStep(createSession(site, index), lookups::runStep));
        clients.add(repeatStep(createSession(site, index), FormWorkload::runStep));
        clients.add(repeatStep(createSession(site, index), batches::runStep));
      }
      clients.add(repeatStep(createSession(site, site), contexts::runStep));
      feedSessions.add(createSession(site, site));
      clients.add(repeatStep(feedSessions.getLast(), cases::readChanges));
      clients.add(repeatStep(createSession(site, 0), MergeWorkload::runBacklogStep));
      clients.add(repeatStep(finalSessions.get(site), this::sampleStatus));
    }
    List<CheckSession> sessions =
        IntStream.range(0, siteCount).mapToObj(site -> createSession(site, 0)).toList();
    var feed = new MovingFeedWorkload(sessions);
    movingFeed = feed;
    clients.add(repeatStep(sessions.getFirst(), _ -> feed.runStep()));
    return clients;
  }

  private CheckSession createSession(int site, int modeIndex) {
    CheckSession.Mode mode = MODES.get(modeIndex % MODES.size());
    return new CheckSession(
        sessionCount++,
        site,
        mode,
        mode == CheckSession.Mode.JAVA ? javaClients : http,
        recorder,
        seeds.nextLong());
  }

  private Parallel.Action repeatStep(CheckSession session, Step step) {
    return () -> {
      while (!isLoadStopped) {
        step.run(session);
        Thread.sleep(STEP_DELAY);
      }
    };
  }
}
