package io.curie.cli.proxy;

import java.util.List;
import java.util.Set;

/**
 * The desired state of the proxy. All ports are on loopback.
 *
 * @param controlPort see {@link ProxyProcess}
 * @param linkMbit bandwidth of each site pair in each direction, in Mbit/s
 * @param cuts the directions that deliver nothing
 */
public record ProxyConfig(
    int controlPort,
    double roundTripMillis,
    double linkMbit,
    List<Route> routes,
    Set<LinkId> cuts) {
  /**
   * Forwards the connections that the source site of {@code link} opens to {@code listenPort}, to a
   * node of the target site that listens on {@code targetPort}.
   */
  public record Route(LinkId link, int listenPort, int targetPort) {}
}
