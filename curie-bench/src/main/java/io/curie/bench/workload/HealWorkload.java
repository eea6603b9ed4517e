package io.curie.bench.workload;

import static java.util.Objects.requireNonNull;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.measure.PhaseResult;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.ProcessSlot;
import io.curie.bench.run.Run;
import io.curie.bench.run.Session;
import io.curie.bench.run.Workload;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Changes the same cases on both sides of a split, and measures the heal. With {@code --rate}, the
 * registry's traffic runs through the rest of the split and through the heal.
 */
public final class HealWorkload implements Workload {
  /** With the key and the status, a change has about 300 bytes. */
  private static final int TEXT_LENGTH = 280;

  private static final List<FieldPath> TEXT_FIELD_BY_SIDE =
      List.of(FieldPath.of("exposure"), FieldPath.of("travel"));

  private static final int REPLICA_COUNT = 3;

  private final WorkloadOptions options;
  private final List<CompressedSize> changesBySide =
      List.of(new CompressedSize(), new CompressedSize());

  public HealWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void checkPreconditions(Run run) {
    Steps.checkCanSplit(run);
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Registry registry = Steps.loadRegistry(run, options);
    var cohort = new Cohort(run.getTable(), getChangedKeyCount(), ReusedTable.countCohorts(run));
    Steps.runBulkPhase(
        run,
        "cohort",
        run.getProcess().isFirst() ? Cohort.CASE_COUNT : 0,
        TEXT_LENGTH,
        (index, _) -> cohort.createCase((int) index));
    Pacing pacing = options.getPacing();
    PhaseResult steady = null;
    if (pacing.isOpenLoop()) {
      Steps.runWarmup(run, registry::createRequest, options);
      steady = Steps.runSteadyPhases(run, registry::createRequest, pacing, options);
    }

    boolean hasLiveTraffic = pacing.isOpenLoop() && !options.stopsLoadAtSplit;
    Load.Source liveSource = hasLiveTraffic ? registry::createRequest : (_, _) -> null;
    Pacing livePacing = hasLiveTraffic ? pacing : Pacing.createClosedLoop(1);
    changeBothSides(run, registry, cohort);
    if (options.splitSeconds > 0) {
      run.getConvergence().awaitSides();
      run.beginPhase("split", hasLiveTraffic);
      Steps.applyLoad(run, liveSource, livePacing, options.splitSeconds);
    }
    long changeBytes = run.sumOverProcesses(countDeliveredChangeBytes(run));
    run.beginPhase("heal", true);
    try (var monitor = new HealMonitor(run, cohort);
        Load _ = run.startLoad(liveSource, livePacing)) {
      if (options.evictsPageCache) {
        monitor.startEviction();
      }
      Steps.measureHealOnce(run, () -> measureHeal(run, hasLiveTraffic, changeBytes));
    }
    if (steady != null && hasLiveTraffic) {
      run.getPhase().setReference(steady);
    }
    Steps.runVerification(run, options);
  }

  private void changeBothSides(Run run, Registry registry, Cohort cohort)
      throws IOException, InterruptedException {
    run.cutLinks(Steps.listSplitLinks(run));
    run.beginPhase("changes", false);
    if (run.getProcess().isFirst()) {
      changeCohort(run, cohort);
    }
    Map<Integer, Load.Source> changesBySite = new HashMap<>();
    for (int side = 0; side < 2; side++) {
      List<Integer> sites = listWrittenSites(run, side);
      for (int site : sites) {
        changesBySite.put(site, createChangeSource(run, registry, site, sites));
      }
    }
    run.sendBulks(
        (site, random) -> requireNonNull(changesBySite.get(site)).createRequest(site, random),
        List.copyOf(changesBySite.keySet()));
    Steps.recordDiskBytes(run);
  }

