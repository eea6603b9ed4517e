package io.curie.storage;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Idle objects that are dear to create, in slots that threads select by their ids. A shared queue
 * took 11% of a scan by six threads, and a thread-local object could not be closed. Thread-safe.
 */
final class StripedPool<T> {
  private static final int SLOT_COUNT = 64;

  /** Gives each slot a cache line. */
  private static final int SLOT_SPACING = 16;

  private final AtomicReferenceArray<@Nullable T> slots =
      new AtomicReferenceArray<>(SLOT_COUNT * SLOT_SPACING);
  private final Supplier<T> factory;
  private final Consumer<T> closer;

  StripedPool(Supplier<T> factory, Consumer<T> closer) {
    this.factory = factory;
    this.closer = closer;
  }

  /** Returns an object that only the caller uses, until it calls {@link #release}. */
  T acquire() {
    T idle = slots.getAndSet(getSlotIndex(), null);
    return idle == null ? factory.get() : idle;
  }

  void release(T object) {
    if (!slots.compareAndSet(getSlotIndex(), null, object)) {
      closer.accept(object);
    }
  }

  private static int getSlotIndex() {
    return (int) (Thread.currentThread().threadId() % SLOT_COUNT) * SLOT_SPACING;
  }
}
