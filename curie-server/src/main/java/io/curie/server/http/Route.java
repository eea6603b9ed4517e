package io.curie.server.http;

import io.curie.protocol.Request;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Function;

/**
 * One operation of the API.
 *
 * @param segments the path template split at slashes; {@code {name}} matches any segment
 * @param parser throws CurieException for invalid arguments
 */
record Route(
    HttpMethod method,
    List<String> segments,
    List<String> queryParameters,
    Function<Arguments, Request> parser) {
  Route(
      HttpMethod method,
      String template,
      Function<Arguments, Request> parser,
      String... queryParameters) {
    this(method, List.of(template.split("/", -1)), List.of(queryParameters), parser);
  }

  boolean matchesPath(List<String> path) {
    if (path.size() != segments.size()) {
      return false;
    }
    for (int i = path.size() - 1; i >= 0; i--) {
      if (!segments.get(i).startsWith("{") && !segments.get(i).equals(path.get(i))) {
        return false;
      }
    }
    return true;
  }
}
