package io.curie.bench.trace;

import io.curie.bench.run.FaultInjector;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a trace.
 *
 * @param atNanos the intended start since the start of the phase, if the line has one
 */
record TraceLine(@Nullable Long atNanos, Action action) {
  sealed interface Action {}

  /**
   * A client's request.
   *
   * @param readsFirst whether a write takes the context of a read of its record
   * @param maxPageCount of a query; 0 for all
   * @param generatedBytes the size of the request's generated texts
   */
  record Operation(
      int site,
      int client,
      Request request,
      boolean readsFirst,
      int maxPageCount,
      long generatedBytes)
      implements Action {}

  sealed interface Control extends Action {}

  record DefineIndex(String name, List<FieldPath> fields) implements Control {}

  record BeginPhase(String name, boolean timed) implements Control {}

  record Cut(List<FaultInjector.Link> links) implements Control {}

  record Heal() implements Control {}

  record InjectFault(FaultInjector.NodeFault fault, int site, @Nullable Integer node)
      implements Control {}

  record AwaitConvergence(Duration timeout) implements Control {}
}
