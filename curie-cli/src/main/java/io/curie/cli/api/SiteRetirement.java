package io.curie.cli.api;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import io.curie.protocol.AdminOperation;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * The retirement of a site's dead incarnations, as the reachable sites see it.
 *
 * @param survivingActors the incarnations of {@code survivors}
 * @param actors the incarnations that no reachable site hears from
 * @param isRebuilt whether another incarnation is running, so that the site itself stays
 * @param replicatedUntil the time up to which another site has the site's writes, or {@link
 *     Instant#MIN}
 */
public record SiteRetirement(
    String name,
    List<ApiClient> survivors,
    Set<Integer> survivingActors,
    Set<Integer> actors,
    boolean isRebuilt,
    Instant replicatedUntil) {
  /** Asks {@code sites}, by name, about the site {@code name}. It changes nothing. */
  public static SiteRetirement plan(
      Map<String, ApiClient> sites, String name, Consumer<String> warnings) throws IOException {
    List<ApiClient> survivors = new ArrayList<>();
    Set<Integer> actors = new TreeSet<>();
    Set<Integer> runningActors = new TreeSet<>();
    Set<Integer> survivingActors = new TreeSet<>();
    Set<Integer> retiredActors = new TreeSet<>();
    String reportingSite = "this command";
    Instant replicatedUntil = Instant.MIN;
    // Nothing else can retire the former incarnations of a cluster's only site.
    boolean isOnlySite =
        sites.keySet().equals(Set.of(name)) && !hasPeers(Objects.requireNonNull(sites.get(name)));
    for (Map.Entry<String, ApiClient> site : sites.entrySet()) {
      if (site.getKey().equals(name) && !isOnlySite) {
        continue;
      }
      try {
        JsonNode description =
            site.getValue()
                .send(ApiRequest.administer(AdminOperation.SITE_DESCRIBE, Map.of("name", name)));
        description.path("actors").forEach(actor -> actors.add(actor.asInt()));
        description.path("retired_actors").forEach(actor -> retiredActors.add(actor.asInt()));
        for (JsonNode actor : description.path("running_actors")) {
          runningActors.add(actor.asInt());
          reportingSite = site.getKey();
        }
        replicatedUntil =
            Comparators.max(replicatedUntil, readReplicationTime(site.getValue(), name));
        survivors.add(site.getValue());
        survivingActors.add(description.path("local_actor").asInt());
      } catch (ApiException e) {
        if (e.getStatus() != ApiException.UNREACHABLE) {
          throw e;
        }
        warnings.accept(
            "Skipping " + site.getKey() + ", which is unreachable; repeat this when it returns.");
      }
    }
    if (runningActors.isEmpty() && sites.containsKey(name)) {
      // The site may serve behind a cut.
      Integer current = findRunningIncarnation(name, sites.get(name));
      if (current != null && !retiredActors.contains(current)) {
        runningActors.add(current);
      }
    }
    actors.removeAll(runningActors);
    if (survivors.isEmpty() || (isOnlySite && actors.isEmpty())) {
      throw new IOException("no other site is reachable");
    }
    if (actors.isEmpty() && !runningActors.isEmpty()) {
      throw new IOException(
          "%s still hears from %s, which has no former incarnation left to retire; only if you mean to retire the running one, stop that site first"
              .formatted(reportingSite, name));
    }
    return new SiteRetirement(
        name, survivors, survivingActors, actors, !runningActors.isEmpty(), replicatedUntil);
  }

  /** Returns which acknowledged writes no survivor has. */
  public String describeLoss() {
    if (isRebuilt) {
      return "The last writes that %s acknowledged before it was rebuilt may exist only in its salvages and backups."
          .formatted(name);
    }
    return replicatedUntil.equals(Instant.MIN)
        ? "Any write that %s acknowledged may exist only there.".formatted(name)
        : "Writes that %s acknowledged after %s may exist only there."
            .formatted(name, replicatedUntil.truncatedTo(ChronoUnit.SECONDS));
  }

  public void commit() throws IOException {
    Map<String, Object> arguments =
        new HashMap<>(Map.of("actors", actors, "surviving_actors", survivingActors));
    if (!isRebuilt) {
      arguments.put("name", name);
    }
    for (ApiClient survivor : survivors) {
      survivor.send(ApiRequest.administer(AdminOperation.SITE_RETIRE, arguments));
    }
  }

  private static boolean hasPeers(ApiClient site) throws IOException {
    return !site.send(ApiRequest.getStatus()).path("peers").isEmpty();
  }

  private static @Nullable Integer findRunningIncarnation(String name, ApiClient site)
      throws IOException {
    try {
      JsonNode status = site.send(ApiRequest.getStatus());
      JsonNode incarnation = status.path("incarnation");
      return incarnation.isTextual() && !status.path("state").asText().equals("salvaged")
          ? Integer.valueOf(incarnation.asText(), 16)
          : null;
    } catch (ApiException e) {
      if (e.getStatus() == HTTP_UNAUTHORIZED || e.getStatus() == HTTP_FORBIDDEN) {
        throw new IOException(
            "%s answers, but refuses the token; stop that site first, or use a token that it knows"
                .formatted(name),
            e);
      }
      return null;
    } catch (SSLHandshakeException _) {
      return null;
    }
  }

  private static Instant readReplicationTime(ApiClient site, String name) throws IOException {
    Instant requestTime = Instant.now();
    for (JsonNode peer : site.send(ApiRequest.getStatus()).path("peers")) {
      if (peer.path("site").asText().equals(name) && peer.path("lag_ms").isNumber()) {
        return requestTime.minusMillis(peer.path("lag_ms").asLong());
      }
    }
    return Instant.MIN;
  }
}
