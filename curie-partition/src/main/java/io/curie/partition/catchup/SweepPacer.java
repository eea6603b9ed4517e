package io.curie.partition.catchup;

import io.curie.records.TagSweep;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Charges a shard's {@link TagSweep}, or the drain of its spooled tags, to {@code workClass}. */
public record SweepPacer(WorkScheduler work, Store store, WorkClass workClass)
    implements TagSweep.Pacer {
  @Override
  public void submitStep(Runnable step) {
    work.submit(workClass, step);
  }

  @Override
  public <T> void runOffThread(Supplier<T> task, Consumer<T> onResult) {
    work.runOffThread(workClass, store::scanInBackground, task, onResult);
  }
}
