package io.curie.partition.catchup;

import io.curie.records.TagSweep;
import io.curie.runtime.work.WorkClass;
import io.curie.runtime.work.WorkScheduler;
import io.curie.storage.Store;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Charges a shard's {@link TagSweep} to its background share. */
public record SweepPacer(WorkScheduler work, Store store) implements TagSweep.Pacer {
  @Override
  public void submitStep(Runnable step) {
    work.submit(WorkClass.WRITE_BACK, step);
  }

  @Override
  public <T> void runOffThread(Supplier<T> task, Consumer<T> onResult) {
    work.runOffThread(WorkClass.WRITE_BACK, store::readInBackground, task, onResult);
  }
}
