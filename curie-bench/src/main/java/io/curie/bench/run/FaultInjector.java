package io.curie.bench.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cuts links and stops nodes of the cluster under test. Each call returns once it has effect. */
public interface FaultInjector {
  /** One direction of the link between two sites. */
  record Link(int sourceSite, int targetSite) {
    /** Returns both directions between every two sites that are in different groups. */
    public static List<Link> listBetween(List<List<Integer>> groups) {
      List<Link> links = new ArrayList<>();
      for (List<Integer> sources : groups) {
        for (List<Integer> targets : groups) {
          if (!sources.equals(targets)) {
            sources.forEach(
                source -> targets.forEach(target -> links.add(new Link(source, target))));
          }
        }
      }
      return links;
    }
  }

  /** What can happen to a node. A wipe also deletes its data. */
  enum NodeFault {
    KILL,
    RESTART,
    PAUSE,
    RESUME,
    WIPE
  }

  /** Cuts {@code links} in addition to those that are already cut. */
  void cutLinks(List<Link> links) throws IOException;

  void healLinks() throws IOException;

  /** Applies {@code fault} to one node or, if {@code node} is null, to all nodes of the site. */
  void injectFault(NodeFault fault, int site, @Nullable Integer node) throws IOException;

  /**
   * Drops the data files of all nodes from the page cache; {@code localDirectories} holds those on
   * this machine.
   */
  void evictPageCache(List<Path> localDirectories) throws IOException;

  /** Returns the bytes that each link has delivered so far. */
  Map<Link, Long> readLinkBytes() throws IOException;
}
