package io.curie.cli.dev;

/** A site's index and the id of a node within it. Both start at 0. */
public record NodeId(int site, int node) {
  static String getSiteName(int site) {
    return "site" + site;
  }

  @Override
  public String toString() {
    return getSiteName(site) + "/node" + node;
  }
}
