package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.bench.run.Pacing;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Order;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import io.curie.protocol.Where;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Writes, splits, reads and finally empties one index term that holds all records. */
public final class HotTermWorkload implements Workload {
  private static final String INDEX = "by_term";
  private static final String FIELD = "term";
  private static final String HOT_TERM = "hot";
  private static final int COLD_TERM_COUNT = 100_000;
  private static final int RECORD_BYTES = 50;
  private static final int PAGE_SIZE = 100;
  private static final int READS_PER_SECOND = 1000;

  private final WorkloadOptions options;
  private final AtomicLong recordCount;

  public HotTermWorkload(WorkloadOptions options) {
    this.options = options;
    recordCount = new AtomicLong(options.recordCount);
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    run.defineIndex(INDEX, List.of(FieldPath.of(FIELD)));
    Steps.runBulkPhase(
        run, "load", recordCount.get(), RECORD_BYTES, (id, _) -> setTerm(run, id, HOT_TERM));
    Load.Source moves =
        (_, random) ->
            setTerm(
                run,
                random.nextLong(options.recordCount),
                random.nextBoolean() ? HOT_TERM : drawColdTerm(random));
    Load.Source coldWrites =
        (_, random) -> setTerm(run, recordCount.getAndIncrement(), drawColdTerm(random));
    Load.Source hotWrites = (_, _) -> setTerm(run, recordCount.getAndIncrement(), HOT_TERM);
    Steps.runWarmup(run, coldWrites, options);
    Steps.runTimedPhase(
        run, "cold-writes", coldWrites, options.getPacing(), options.durationSeconds);
    Steps.runTimedPhase(run, "hot-writes", hotWrites, options.getPacing(), options.durationSeconds);
    if (options.splitSeconds > 0 && Steps.canSplit(run)) {
      // These are the nodes' first queries, whose delay must not count as that of the heal.
      measureReads(run, "reads-before-split");
      run.cutLinks(Steps.listSplitLinks(run));
      run.beginPhase("split", true);
      Steps.applyLoad(run, moves, options.getPacing(), options.splitSeconds);
      run.beginPhase("heal", true);
      Steps.healSplit(run);
    }
    measureReads(run, "reads");
    Steps.runVerification(run);

    // Keeps every hundredth record, so that the remaining postings are scattered among removed
    // ones.
    Steps.runBulkPhase(
        run,
        "removal",
        recordCount.get() / 100 * 99,
        RECORD_BYTES,
        (number, _) ->
            new Request.DeleteRecord(run.getTable(), getKey(number + number / 99), null, null));
    measureReads(run, "reads-after-removal");
    Steps.runVerification(run);
  }

  private void measureReads(Run run, String phase) throws IOException, InterruptedException {
    Where where = Where.equal(FIELD, HOT_TERM);
    var query = new Request.Query(run.getTable(), INDEX, where, Order.ANY, PAGE_SIZE, null, null);
    var count = new Request.Count(run.getTable(), INDEX, where, null);
    Steps.runTimedPhase(
        run,
        phase,
        (_, random) -> random.nextBoolean() ? query : count,
        Pacing.createOpenLoop(READS_PER_SECOND),
        options.durationSeconds);
  }

  private static Request.RecordWrite setTerm(Run run, long id, String term) {
    return new Request.UpdateRecord(
        run.getTable(), getKey(id), Update.builder().set(FIELD, term).build(), null);
  }

  private static String drawColdTerm(RandomGenerator random) {
    return "cold-" + random.nextInt(COLD_TERM_COUNT);
  }

  private static String getKey(long id) {
    return "item-" + id;
  }
}
