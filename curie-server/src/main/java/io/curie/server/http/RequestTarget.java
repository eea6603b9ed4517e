package io.curie.server.http;

import io.curie.protocol.CurieException;
import io.curie.server.json.JsonValues;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * The path and query of a request line, still percent-encoded. Netty's QueryStringDecoder does not
 * fit: it decodes {@code %2F} before the path is split, and maps invalid UTF-8 to a valid key.
 */
record RequestTarget(String path, String query) {
  static RequestTarget parse(String uri) {
    int queryIndex = uri.indexOf('?');
    String path = queryIndex < 0 ? uri : uri.substring(0, queryIndex);
    // A proxy may send the absolute form, scheme://authority/path.
    return new RequestTarget(
        path.startsWith("/") ? path : path.replaceFirst("^https?://[^/]*", ""),
        queryIndex < 0 ? "" : uri.substring(queryIndex + 1));
  }

  List<String> splitPath() {
    return List.of(path.split("/", -1));
  }

  /** Decodes the query, and rejects a name that is repeated or not in {@code knownNames}. */
  Map<String, String> parseQuery(Collection<String> knownNames) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] nameAndValue = pair.replace('+', ' ').split("=", 2);
      String name = decode("query", nameAndValue[0]);
      if (!knownNames.contains(name)) {
        // The name is not quoted, because it may be the end of a key whose '?' was not encoded.
        throw CurieException.invalidRequest(
            "query has an unknown parameter; known parameters: " + knownNames);
      }
      if (parameters.put(name, nameAndValue.length == 1 ? "" : decode(name, nameAndValue[1]))
          != null) {
        throw CurieException.invalidRequest("query has the parameter " + name + " twice");
      }
    }
    return parameters;
  }

  /** Percent-decodes {@code text}, in which each character stands for one byte of the request. */
  static String decode(String parameter, String text) {
    ByteBuffer bytes = ByteBuffer.allocate(text.length());
    int index = 0;
    while (index < text.length()) {
      if (text.charAt(index) != '%') {
        bytes.put((byte) text.charAt(index++));
      } else if (index + 2 < text.length()
          && HexFormat.isHexDigit(text.charAt(index + 1))
          && HexFormat.isHexDigit(text.charAt(index + 2))) {
        bytes.put((byte) HexFormat.fromHexDigits(text, index + 1, index + 3));
        index += 3;
      } else {
        throw CurieException.invalidRequest(parameter + " has an invalid percent-encoding");
      }
    }
    return JsonValues.decodeUtf8(parameter, bytes.flip()).toString();
  }
}
