package io.curie.bench.driver;

import io.curie.client.ParallelScan;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Connects the benchmark to a store. A driver for another store translates each {@link Request}
 * into that store's statements, and its answer into a {@link Response}.
 */
public interface Driver {
  /** Opens a connection to one site. The benchmark opens several per site to spread its load. */
  Connection connect(int site) throws IOException;

  /** A thread-safe, pipelined client of one site. */
  interface Connection extends AutoCloseable {
    /**
     * Starts a request. The future always completes normally, with {@link Response.Failure} for an
     * error or a timeout, and possibly on an I/O thread.
     */
    CompletableFuture<Response> send(Request request);

    /** Waits for the response, and throws {@link UncheckedIOException} if it is a failure. */
    default Response call(Request request) {
      Response response = send(request).join();
      if (response instanceof Response.Failure(ErrorCode code, String message)) {
        String fault = "the site answered %s: %s".formatted(code.getWireName(), message);
        throw new UncheckedIOException(fault, new IOException(fault));
      }
      return response;
    }

    default Stream<List<RecordData>> scanTable(String table) {
      var pages = new ParallelScan(this::send, table, null, ParallelScan.START);
      return StreamSupport.stream(Spliterators.spliteratorUnknownSize(pages, 0), false);
    }

    @Override
    void close();
  }
}
