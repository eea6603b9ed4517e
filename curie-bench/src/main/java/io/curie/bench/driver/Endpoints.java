package io.curie.bench.driver;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a Curie cluster.
 *
 * @param urlsBySite the base URLs of each site's nodes
 * @param caCertificate the authority's certificate, if the nodes use TLS
 */
public record Endpoints(
    List<List<String>> urlsBySite, String token, @Nullable Path caCertificate) {}
