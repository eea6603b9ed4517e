package io.curie.crdt;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Operations on actor ids. An actor is one incarnation of a site. Its id is a non-negative {@code
 * int}: the site's index in the high bits, so that actors order by site, and a random incarnation
 * in the low bits, so that a rebuilt site needs no other site to choose an unused id.
 */
public final class Actor {
  public static final int MAX_SITE_COUNT = 16;

  private static final int INCARNATION_BITS = 27;
  private static final int SALVAGE_STRIDE = 41_475_559;
  private static final int MAX_SUCCESSOR_DISTANCE = 256;

  private Actor() {}

  /** Returns the id of a new incarnation of {@code site}. */
  public static int create(int site, RandomGenerator random) {
    return site << INCARNATION_BITS | random.nextInt(1 << (INCARNATION_BITS - 1)) << 1;
  }

  /** Returns the actor that takes over the salvaged writes of {@code actor}. Only these are odd. */
  public static int getSalvageActor(int actor) {
    return actor | 1;
  }

  /**
   * Returns the salvage actor that takes the writes which {@code salvageActor} cannot, because it
   * has ended or holds another branch. The odd stride visits every incarnation of the site.
   */
  public static int getNextSalvageActor(int salvageActor) {
    int mask = (1 << INCARNATION_BITS) - 1;
    return (salvageActor & ~mask) | ((salvageActor + 2 * SALVAGE_STRIDE) & mask);
  }

  /** Returns whether a rejoin may have given writes of {@code actor} to {@code successor}. */
  static boolean isSalvageSuccessor(int actor, int successor) {
    return actor != successor
        && streamSalvageActors(actor).anyMatch(candidate -> candidate == successor);
  }

  /** Returns whether two actors are equal, or a rejoin may have renamed one to the other. */
  static boolean isSameWriter(int first, int second) {
    return first == second
        || (getSite(first) == getSite(second)
            && ((isSalvageActor(second) && isSalvageSuccessor(first, second))
                || (isSalvageActor(first) && isSalvageSuccessor(second, first))));
  }

  /** Returns the actors to which rejoins give the writes of {@code actor}, in order of use. */
  public static IntStream streamSalvageActors(int actor) {
    return IntStream.iterate(getSalvageActor(actor), Actor::getNextSalvageActor)
        .limit(MAX_SUCCESSOR_DISTANCE);
  }

  /**
   * Returns whether {@code vector} has more epochs than {@code other} of an incarnation that has
   * rejoined in {@code other}. The rejoin gave the writes of those epochs other dots.
   */
  public static boolean isAheadOfRejoin(VersionVector vector, VersionVector other) {
    return IntStream.range(0, vector.size())
        .map(vector::getActor)
        .anyMatch(actor -> hasRejoined(actor, other) && vector.get(actor) > other.get(actor));
  }

  /** Returns the incarnations of {@code vector} that have rejoined, in ascending order. */
  public static List<Integer> listRejoinedActors(VersionVector vector) {
    return IntStream.range(0, vector.size())
        .mapToObj(vector::getActor)
        .filter(actor -> hasRejoined(actor, vector))
        .toList();
  }

  private static boolean hasRejoined(int actor, VersionVector vector) {
    return !isSalvageActor(actor) && vector.get(getSalvageActor(actor)) > 0;
  }

  /** Returns the counters of the salvage actors in {@code vector}. */
  public static VersionVector selectSalvageActors(VersionVector vector) {
    VersionVector selected = VersionVector.EMPTY;
    for (int index = 0; index < vector.size(); index++) {
      if (isSalvageActor(vector.getActor(index))) {
        selected = selected.with(vector.getActor(index), vector.getCounter(index));
      }
    }
    return selected;
  }

  /** Returns {@code actor}, or the incarnation whose first salvage actor it is. */
  public static int getOriginalActor(int actor) {
    return actor & ~1;
  }

  public static boolean isSalvageActor(int actor) {
    return actor == getSalvageActor(actor);
  }

  /** While a site is being added, its writes can be relayed to a node that lacks its name. */
  public static String getSiteName(List<String> siteNames, int actor) {
    int site = getSite(actor);
    return site < siteNames.size() ? siteNames.get(site) : "#" + site;
  }

  public static int getSite(int actor) {
    return actor >>> INCARNATION_BITS;
  }
}
