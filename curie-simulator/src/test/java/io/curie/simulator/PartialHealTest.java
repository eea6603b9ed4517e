package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.Update;
import io.curie.protocol.Value;
import io.curie.runtime.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sites 0 and 1 are on one side of a split, and only site 0 regains its link to site 2. */
final class PartialHealTest {
  private static final int KEY_COUNT = 200;

  /** Chunks of 32 bytes make a catch-up take several seconds. */
  private static final Tuning TUNING =
      new Tuning(
          32 << 20,
          32 << 20,
          16 << 10,
          1 << 20,
          64 << 10,
          32,
          100_000,
          128 << 20,
          Duration.ofDays(1));

  private ScriptedCluster sites = new ScriptedCluster(1, 3, TUNING);

  private int probeCount;

  @ParameterizedTest(name = "isOutboundCut={0} isInboundCut={1}")
  @CsvSource({"true, true", "true, false", "false, true"})
  void neighborsSeeEachOtherUntilTheRelayHasEnded(boolean isOutboundCut, boolean isInboundCut) {
    writeInSplit();
    healExcept((from, to) -> from * to == 2 && (from == 1 ? isOutboundCut : isInboundCut));
    verifyVisibility(25);

    assertThat(sites.get(1, "case-0")).isNotNull();
    assertThat(new SiteOperator(sites, 1).getStatus("peers", 1, "link"))
        .isEqualTo(Value.of(isInboundCut ? "down" : "one_way"));
    assertThat(new SiteOperator(sites, 1).getStatus("state")).isEqualTo(Value.of("healthy"));
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT + 2 * probeCount);
  }

  @Test
  void neighborsSeeEachOtherIfALinkFailsDuringTheirTransfers() {
    writeInSplit();
    sites.heal();
    new RowObserver(sites, 1).awaitRows(1);
    healExcept((from, to) -> from * to == 2);
    verifyVisibility(15);

    assertThat(sites.get(1, "case-0")).isNotNull();
  }

  @Test
  void neighborThatCannotUseTheRelayDelaysTheHealOnlyBriefly() {
    writeInSplit();
    healExcept((from, to) -> from * to == 2);
    sites
        .cluster
        .getNetwork()
        .drop(Traffic.RELAYED, (from, to) -> from.site() == 1 && to.site() == 0);
    sites.runSeconds(15);

    assertThat(sites.get(0, "case-0")).isNotNull();
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT);
  }

  /** The only links are those from site 2 to 3, 3 to 0 and 0 to 1, in both directions. */
  @Test
  void lastSiteOfAChainSeesItsNeighbor() {
    sites = new ScriptedCluster(1, 4, TUNING);
    writeInSplit();
    List<Integer> chain = List.of(2, 3, 0, 1);
    healExcept((from, to) -> Math.abs(chain.indexOf(from) - chain.indexOf(to)) > 1);
    new RowObserver(sites, 0).awaitAdmission();

    verifyVisibility(3);
  }

  /** The link to the site at {@code slowIndex} of the chain delays its rows. */
  @ParameterizedTest(name = "seed={0} siteCount={1} slowIndex={2}")
  @CsvSource({"1, 4, 3", "2, 4, 1", "3, 5, 4"})
  void allNeighborsInAChainSeeEachOther(int seed, int siteCount, int slowIndex) {
    sites = new ScriptedCluster(seed, siteCount, TUNING);
    writeInSplit();
    List<Integer> chain = List.of(2, 3, 0, 1, 4).subList(0, siteCount);
    healExcept((from, to) -> Math.abs(chain.indexOf(from) - chain.indexOf(to)) > 1);
    Runnable reconnect =
        sites.cluster.getNetwork().cut((from, to) -> (from.site() == 2) != (to.site() == 2));
    sites.runSeconds(20);
    sites
        .cluster
        .getNetwork()
        .setExtraDelay(
            (from, to) ->
                from.site() == chain.get(slowIndex - 1) && to.site() == chain.get(slowIndex),
            Duration.ofMillis(60));
    reconnect.run();

    verifyVisibility(40, chain.subList(1, siteCount));

    assertThat(sites.get(chain.getLast(), "case-0")).isNotNull();
    assertThat(sites.awaitConvergence()).hasSize(KEY_COUNT + (siteCount - 1) * probeCount);
  }

  /** Sites 0 and 3 can each relay for the other, and one of them loses its link to the source. */
  @ParameterizedTest(name = "seed={0} cutSite={1} delaySeconds={2}")
  @CsvSource({
    "1, 0, 0",
    "2, 3, 1",
    "3, 0, 2",
    "4, 3, 0.5",
    "5, 0, 3",
    "6, 3, 4",
    "7, 0, 1.5",
    "8, 3, 2.5"
  })
  void sitesOfARingConvergeIfALinkFailsDuringTheirCatchUps(
      int seed, int cutSite, double delaySeconds) {
    sites = new ScriptedCluster(seed, 4, TUNING);
    writeInSplit();
    healExcept((from, to) -> from * to == 2);
    new RowObserver(sites, cutSite).awaitRows(1);
    sites.runSeconds(delaySeconds);
    List<Integer> chain = List.of(2, 3 - cutSite, cutSite, 1);
    healExcept((from, to) -> Math.abs(chain.indexOf(from) - chain.indexOf(to)) > 1);
    sites.runSeconds(40);

    chain.forEach(site -> verifyRecord(site, "case-0"));
    verifyVisibility(2, chain);
  }

  private void writeInSplit() {
    sites.isolate(2);
    for (int index = 0; index < KEY_COUNT; index++) {
      sites.update(2, "case-" + index, Update.builder().set("note", "x".repeat(2100)));
    }
    sites.runSeconds(5);
  }

  private void healExcept(BiPredicate<Integer, Integer> isCut) {
    sites.heal();
    sites.cluster.getNetwork().cut((from, to) -> isCut.test(from.site(), to.site()));
  }

  private void verifyVisibility(int seconds) {
    verifyVisibility(seconds, List.of(0, 1));
  }

  /** Verifies that adjacent sites of {@code chain} show each other's writes within a second. */
  private void verifyVisibility(int seconds, List<Integer> chain) {
    for (int second = 0; second < seconds; second++) {
      String prefix = "second-" + probeCount++ + "-from-";
      chain.forEach(
          site -> sites.update(site, prefix + site, Update.builder().set("status", "open")));
      sites.runSeconds(1);
      for (int index = 1; index < chain.size(); index++) {
        verifyRecord(chain.get(index), prefix + chain.get(index - 1));
        verifyRecord(chain.get(index - 1), prefix + chain.get(index));
      }
    }
  }

  private void verifyRecord(int site, String key) {
    assertThat(sites.get(site, key)).as("key=%s in site=%d", key, site).isNotNull();
  }
}
