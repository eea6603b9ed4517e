package io.curie.peers.postgresql;

import io.curie.bench.measure.CpuAccount;
import io.curie.bench.measure.Phase;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.Load;
import io.curie.bench.workload.ClassesWorkload;
import io.curie.bench.workload.Registry;
import io.curie.bench.workload.WorkloadOptions;
import io.curie.peers.PeerOptions;
import io.curie.peers.StoreLoad;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the phases of {@link ClassesWorkload} on one layout, in new tables. */
final class LayoutRun {
  private final Cluster cluster;
  private final Layout layout;
  private final List<CaseStore> stores;
  private final PeerOptions options;
  private final Consumer<PhaseResult> resultListener;
  private final SplittableRandom random;

  LayoutRun(
      Cluster cluster,
      Layout layout,
      List<CaseStore> stores,
      PeerOptions options,
      Consumer<PhaseResult> resultListener) {
    this.cluster = cluster;
    this.layout = layout;
    this.stores = stores;
    this.options = options;
    this.resultListener = resultListener;
    random = new SplittableRandom(options.seed);
  }

  void execute() throws InterruptedException {
    WorkloadOptions workload = options.workload;
    var registry = new Registry("cases", options.seed, workload);
    cluster.execute(Layout.CREATE_TABLE);
    runPhase("load", false, StoreLoad.createCaseSource(registry, workload.getRecordCount()), null);
    cluster.execute(layout.getIndexStatements());
    cluster.execute("VACUUM ANALYZE");
    Load.Source mix = ClassesWorkload.createSource(registry, ClassesWorkload.MIX);
    runPhase("warmup", false, mix, workload.getWarmupSeconds());
    for (int round = 0; round < options.roundCount; round++) {
      for (String name : options.phaseNames) {
        Load.Source source = ClassesWorkload.createSource(registry, name);
        // The vacuum is not charged to any phase. It lets index scans skip the table.
        cluster.execute("VACUUM (INDEX_CLEANUP ON)");
        runPhase("warmup-" + name, false, source, ClassesWorkload.getClassWarmupSeconds(workload));
        runPhase(name, true, source, workload.getDurationSeconds());
      }
    }
  }

  /**
   * Runs a phase, which ends when both standbys have replayed its writes.
   *
   * @param seconds null to run until {@code source} is exhausted
   */
  private void runPhase(String name, boolean timed, Load.Source source, @Nullable Integer seconds)
      throws InterruptedException {
    cluster.awaitReplay();
    var load = new StoreLoad(new Phase(layout + "/" + name, timed, new CpuAccount(cluster)));
    load.apply(stores, source, options.workload.getPacing(), random.split(), seconds);
    cluster.awaitReplay();
    resultListener.accept(load.finishPhase());
  }
}
