package io.curie.bench.workload;

import io.curie.bench.run.Load;
import io.curie.bench.run.Run;
import io.curie.bench.run.Workload;
import io.curie.protocol.Request;
import io.curie.protocol.Update;
import java.io.IOException;
import java.util.stream.LongStream;

/** Compares adding and removing single elements of one small set and of one large set. */
public final class LargeSetWorkload implements Workload {
  private static final String FIELD = "members";
  private static final int SMALL_ELEMENT_COUNT = 10;
  private static final int ELEMENTS_PER_LOAD_WRITE = 1000;
  private static final int LOAD_WRITE_BYTES = 100_000;

  private final WorkloadOptions options;

  public LargeSetWorkload(WorkloadOptions options) {
    this.options = options;
  }

  @Override
  public void execute(Run run) throws IOException, InterruptedException {
    Steps.runBulkPhase(
        run,
        "load",
        Math.ceilDiv(options.elementCount, ELEMENTS_PER_LOAD_WRITE),
        LOAD_WRITE_BYTES,
        (number, _) -> {
          long first = number * ELEMENTS_PER_LOAD_WRITE;
          long end = Math.min(first + ELEMENTS_PER_LOAD_WRITE, options.elementCount);
          Object[] elements =
              LongStream.range(first, end).mapToObj(index -> getElement(2 * index)).toArray();
          return createUpdate(run, "large", Update.builder().add(FIELD, elements));
        });
    Load.Source smallEdits = createEditSource(run, "small", SMALL_ELEMENT_COUNT);
    Load.Source largeEdits = createEditSource(run, "large", options.elementCount);
    Steps.runWarmup(run, smallEdits, options);
    Steps.runTimedPhase(run, "small-set", smallEdits, options.getPacing(), options.durationSeconds);
    Steps.runTimedPhase(run, "large-set", largeEdits, options.getPacing(), options.durationSeconds);
    Steps.runVerification(run);
  }

  /**
   * Adds and removes equally often among twice {@code elementCount}, which keeps the set's size.
   */
  private static Load.Source createEditSource(Run run, String key, int elementCount) {
    return (_, random) -> {
      String element = getElement(random.nextInt(2 * elementCount));
      Update.Builder update = Update.builder();
      return createUpdate(
          run,
          key,
          random.nextBoolean() ? update.add(FIELD, element) : update.remove(FIELD, element));
    };
  }

  private static Request.RecordWrite createUpdate(Run run, String key, Update.Builder update) {
    return new Request.UpdateRecord(run.getTable(), key, update.build(), null);
  }

  private static String getElement(long index) {
    return "member-" + index;
  }
}
