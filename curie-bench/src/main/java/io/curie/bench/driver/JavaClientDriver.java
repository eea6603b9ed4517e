package io.curie.bench.driver;

import io.curie.client.CurieClient;
import io.curie.client.CurieClientBuilder;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Reaches Curie through its Java client. Each connection has an I/O thread of its own. */
public final class JavaClientDriver implements Driver {
  private final Endpoints endpoints;

  public JavaClientDriver(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  public Connection connect(int site) throws IOException {
    CurieClientBuilder builder =
        CurieClient.builder(endpoints.urlsBySite().get(site)).token(endpoints.token());
    if (endpoints.caCertificate() != null) {
      builder.trustedCertificates(endpoints.caCertificate());
    }
    CurieClient client = builder.build();
    return new Connection() {
      @Override
      public CompletableFuture<Response> send(Request request) {
        return client.executeAsync(request);
      }

      @Override
      public void close() {
        client.close();
      }
    };
  }
}
