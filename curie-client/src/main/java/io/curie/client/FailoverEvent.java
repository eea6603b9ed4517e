package io.curie.client;

/**
 * A step of a move to another site; see {@link CurieClientBuilder#onFailover}.
 *
 * @param siteIndex the site that the event is about, in the order in which the sites were added
 */
public record FailoverEvent(Type type, int siteIndex) {
  /** What happened. */
  public enum Type {
    /** New requests go to the site. Cursors of the previous site are not valid there. */
    SITE_CHANGED,

    /**
     * The site lacks changes that the client wrote or read in another, and the client goes on
     * without them. They appear once the sites are connected again.
     */
    CHANGES_MISSING
  }
}
