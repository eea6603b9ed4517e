package io.curie.bench.check;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/** The clock and the event log of a run. Thread-safe. */
final class Recorder {
  private final long startNanos = System.nanoTime();
  private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
  private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  private final Map<Integer, ReadWriteLock> gatesBySite = new ConcurrentHashMap<>();
  private final Consumer<String> progress;

  Recorder(Consumer<String> progress) {
    this.progress = progress;
  }

  long getMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  void add(Operation operation) {
    operations.add(operation);
  }

  /** Records a fault whose effect ends now. */
  void addFault(Fault.Effect effect, List<Integer> sites, long startMicros) {
    faults.add(new Fault(effect, sites, startMicros, getMicros()));
  }

  /** Clients hold the read lock during a call to {@code site}; the write lock keeps them away. */
  ReadWriteLock getGate(int site) {
    return gatesBySite.computeIfAbsent(site, _ -> new ReentrantReadWriteLock());
  }

  void printProgress(String message) {
    progress.accept(String.format(Locale.ROOT, "%7.1f s  %s", getMicros() / 1e6, message));
  }

  History toHistory() {
    return new History(List.copyOf(operations), List.copyOf(faults));
  }
}
