package io.curie.bench.workload;

import io.curie.bench.measure.Clock;
import io.curie.bench.measure.Phase;
import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Changes the same cases on both sides of a split, and measures the heal. With {@code --rate}, the
 * registry's traffic runs through the rest of the split and through the heal.
 */
public final class HealWorkload implements Workload {
  /** With the key and the status, a change has about 300 bytes. */
  private static final int TEXT_LENGTH = 280;

  private static final List<FieldPath> TEXT_FIELD_BY_SIDE =
      List.of(FieldPath.of("exposure"), FieldPath.of("travel"));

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
    Pacing pacing = options.getPacing();
    Load.Source liveSource = pacing.isOpenLoop() ? registry::createRequest : (_, _) -> null;
    if (pacing.isOpenLoop()) {
      Steps.runWarmup(run, liveSource, options);
      Steps.runTimedPhase(run, "steady", liveSource, pacing, options.durationSeconds);
    }

    run.cutLinks(Steps.listSplitLinks(run));
    run.beginPhase("changes", false);
    List<Load.Source> changesBySite =
        IntStream.range(0, run.getSiteCount())
            .mapToObj(site -> createChangeSource(run, registry, site))
            .toList();
    Steps.sendBulks(run, (site, random) -> changesBySite.get(site).createRequest(site, random));
    Steps.recordDiskBytes(run);
    if (options.splitSeconds > 0) {
      run.getConvergence().awaitSides();
      if (pacing.isOpenLoop()) {
        run.beginPhase("split", true);
        Steps.applyLoad(run, liveSource, pacing, options.splitSeconds);
      }
    }
    Phase heal = run.beginPhase("heal", true);
    try (Load _ = run.startLoad(liveSource, pacing)) {
      long wireBytes = Steps.healSplit(run);
      if (pacing.isOpenLoop()) {
        run.getConvergence().awaitLagRecovery();
        heal.addFigure("lag_recovery_seconds", Clock.getSecondsSince(heal.getStartNanos()));
      } else {
        long changeBytes = countDeliveredChangeBytes(run);
        heal.addFigure("compressed_change_bytes", changeBytes);
        heal.addFigure("wire_bytes_ratio", (double) wireBytes / changeBytes);
      }
    }
    Steps.runVerification(run);
  }

  /** The sites of a side share the changed keys; each writes its share in rounds. */
  private Load.Source createChangeSource(Run run, Registry registry, int site) {
    int side = Steps.getSide(run, site);
    List<Integer> sites = Steps.listSites(run, side);
    int changedKeyCount =
        options.changedKeyCount == 0 ? options.recordCount : options.changedKeyCount;
    int keyCount = Math.ceilDiv(changedKeyCount - sites.indexOf(site), sites.size());
    long writeCount = (long) keyCount * options.writesPerKey;
    return Steps.createBulkSource(
        run,
        writeCount,
        TEXT_LENGTH,
        (number, random) -> {
          int id = (int) (number % keyCount) * sites.size() + sites.indexOf(site);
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
