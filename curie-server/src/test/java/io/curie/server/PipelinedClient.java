package io.curie.server;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Frames;
import io.curie.protocol.Hello;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A connection of the binary protocol that sends its requests together, and retries none. */
final class PipelinedClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 120_000;

  private final Socket socket;
  private final DataInputStream input;

  PipelinedClient(URI url, String token) throws IOException {
    socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout(TIMEOUT_MILLIS);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    var hello = new ByteWriter();
    new Hello(token, 0).encode(hello);
    socket.getOutputStream().write(hello.toByteArray());
    if (readResponse() instanceof Response.Failure failure) {
      socket.close();
      throw new IOException("the hello failed: " + failure);
    }
  }

  Response execute(Request request) throws IOException {
    return executeAll(List.of(request), Function.identity()).getFirst();
  }

  /** Returns the result of {@code summarizer} for each response, in the order of their arrival. */
  <T> List<T> executeAll(List<Request> requests, Function<Response, T> summarizer)
      throws IOException {
    var frames = new ByteWriter();
    for (int index = 0; index < requests.size(); index++) {
      Frames.writeRequest(index + 1, requests.get(index), frames);
    }
    socket.getOutputStream().write(frames.array(), 0, frames.size());
    List<T> summaries = new ArrayList<>();
    while (summaries.size() < requests.size()) {
      summaries.add(summarizer.apply(readResponse()));
    }
    return summaries;
  }

  private Response readResponse() throws IOException {
    var content = new byte[input.readInt()];
    input.readFully(content);
    var frame = new ByteReader(content);
    frame.readLong();
    return Response.decode(frame);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
