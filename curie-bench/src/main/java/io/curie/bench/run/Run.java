package io.curie.bench.run;

import io.curie.bench.driver.Driver;
import io.curie.bench.measure.Clock;
import io.curie.bench.measure.CostMeter;
import io.curie.bench.measure.CpuAccount;
import io.curie.bench.measure.Phase;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.measure.Tally;
import io.curie.bench.oracle.Oracle;
import io.curie.bench.oracle.View;
import io.curie.bench.oracle.Visibility;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Topology;
import io.curie.protocol.Value;
import io.curie.support.Parallel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One execution of a workload on one table. Only the workload's thread may change phases. */
public final class Run implements AutoCloseable {
  private static final int MAX_PRINTED_FAULTS = 20;
  private static final int KEYS_PER_MULTI_GET = 500;
  private static final int CONCURRENT_MULTI_GET_COUNT = 4;

  /**
   * The parameters that all workloads share.
   *
   * @param checkedHitsPerPage see {@link Oracle}
   * @param timeout for index builds and for convergence
   * @param sharedOptions a description of the options on which all processes must agree
   */
  public record Settings(
      String table,
      boolean reusesTable,
      long seed,
      int sessionsPerSite,
      int bulksInFlight,
      int checkedHitsPerPage,
      Duration timeout,
      ProcessSlot process,
      String sharedOptions) {}

  /** Returns what is wrong with a response, or null. Thread-safe. */
  public interface AnswerCheck {
    @Nullable String findFault(Request request, Response response);
  }

  private final Testbed testbed;
  private final Settings settings;
  private final String probeTable;
  private final Consumer<String> progress;
  private final Consumer<PhaseResult> resultListener;
  private final SplittableRandom random;
  private final Visibility visibility;
  private final Oracle oracle;
  private final CpuAccount cpu;
  private final VisibilityProbe probe;
  private final Convergence convergence;
  private final ProcessGroup processGroup;
  private final List<Driver.Connection> setupConnections = new ArrayList<>();
  private final Map<Integer, Session> sessionsByNumber = new ConcurrentHashMap<>();
  private final List<Session> loadSessions = new ArrayList<>();
  private final Set<ErrorCode> printedErrorCodes = ConcurrentHashMap.newKeySet();
  private final AtomicLong wrongResultCount = new AtomicLong();
  private final ScheduledExecutorService scheduler =
      Executors.newScheduledThreadPool(3, Thread.ofPlatform().name("timer").daemon().factory());
  private volatile AnswerCheck answerCheck = (_, _) -> null;
  private volatile Phase phase;
  private volatile boolean isPhaseOpen;
  private volatile boolean hasCutLinks;
  private long healNanos;
  private boolean checksAllKeys = true;
  private CostMeter.@Nullable Measurement costMeasurement;

  /** Creates a run that reports status lines to {@code progress}, from any thread. */
  public Run(
      Testbed testbed,
      Settings settings,
      Consumer<String> progress,
      Consumer<PhaseResult> resultListener)
      throws IOException {
    this.testbed = testbed;
    this.settings = settings;
    // The probes of an earlier run carry the times of another clock.
    long runId = settings.process().isAlone() ? System.currentTimeMillis() : settings.seed();
    String runSuffix =
        settings.reusesTable() ? Long.toUnsignedString(runId, Character.MAX_RADIX) : "";
    probeTable = settings.table() + "_probe" + runSuffix;
    this.progress = progress;
    this.resultListener = resultListener;
    random = new SplittableRandom(settings.seed() + settings.process().index());
    visibility = new Visibility(testbed.siteCount());
    // Scrapes of every node by every process would disturb a large cluster.
    cpu = new CpuAccount(settings.process().isFirst() ? testbed.cpuMeter() : Map::of);
    phase = new Phase("setup", false, cpu);
    oracle = new Oracle(visibility, settings.checkedHitsPerPage(), this::reportWrongResult);
    for (int site = 0; site < testbed.siteCount(); site++) {
      setupConnections.add(testbed.setupDriver().connect(site));
    }
    probe =
        new VisibilityProbe(
            probeTable, settings.process(), setupConnections, visibility, this::getPhase);
    convergence = new Convergence(settings, setupConnections, visibility, probe);
    processGroup =
        new ProcessGroup(
            settings, settings.table() + "_barriers" + runSuffix, setupConnections.getFirst());
  }

  /** Declares the table in all sites, and starts probing and reporting progress. */
  public void start() throws IOException, InterruptedException {
    ProcessSlot process = settings.process();
    loadSessions.addAll(listLoadSessions());
    processGroup.join();
    if (process.isFirst()) {
      declareTables();
    }
    awaitProcesses();
    probe.start(scheduler);
    Phase.scheduleTasks(scheduler, this::getPhase, progress);
  }

