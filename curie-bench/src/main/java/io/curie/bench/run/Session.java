package io.curie.bench.run;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.curie.bench.driver.Driver;
import io.curie.bench.measure.Clock;
import io.curie.bench.measure.OperationClass;
import io.curie.bench.oracle.Oracle;
import io.curie.bench.oracle.View;
import io.curie.bench.oracle.Write;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A connection to one site whose operations are measured and checked. Thread-safe. */
public final class Session implements Load.Sender, AutoCloseable {
  private final int site;
  private final Run run;
  private final Driver.Connection trafficConnection;
  private final Driver.Connection bulkConnection;
  private final Recorder recorder;

  /** Counts each response, from any thread. */
  public interface Recorder {
    void recordResponse(Request request, Response response, long latencyNanos);
  }

  /** A response, and the view with which its request was sent. */
  public record Answer(Response response, View view) {}

  Session(int site, Run run, Testbed testbed) throws IOException {
    this.site = site;
    this.run = run;
    trafficConnection = testbed.trafficDriver().connect(site);
    bulkConnection =
        testbed.setupDriver().equals(testbed.trafficDriver())
            ? trafficConnection
            : testbed.setupDriver().connect(site);
    recorder = this::recordResponse;
  }

  private Session(Session shared, Recorder recorder) {
    site = shared.site;
    run = shared.run;
    trafficConnection = shared.trafficConnection;
    bulkConnection = shared.bulkConnection;
    this.recorder = recorder;
  }

  /** Returns a view whose responses are checked, and go to {@code other} instead of the phase. */
  public Session withRecorder(Recorder other) {
    return new Session(this, other);
  }

  @Override
  public int getSite() {
    return site;
  }

  /** Sends a request and records its latency since {@code intendedNanos} in the current phase. */
  @Override
  public CompletableFuture<Answer> execute(Request request, long intendedNanos) {
    return execute(request, intendedNanos, run.getVisibility().openView(site));
  }

  /**
   * Like {@link #execute(Request, long)}, for a write with the context of a read in {@code view}.
   */
  public CompletableFuture<Answer> execute(Request request, long intendedNanos, View view) {
    List<Write> writes = beginWrites(request, view);
    return (request instanceof Request.Bulk ? bulkConnection : trafficConnection)
        .send(request)
        .thenApply(
            response -> {
              recorder.recordResponse(request, response, Clock.getNanos() - intendedNanos);
              for (int index = 0; index < writes.size(); index++) {
                run.getOracle()
                    .endWrite(
                        writes.get(index),
                        response instanceof Response.BulkResults bulk
                            ? bulk.results().get(index)
                            : response);
              }
              if (writes.isEmpty() && getError(request, response) == null) {
                run.checkAnswer(request, response, view);
              }
              return new Answer(response, view);
            });
  }

  @Override
  public void close() {
    trafficConnection.close();
    if (!bulkConnection.equals(trafficConnection)) {
      bulkConnection.close();
    }
  }

  private List<Write> beginWrites(Request request, View view) {
    Oracle oracle = run.getOracle();
    return switch (request) {
      case Request.RecordWrite write -> List.of(oracle.beginWrite(write, view));
      case Request.Bulk bulk ->
          bulk.operations().stream().map(write -> oracle.beginWrite(write, view)).toList();
      default -> List.of();
    };
  }

  private void recordResponse(Request request, Response response, long latencyNanos) {
    List<Response.Failure> failures = listFailures(request, response);
    failures.forEach(run::reportError);
    if (response instanceof Response.BulkResults bulk) {
      int successCount = bulk.results().size() - failures.size();
      run.getPhase().recordSuccess(OperationClass.BULK, successCount, latencyNanos);
    } else if (failures.isEmpty()) {
      run.getPhase().recordSuccess(OperationClass.of(request), 1, latencyNanos);
    }
  }

  /** Returns one failure for each operation of {@code request} that has failed. */
  public static List<Response.Failure> listFailures(Request request, Response response) {
    if (response instanceof Response.BulkResults bulk) {
      return ImmutableList.copyOf(Iterables.filter(bulk.results(), Response.Failure.class));
    }
    Response.Failure error = getError(request, response);
    int operationCount = request instanceof Request.Bulk bulk ? bulk.operations().size() : 1;
    return error == null ? List.of() : Collections.nCopies(operationCount, error);
  }

  private static Response.@Nullable Failure getError(Request request, Response response) {
    return response instanceof Response.Failure failure
            && !(request instanceof Request.Get && failure.code() == ErrorCode.NOT_FOUND)
        ? failure
        : null;
  }
}
