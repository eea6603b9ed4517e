package io.curie.cli.bench;

import io.curie.bench.run.FaultInjector;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.dev.NodeId;
import io.curie.cli.proxy.LinkId;
import io.curie.cli.proxy.LinkStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Injects faults as {@code curie dev} does. */
final class DevFaultInjector implements FaultInjector {
  /** A compaction may delete a file before {@code dd} opens it. */
  private static final String EVICTION_SCRIPT =
      "find \"$0\" -ignore_readdir_race \\( -name '*.sst' -o -name '*.values' \\) -exec dd if={} iflag=nocache count=0 \\;"
          + " 2>/dev/null";

  private final DevCluster cluster;

  DevFaultInjector(DevCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void cutLinks(List<Link> links) throws IOException {
    cluster.cutLinks(
        links.stream().map(link -> new LinkId(link.sourceSite(), link.targetSite())).toList());
  }

  @Override
  public void healLinks() throws IOException {
    cluster.heal();
  }

  @Override
  public void injectFault(NodeFault fault, int site, @Nullable Integer node) throws IOException {
    List<NodeId> nodes = node == null ? cluster.listNodes(site) : List.of(new NodeId(site, node));
    switch (fault) {
      case KILL -> cluster.kill(nodes);
      case RESTART -> cluster.restart(nodes);
      case PAUSE -> cluster.pause(nodes);
      case RESUME -> cluster.resume(nodes);
      case WIPE -> cluster.wipe(nodes);
    }
  }

  @Override
  public void evictPageCache(List<Path> localDirectories) throws IOException {
    for (Path directory : localDirectories) {
      ProgramFaultInjector.runCommand(
          List.of("sh", "-c", EVICTION_SCRIPT, directory.toAbsolutePath().toString()));
    }
  }

  @Override
  public Map<Link, Long> readLinkBytes() throws IOException {
    Map<Link, Long> bytesByLink = new HashMap<>();
    for (LinkStatus status : cluster.listLinks()) {
      bytesByLink.put(
          new Link(status.link().sourceSite(), status.link().targetSite()),
          status.deliveredBytes());
    }
    return bytesByLink;
  }
}