  private void declareTables() throws IOException {
    for (String table :
        settings.reusesTable() ? List.of(probeTable) : List.of(getTable(), probeTable)) {
      var hasRecords = new AtomicBoolean();
      Parallel.runForEachIndex(
          setupConnections,
          site -> {
            Driver.Connection connection = setupConnections.get(site);
            connection.call(new Request.PutTable(table, false));
            if (connection.scanTable(table).anyMatch(page -> !page.isEmpty())) {
              hasRecords.set(true);
            }
          });
      if (hasRecords.get()) {
        throw new IllegalArgumentException("table " + table + " is not empty");
      }
    }
  }

  public ProcessSlot getProcess() {
    return settings.process();
  }

  /** See {@link Oracle#restrictKeys}. */
  public void restrictCheckedKeys(Predicate<String> isExclusive) {
    oracle.restrictKeys(isExclusive);
    checksAllKeys = false;
  }

  /** See {@link Oracle#addExistingRecord}. The sites must have converged before its read. */
  public void addExistingRecord(String key, List<FieldEdit> edits) {
    oracle.addExistingRecord(key, edits, visibility.openView(getHomeSite()));
  }

  /** Returns pages of those records of {@code keys} that exist, without measuring or checking. */
  public Stream<List<RecordData>> readRecords(Stream<String> keys) {
    Driver.Connection connection = setupConnections.get(getHomeSite());
    return keys.gather(Gatherers.windowFixed(KEYS_PER_MULTI_GET))
        .map(window -> new Request.MultiGet(getTable(), window, null))
        .gather(Gatherers.mapConcurrent(CONCURRENT_MULTI_GET_COUNT, connection::call))
        .map(
            response ->
                ((Response.Records) response).records().stream().filter(Objects::nonNull).toList());
  }

  public String getTable() {
    return settings.table();
  }

  public long getSeed() {
    return settings.seed();
  }

  public int getSiteCount() {
    return testbed.siteCount();
  }

  public Pacing getBulkPacing() {
    return Pacing.createClosedLoop(settings.bulksInFlight());
  }

  public Testbed getTestbed() {
    return testbed;
  }

  public Convergence getConvergence() {
    return convergence;
  }

  public Phase getPhase() {
    return phase;
  }

  public boolean isPhaseOpen() {
    return isPhaseOpen;
  }

  public boolean hasCutLinks() {
    return hasCutLinks;
  }

  public long getWrongResultCount() {
    return wrongResultCount.get();
  }

