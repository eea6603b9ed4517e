package io.curie.control.layout;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells whether a layout is at least as new as the one that was committed when the shard made some
 * observation. A shard's layout can be arbitrarily old, after a restart or while it replays a log.
 *
 * @param <O> an observation
 */
final class LayoutConfirmations<O> {
  private final Consumer<Consumer<OptionalLong>> versionReader;
  private final Runnable onConfirmed;
  private final Map<O, Long> minVersions = new HashMap<>();
  private boolean isReading;

  /** {@code versionReader} reads the committed version linearizably, or fails with no value. */
  LayoutConfirmations(Consumer<Consumer<OptionalLong>> versionReader, Runnable onConfirmed) {
    this.versionReader = versionReader;
    this.onConfirmed = onConfirmed;
  }

  boolean isConfirmed(O observation, long layoutVersion) {
    return layoutVersion >= minVersions.getOrDefault(observation, Long.MAX_VALUE);
  }

  /** Forgets all but {@code observations}, and starts one read for those that have had none. */
  void setObservations(Set<O> observations) {
    minVersions.keySet().retainAll(observations);
    if (isReading || minVersions.size() == observations.size()) {
      return;
    }
    isReading = true;
    versionReader.accept(
        version -> {
          isReading = false;
          if (version.isPresent()) {
            observations.forEach(
                observed -> minVersions.putIfAbsent(observed, version.getAsLong()));
            onConfirmed.run();
          }
        });
  }
}
