package io.curie.crdt;

import java.util.random.RandomGenerator;

/**
 * Operations on actor ids. An actor is one incarnation of a site. Its id is a non-negative {@code
 * int}: the site's index in the high bits, so that actors order by site, and a random incarnation
 * in the low bits, so that a rebuilt site needs no other site to choose an unused id.
 */
public final class Actor {
  public static final int MAX_SITE_COUNT = 16;

  private static final int INCARNATION_BITS = 27;

  private Actor() {}

  /** Returns the id of a new incarnation of {@code site}. */
  public static int create(int site, RandomGenerator random) {
    return site << INCARNATION_BITS | random.nextInt(1 << (INCARNATION_BITS - 1)) << 1;
  }

  /** Returns the actor that takes over the salvaged writes of {@code actor}. Only these are odd. */
  public static int getSalvageActor(int actor) {
    return actor | 1;
  }

  public static boolean isSalvageActor(int actor) {
    return actor == getSalvageActor(actor);
  }

  public static int getSite(int actor) {
    return actor >>> INCARNATION_BITS;
  }
}
