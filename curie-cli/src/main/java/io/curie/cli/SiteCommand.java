package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that sends requests to one site. */
abstract class SiteCommand extends BaseCommand {
  @Mixin Target target;

  @Option(
      names = {"-s", "--site"},
      paramLabel = "SITE",
      description = "Index or name of a site in the directory (default: 0).")
  @Nullable String site;

  final ApiClient connect() throws IOException {
    return target.connectToSite(site);
  }

  /** Returns the index of the site that {@link #connect} reaches, which --url may select. */
  final int findTargetSite(ClusterFile cluster) throws IOException {
    return cluster.findSite(
        target.getUrls().isEmpty() ? site : send(ApiRequest.getStatus()).path("site").asText());
  }

  final JsonNode send(ApiRequest request) throws IOException {
    return connect().send(request);
  }

  /** Prints the response as one line of JSON. */
  final void printResponse(ApiRequest request) throws IOException {
    printResult(send(request));
  }
}