  private static void changeCohort(Run run, Cohort cohort)
      throws IOException, InterruptedException {
    for (int side = 0; side < 2; side++) {
      Session session = run.getSession(Steps.listSites(run, side).getFirst(), 0);
      for (Request.Bulk changes : cohort.createChanges(side)) {
        Response response = session.execute(changes, Clock.getNanos()).join().response();
        if (!(response instanceof Response.BulkResults results) || results.countFailures() > 0) {
          throw new IOException("side " + side + " failed to change the cohort");
        }
      }
    }
    run.getConvergence().awaitSides();
    Thread.sleep(Duration.ofNanos(HealMonitor.STALENESS_NANOS));
  }

  /** One of several processes connects to only one site of each side. */
  private static List<Integer> listWrittenSites(Run run, int side) {
    List<Integer> sites = Steps.listSites(run, side);
    ProcessSlot process = run.getProcess();
    return process.count() < sites.size()
        ? sites
        : List.of(sites.get(process.index() % sites.size()));
  }

  private void measureHeal(Run run, boolean hasLiveTraffic, long changeBytes)
      throws IOException, InterruptedException {
    Phase heal = run.getPhase();
    var cpuSeconds = new CounterIncrease(run, "process_cpu_seconds_total");
    var diskBytes = new CounterIncrease(run, "curie_disk_written_bytes_total");
    var lostLeaderships = new CounterIncrease(run, "curie_leaderships_lost_total");
    long wireBytes = Steps.healSplit(run);
    run.getConvergence().awaitLagRecovery();
    heal.addFigure("lag_recovery_seconds", Clock.getSecondsSince(run.getHealNanos()));
    run.getConvergence().awaitWriteBack();
    heal.addFigure("write_back_seconds", Clock.getSecondsSince(run.getHealNanos()));
    heal.addFigure("lost_leadership_count", lostLeaderships.readSum());
    if (!hasLiveTraffic) {
      int replicaCount = Math.min(REPLICA_COUNT, run.readTopology(0).nodes().size());
      double rowCount = (double) getChangedKeyCount() * run.getSiteCount() * replicaCount;
      heal.addFigure("cpu_micros_per_row", cpuSeconds.readSum() * 1e6 / rowCount);
      heal.addFigure("disk_bytes_per_row", diskBytes.readSum() / rowCount);
      heal.addFigure("compressed_change_bytes", changeBytes);
      heal.addFigure("wire_bytes_ratio", (double) wireBytes / changeBytes);
    }
  }

  private int getChangedKeyCount() {
    return options.changedKeyCount == 0 ? options.recordCount : options.changedKeyCount;
  }

  /** The {@code sites} of a side share this process's keys; each writes its share in rounds. */
  private Load.Source createChangeSource(
      Run run, Registry registry, int site, List<Integer> sites) {
    int side = Steps.getSide(run, site);
    ProcessSlot process = run.getProcess();
    int ownedCount = process.countOwnedNumbers(getChangedKeyCount());
    int keyCount = Math.ceilDiv(ownedCount - sites.indexOf(site), sites.size());
    int stride = Math.max(1, options.recordCount / getChangedKeyCount());
    long writeCount = (long) keyCount * options.writesPerKey;
    return Steps.createBulkSource(
        run,
        writeCount,
        TEXT_LENGTH,
        (number, random) -> {
          int position = (int) (number % keyCount) * sites.size() + sites.indexOf(site);
          int id = process.getOwnedNumber(position * stride);
          FieldEdit.SetValue status = registry.editStatus(id, random);
          String text = Text.generate(TEXT_LENGTH, random);
          if (number >= writeCount - keyCount) {
            changesBySide.get(side).addText(Registry.getKey(id) + status.value().asString() + text);
          }
          return registry.createUpdate(
              id,
              List.of(
                  status, new FieldEdit.SetValue(TEXT_FIELD_BY_SIDE.get(side), Value.of(text))));
        });
  }

  /** Each side's last values must reach every site of the other side. */
  private long countDeliveredChangeBytes(Run run) {
    return changesBySide.get(0).getBytes() * Steps.listSites(run, 1).size()
        + changesBySide.get(1).getBytes() * Steps.listSites(run, 0).size();
  }
}
