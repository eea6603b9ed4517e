package io.curie.partition.state;

import io.curie.runtime.Worker;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the plans of a shard's {@link ChangePlanner}s, and holds them until they are applied. If
 * applying stalls, it drops the oldest ones, whose changes are then applied without a plan.
 */
public final class PlanPool {
  private static final long CAPACITY_BYTES = 16 << 20;

  interface Plan {
    long estimateHeapBytes();
  }

  private final Worker worker;
  private final SequencedMap<Slot<?>, Long> planBytes = new LinkedHashMap<>();
  private long totalBytes;

  public PlanPool(Worker worker) {
    this.worker = worker;
  }

  boolean isLarge(long inputBytes) {
    return worker.isLarge(inputBytes);
  }

  /** The plan of one upcoming change, which its subject identifies. */
  static final class Slot<P extends Plan> {
    private @Nullable Object subject;
    private @Nullable P plan;
    private @Nullable PlanPool pool;

    /** Returns whether the change needs no further planning, although its plan may be gone. */
    boolean isFor(Object change) {
      return change.equals(subject);
    }

    void setSubject(Object change) {
      clear();
      subject = change;
    }

    void setPlan(Object change, P newPlan) {
      setSubject(change);
      plan = newPlan;
    }

    @Nullable P findPlan(Object change) {
      return isFor(change) ? plan : null;
    }

    /** Clears the slot, and returns its plan if that is for {@code change}. */
    @Nullable P takePlan(Object change) {
      P taken = findPlan(change);
      clear();
      return taken;
    }

    void clear() {
      dropPlan();
      subject = null;
    }

    private void dropPlan() {
      if (pool != null) {
        pool.totalBytes -= Objects.requireNonNull(pool.planBytes.remove(this));
      }
      pool = null;
      plan = null;
    }
  }

  /**
   * Fills {@code slot} through {@link Worker#submitTask}, unless it is cleared meanwhile, and runs
   * {@code onDone} in any case.
   *
   * @param nextTaskFactory returns a task that completes the first one's plan, or null
   */
  <P extends Plan> void computePlan(
      Slot<P> slot,
      Object change,
      Supplier<Supplier<P>> taskFactory,
      Function<P, @Nullable Supplier<P>> nextTaskFactory,
      Runnable onDone) {
    slot.setSubject(change);
    Consumer<P> onPlan =
        plan -> {
          if (slot.isFor(change)) {
            addPlan(slot, change, plan);
          }
          onDone.run();
        };
    worker.<Optional<P>>submitTask(
        () -> {
          if (!slot.isFor(change)) {
            return Optional::empty;
          }
          Supplier<P> task = taskFactory.get();
          return () -> Optional.of(task.get());
        },
        plan -> {
          Supplier<P> nextTask =
              plan.isPresent() && slot.isFor(change) ? nextTaskFactory.apply(plan.get()) : null;
          if (nextTask == null) {
            plan.ifPresentOrElse(onPlan, onDone);
          } else {
            worker.continueTask(nextTask, onPlan);
          }
        });
  }

  <P extends Plan> void addPlan(Slot<P> slot, Object change, P plan) {
    slot.setPlan(change, plan);
    long sizeBytes = plan.estimateHeapBytes();
    while (!planBytes.isEmpty() && totalBytes + sizeBytes > CAPACITY_BYTES) {
      planBytes.firstEntry().getKey().dropPlan();
    }
    slot.pool = this;
    planBytes.put(slot, sizeBytes);
    totalBytes += sizeBytes;
  }
}
