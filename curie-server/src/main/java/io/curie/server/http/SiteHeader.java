package io.curie.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.net.URLEncoder;

/**
 * The header that keeps a retry in the site that knows its idempotency key, also behind a load
 * balancer. Each response names its site, and a request that names another one is refused.
 */
public final class SiteHeader {
  private static final AsciiString NAME = AsciiString.cached("Curie-Site");

  private final String siteName;
  private final AsciiString value;

  public SiteHeader(String siteName) {
    this.siteName = siteName;
    value = new AsciiString(URLEncoder.encode(siteName, UTF_8).replace("+", "%20"));
  }

  boolean namesOtherSite(HttpRequest request) {
    try {
      return request.headers().getAll(NAME).stream()
          .anyMatch(name -> !RequestTarget.decode("Curie-Site", name).equals(siteName));
    } catch (CurieException _) {
      return true;
    }
  }

  FullHttpResponse createRefusal() {
    return HttpReplies.create(
            new Response.Failure(
                ErrorCode.INVALID_REQUEST,
                "Curie-Site names another site, but this node is in site " + siteName))
        .setStatus(HttpResponseStatus.MISDIRECTED_REQUEST);
  }

  void addTo(FullHttpResponse reply) {
    reply.headers().set(NAME, value);
  }
}
