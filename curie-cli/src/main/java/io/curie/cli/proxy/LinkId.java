package io.curie.cli.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One direction of the link between two sites, which are given by index. */
public record LinkId(int sourceSite, int targetSite) {
  /**
   * Returns both directions between every two sites that are in different groups. A single group is
   * separated from all the other sites.
   */
  public static List<LinkId> listBetween(List<List<Integer>> groups, int siteCount) {
    if (groups.size() == 1) {
      List<Integer> group = groups.getFirst();
      List<Integer> otherSites =
          IntStream.range(0, siteCount).boxed().filter(site -> !group.contains(site)).toList();
      return listBetween(List.of(group, otherSites), siteCount);
    }
    List<Integer> earlierSites = new ArrayList<>();
    List<LinkId> links = new ArrayList<>();
    for (List<Integer> group : groups) {
      for (int site : group) {
        if (earlierSites.contains(site)) {
          throw new IllegalArgumentException("site " + site + " is in more than one group");
        }
        for (int otherSite : earlierSites) {
          links.addAll(List.of(new LinkId(site, otherSite), new LinkId(otherSite, site)));
        }
      }
      earlierSites.addAll(group);
    }
    return links;
  }

  /** Returns the opposite direction of the same link. */
  public LinkId reverse() {
    return new LinkId(targetSite, sourceSite);
  }

  @Override
  public String toString() {
    return sourceSite + ":" + targetSite;
  }
}
