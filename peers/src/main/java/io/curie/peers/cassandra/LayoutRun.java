package io.curie.peers.cassandra;

import io.curie.bench.measure.CpuAccount;
import io.curie.bench.measure.Phase;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.workload.ClassesWorkload;
import io.curie.bench.workload.Registry;
import io.curie.bench.workload.WorkloadOptions;
import io.curie.peers.StoreLoad;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the phases of {@link ClassesWorkload} on one layout, in a keyspace of its own. */
final class LayoutRun implements AutoCloseable {
  /** Low enough to leave CPU time to the compiler threads, which saturation starves. */
  private static final int WARMUP_CONCURRENCY_PER_SITE = 16;

  private static final int WARMUP_ROUND_SECONDS = 10;
  private static final double MAX_WARM_COMPILER_PERCENT = 2;

  private final Cluster cluster;
  private final Layout layout;
  private final @Nullable Indexing indexing;
  private final WorkloadOptions options;
  private final Consumer<PhaseResult> resultListener;
  private final String keyspace;
  private final Registry registry;
  private final SplittableRandom random;
  private final List<Cql> connections = new ArrayList<>();
  private final List<CaseStore> stores = new ArrayList<>();

  LayoutRun(
      Cluster cluster,
      Layout layout,
      WorkloadOptions options,
      long seed,
      Consumer<PhaseResult> resultListener) {
    this.cluster = cluster;
    this.layout = layout;
    indexing = layout.createIndexing();
    this.options = options;
    this.resultListener = resultListener;
    keyspace = layout + "_" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    registry = new Registry(keyspace, seed, options);
    random = new SplittableRandom(seed);
  }

  /** Loads and warms up on all CPUs, then runs the timed phases {@code roundCount} times. */
  void execute(List<String> phaseNames, int roundCount, int cpusPerNode)
      throws IOException, InterruptedException {
    cluster.pinNodes(0);
    createSchema();
    Load.Source cases = StoreLoad.createCaseSource(registry, options.getRecordCount());
    // The load is not measured, so it may skip the commit log.
    cluster.setDurableWrites(keyspace, false);
    if (indexing != null) {
      indexing.beginLoad();
    }
    runPhase("load", false, cases, options.getPacing(), null);
    if (indexing != null) {
      indexing.endLoad(connections.getFirst());
    }
    cluster.setDurableWrites(keyspace, true);
    boolean hasIndexes = indexing != null;
    warmUp(registry.createSource(hasIndexes ? List.of() : List.of("read=3", "write=1")));
    cluster.pinNodes(cpusPerNode);
    for (int round = 0; round < roundCount; round++) {
      for (String name : hasIndexes ? phaseNames : List.of("read", "write")) {
        Load.Source source = ClassesWorkload.createSource(registry, name);
        int warmupSeconds = ClassesWorkload.getClassWarmupSeconds(options);
        runPhase("warmup-" + name, false, source, getWarmupPacing(), warmupSeconds);
        runPhase(name, true, source, options.getPacing(), options.getDurationSeconds());
      }
    }
    if (hasIndexes) {
      var phase = new Phase(layout + "/verify", false, new CpuAccount(cluster));
      phase.addFigure("count_error_sum", stores.getFirst().sumCountErrors());
      resultListener.accept(phase.finish());
    }
    close();
    cluster.dropKeyspace(keyspace);
  }

  @Override
  public void close() {
    connections.forEach(Cql::close);
  }

  private void createSchema() throws IOException, InterruptedException {
    List<String> definitions = new ArrayList<>(List.of(CaseStore.DEFINITION));
    if (indexing != null) {
      definitions.addAll(indexing.listDefinitions());
    }
    cluster.createKeyspace(keyspace, definitions);
    for (int site = 0; site < cluster.getSiteCount(); site++) {
      connections.add(new Cql(cluster.createSessionBuilder(site).withKeyspace(keyspace).build()));
      stores.add(new CaseStore(connections.getLast(), indexing));
    }
  }

  /** Applies load until the JIT compilers are nearly idle, for at most {@code --warmup}. */
  private void warmUp(Load.Source source) throws IOException, InterruptedException {
    for (int seconds = 0; seconds < options.getWarmupSeconds(); seconds += WARMUP_ROUND_SECONDS) {
      if (runPhase("warmup", false, source, getWarmupPacing(), WARMUP_ROUND_SECONDS)
          < MAX_WARM_COMPILER_PERCENT) {
        return;
      }
    }
  }

  private Pacing getWarmupPacing() {
    return Pacing.createClosedLoop(WARMUP_CONCURRENCY_PER_SITE * stores.size());
  }

  /**
   * Runs a phase, which ends when all replicas have applied its writes. Flushes and compactions
   * that are unfinished then are not charged to any phase.
   *
   * @param seconds null to run until {@code source} is exhausted
   * @return the JIT compilers' percentage of the server CPU time
   */
  private double runPhase(
      String name, boolean timed, Load.Source source, Pacing pacing, @Nullable Integer seconds)
      throws IOException, InterruptedException {
    cluster.awaitBackgroundWork();
    long startHintCount = cluster.countHintsAndDroppedMessages();
    double startCompilerSeconds = cluster.readCompilerSeconds();
    var load = new StoreLoad(new Phase(layout + "/" + name, timed, new CpuAccount(cluster)));
    load.apply(stores, source, pacing, random.split(), seconds);
    cluster.awaitWrites();
    PhaseResult result = load.finishPhase();
    double compilerPercent =
        100 * (cluster.readCompilerSeconds() - startCompilerSeconds) / result.serverCpuSeconds();
    result.figures().put("compiler_cpu_percent", compilerPercent);
    result
        .figures()
        .put("hints_and_dropped_messages", cluster.countHintsAndDroppedMessages() - startHintCount);
    resultListener.accept(result);
    return compilerPercent;
  }
}
