package io.curie.bench.driver;

import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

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

    @Override
    void close();
  }
}