  /** Returns one of the sessions of {@code site}; always the same for one {@code client}. */
  public Session getSession(int site, int client) {
    return sessionsByNumber.computeIfAbsent(
        Math.floorMod(client, settings.sessionsPerSite()) * getSiteCount() + site,
        _ -> {
          try {
            return new Session(site, this, testbed);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private List<Session> listLoadSessions() {
    boolean usesAllSites = settings.process().usesAllSites(getSiteCount());
    return listSessions(site -> usesAllSites || site == getHomeSite());
  }

  public List<Session> listSessions(IntPredicate includesSite) {
    return IntStream.range(0, settings.sessionsPerSite() * getSiteCount())
        .filter(number -> includesSite.test(number % getSiteCount()))
        .mapToObj(number -> getSession(number % getSiteCount(), number / getSiteCount()))
        .toList();
  }

  /** Ends the current phase, if there is one, and starts another in all processes. */
  public Phase beginPhase(String name, boolean timed) {
    if (isPhaseOpen) {
      endPhase();
    }
    processGroup.exchange(name);
    costMeasurement = timed ? testbed.costMeter().startMeasurement(name) : null;
    phase = new Phase(name, timed, cpu);
    isPhaseOpen = true;
    return phase;
  }

  /** Waits until all processes have ended the phase, and returns their joint result. */
  public PhaseResult endPhase() {
    return finishPhase(
        tally ->
            processGroup.exchange(tally.toJson()).stream()
                .map(Tally::fromJson)
                .reduce(Tally::add)
                .orElseThrow());
  }

  private PhaseResult finishPhase(UnaryOperator<Tally> merger) {
    probe.recordPendingDelays();
    isPhaseOpen = false;
    PhaseResult result = phase.finish(merger);
    if (costMeasurement != null) {
      result.figures().putAll(costMeasurement.finish(result.operationCount()));
    }
    resultListener.accept(result);
    return result;
  }

  /** Starts to send the requests of {@code source} through all sessions. */
  public Load startLoad(Load.Source source, Pacing pacing) {
    return startLoad(source, pacing, UnaryOperator.identity());
  }

  /**
   * Like {@link #startLoad(Load.Source, Pacing)}, with each session wrapped by {@code decorator}.
   */
  public Load startLoad(Load.Source source, Pacing pacing, UnaryOperator<Load.Sender> decorator) {
    if (pacing.isOpenLoop()) {
      phase.addFigure("intended_rate", pacing.requestsPerSecond());
    }
    return new Load(
        loadSessions.stream().map(decorator).toList(),
        source,
        pacing.divide(settings.process().count()),
        random.split());
  }

  /** Sends the bulks of {@code source} to {@code sites}, and waits for all responses. */
  public void sendBulks(Load.Source source, List<Integer> sites) throws InterruptedException {
    Pacing pacing = getBulkPacing().divide(settings.process().count());
    new Load(listSessions(sites::contains), source, pacing, random.split()).awaitCompletion();
  }

  /** Waits for all processes, and returns the sum of their values. */
  public long sumOverProcesses(long value) {
    return processGroup.exchange(Long.toString(value)).stream().mapToLong(Long::parseLong).sum();
  }

  /** Waits for all processes, and returns the {@code message} of each. */
  public List<String> exchangeMessages(String message) {
    return processGroup.exchange(message);
  }

  /** See {@link ProcessGroup#pollArrival}. */
  public boolean pollOtherProcessArrival() {
    return processGroup.pollArrival();
  }

  /** Returns the age of the last probe of the site {@code source} that {@code target} has shown. */
  public double getLagSeconds(int source, int target) {
    return Clock.getSecondsSince(visibility.getHorizonNanos(source, target));
  }

  /** Leaves the delays to other sites out of the phases' remote visibility. */
  public void measureVisibilityOnlyIn(int site) {
    probe.restrictTarget(site);
  }

  public SplittableRandom splitRandom() {
    return random.split();
  }

  /** Waits until all processes have called this method. */
  public void awaitProcesses() {
    processGroup.exchange("");
  }

  /** Defines an index, and waits until it is ready in every site that can be reached. */
  public void defineIndex(String index, List<FieldPath> fields)
      throws IOException, InterruptedException {
    var definition = new Request.PutIndex(getTable(), index, fields);
    List<Integer> sites = new CopyOnWriteArrayList<>();
    Parallel.runForEachIndex(
        setupConnections,
        site -> {
          if (settings.process().isFirst()
              && setupConnections.get(site).send(definition).join()
                  instanceof Response.Failure failure) {
            reportError(failure);
          } else {
            sites.add(site);
          }
        });
    if (sites.isEmpty()) {
      throw new IOException("no site accepted the definition of index " + index);
    }
    convergence.awaitIndex(index, sites);
  }

  /** Returns the fault injector, or throws {@link IllegalArgumentException} if there is none. */
  public FaultInjector getFaultInjector() {
    if (testbed.faultInjector() == null) {
      throw new IllegalArgumentException("faults need `curie dev up` or --fault-program");
    }
    return testbed.faultInjector();
  }

  /** All processes must call this method, and the first one injects the fault. */
  public void cutLinks(List<FaultInjector.Link> links) throws IOException {
    awaitProcesses();
    if (settings.process().isFirst()) {
      getFaultInjector().cutLinks(links);
    }
    hasCutLinks = true;
    awaitProcesses();
    links.forEach(link -> visibility.recordCut(link.sourceSite(), link.targetSite()));
  }

  /** All processes must call this method, and the first one restores the links. */
  public void healLinks() throws IOException {
    visibility.recordHeal();
    awaitProcesses();
    restoreLinks();
    awaitProcesses();
    healNanos = Clock.getNanos();
  }

  private void restoreLinks() throws IOException {
    if (settings.process().isFirst()) {
      getFaultInjector().healLinks();
    }
    hasCutLinks = false;
  }

  /** Returns the time at which {@link #healLinks} last took effect. */
  public long getHealNanos() {
    return healNanos;
  }

  public void injectFault(FaultInjector.NodeFault fault, int site, @Nullable Integer node)
      throws IOException {
    // A killed process takes its CPU time with it.
    cpu.readTotalSeconds();
    boolean isSiteWipe = fault == FaultInjector.NodeFault.WIPE && node == null;
    if (isSiteWipe) {
      oracle.beginWipe(site);
    }
    getFaultInjector().injectFault(fault, site, node);
    if (isSiteWipe) {
      oracle.endWipe();
    }
  }

  /**
   * Compares converged sites with each other and with the writes, and each index with a full scan.
   */
  public void verify() throws IOException {
    if (settings.process().isAlone()) {
      Parallel.runAll(List.of(this::checkFinalRecords, this::compareReplicas));
      return;
    }
    // The nodes' hashing is background work, which would yield to the final reads.
    if (settings.process().isFirst()) {
      long startNanos = Clock.getNanos();
      compareReplicas();
      phase.addFigure("comparison_seconds", Clock.getSecondsSince(startNanos));
      progress.accept("the sites have been compared");
    }
    awaitProcesses();
    checkFinalRecords();
  }

  /** Returns the result of an administrative operation, or throws {@link UncheckedIOException}. */
  public Value administer(int site, String operation, Map<String, ?> arguments) {
    return ((Response.Admin)
            setupConnections.get(site).call(new Request.Admin(operation, Value.from(arguments))))
        .result();
  }

  public Topology readTopology(int site) {
    return (Topology) setupConnections.get(site).call(new Request.GetTopology());
  }

  /** Returns the number of deleted records that are still stored, summed over the sites. */
  public long countTombstones() {
    return IntStream.range(0, getSiteCount())
        .mapToObj(site -> administer(site, "verify", Map.of()).asMap())
        .mapToLong(result -> Objects.requireNonNull(result.get("tombstone_count")).asLong())
        .sum();
  }

  /** Compares converged sites with each other, and each index with a full scan. */
  public void compareReplicas() throws IOException {
    testbed.verifier().findDifferences(getTable()).forEach(this::reportWrongResult);
  }

  /**
   * Scans site 0 through the measured interface, counts its records in the current phase, and
   * compares them with the writes.
   *
   * @param listener receives each record's key and fields, from several threads
   */
  public void scanAndCheck(BiConsumer<String, Value.ObjectValue> listener) throws IOException {
    try (Driver.Connection connection = testbed.trafficDriver().connect(0)) {
      checkScan(connection, listener.andThen((_, _) -> phase.addOperations(1)));
    }
  }

  /** Adds a check of all later reads, queries and counts to those of the {@link Oracle}. */
  public void setAnswerCheck(AnswerCheck check) {
    answerCheck = check;
  }

  /** Waits for convergence and verifies, without charging the current phase for either. */
  public void verifyUnmeasured() throws IOException, InterruptedException {
    long startNanos = Clock.getNanos();
    double startCpuSeconds = cpu.readTotalSeconds();
    convergence.awaitAllSites();
    verify();
    phase.excludeWork(Clock.getSecondsSince(startNanos), cpu.readTotalSeconds() - startCpuSeconds);
  }

  /** Ends the current phase, closes the connections and restores the links that this run cut. */
  @Override
  public void close() throws IOException {
    if (isPhaseOpen) {
      finishPhase(UnaryOperator.identity());
    }
    processGroup.exit();
    scheduler.shutdownNow();
    sessionsByNumber.values().forEach(Session::close);
    setupConnections.forEach(Driver.Connection::close);
    if (hasCutLinks) {
      restoreLinks();
    }
  }

  /** Counts a wrong answer, and prints it if it is among the first. */
  public void reportWrongResult(String description) {
    phase.recordWrongResult();
    if (wrongResultCount.incrementAndGet() <= MAX_PRINTED_FAULTS) {
      progress.accept("wrong result: " + description);
    }
  }

  /** Counts a failed operation, and prints it if it is the first with its code. */
  public void reportError(Response.Failure failure) {
    phase.recordError(failure.code());
    if (printedErrorCodes.add(failure.code())) {
      progress.accept("first " + failure.code().getWireName() + " error: " + failure.message());
    }
  }

  void checkAnswer(Request request, Response response, View view) {
    oracle.checkAnswer(request, response, view);
    String fault = answerCheck.findFault(request, response);
    if (fault != null) {
      reportWrongResult("site " + view.site() + ": " + fault);
    }
  }

  Visibility getVisibility() {
    return visibility;
  }

  Oracle getOracle() {
    return oracle;
  }

  public int getHomeSite() {
    return settings.process().getHomeSite(getSiteCount());
  }

  /** A process that checks only some of the keys reads only those. */
  private void checkFinalRecords() {
    if (checksAllKeys) {
      checkScan(setupConnections.get(getHomeSite()), (_, _) -> {});
    } else {
      oracle.checkScan(
          readRecords(oracle.streamWrittenKeys()),
          visibility.openView(getHomeSite()),
          (_, _) -> {});
    }
  }

  private void checkScan(
      Driver.Connection connection, BiConsumer<String, Value.ObjectValue> listener) {
    oracle.checkScan(connection.scanTable(getTable()), visibility.openView(0), listener);
  }
}
