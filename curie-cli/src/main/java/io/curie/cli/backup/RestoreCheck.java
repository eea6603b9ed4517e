package io.curie.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.protocol.AdminOperation;
import io.curie.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;

/**
 * Decides whether a site that restores a backup can still merge with every unretired site. The
 * restored site cannot tell by itself if it is empty and cut off.
 *
 * @param target the comparison of the backup with the site to restore
 * @param arguments those of {@code backup.check}
 */
record RestoreCheck(BackupComparison target, Map<String, ?> arguments) {
  /**
   * Throws if one of {@code otherSites}, by name, conflicts with the backup. Unless {@code
   * isForced}, it also throws if that cannot be ruled out for some site of the cluster.
   */
  void checkSites(Map<String, ApiClient> otherSites, boolean isForced, Consumer<String> warnings)
      throws IOException {
    Map<String, JsonNode> reports = new ConcurrentSkipListMap<>();
    List<Map.Entry<String, ApiClient>> sites = List.copyOf(otherSites.entrySet());
    Parallel.runForEachIndex(
        sites,
        index -> {
          String name = sites.get(index).getKey();
          try {
            reports.put(name, checkOtherSite(name, sites.get(index).getValue()));
          } catch (ApiException | SSLHandshakeException e) {
            warnings.accept(
                "Cannot compare the backup with %s: %s".formatted(name, e.getMessage()));
          }
        });
    // The target refuses its own conflicts in backup.restore.
    JsonNode targetReport = requestReport(target.site());
    if (targetReport.path("has_all_epochs").asBoolean() || isRolledBack(targetReport)) {
      return; // The restore will change nothing.
    }
    reports.put(targetReport.path("site").asText(), targetReport);
    List<String> gaps = describeGaps(reports);
    if (gaps.isEmpty()) {
      return;
    }
    if (!isForced) {
      throw new IOException(
          "nothing was restored, because a backup with a retired incarnation's unreplicated writes, or from before a rollback, would stop the sites from merging: "
              + String.join("; and ", gaps));
    }
    warnings.accept(
        "Restoring without a complete check. If a site becomes rolled_back or a link diverged, see `curie site salvage`.");
  }

  /** Returns what {@code reports}, by site name, leave unchecked, each with its remedy. */
  private static List<String> describeGaps(Map<String, JsonNode> reports) {
    List<JsonNode> mergeable =
        reports.values().stream().filter(report -> !isRolledBack(report)).toList();
    Set<String> uncheckedSites = new TreeSet<>(listUncheckedSites(mergeable.getFirst()));
    mergeable.forEach(report -> uncheckedSites.retainAll(listUncheckedSites(report)));
    uncheckedSites.removeAll(reports.keySet());
    List<String> gaps = new ArrayList<>();
    if (!uncheckedSites.isEmpty()) {
      gaps.add(
          "the sites %s were not compared with it; start them, with empty data directories if theirs are lost, and use --directory with a token that they accept; or add --force if they are lost for good, or if no site was retired or rolled back since the backup"
              .formatted(uncheckedSites));
    }
    if (mergeable.stream().anyMatch(report -> report.path("has_unknown_branch").asBoolean())) {
      gaps.add(
          "its branch cannot be identified, as in data of release 0.1.0; restore a later backup, or add --force if no site was ever restored from disk images");
    }
    return gaps;
  }

  private JsonNode checkOtherSite(String name, ApiClient site) throws IOException {
    JsonNode report = requestReport(site);
    if (isRolledBack(report)) {
      return report; // It merges with no site.
    }
    if (report.path("has_retired_writes").asBoolean()) {
      throw new IOException(
          "the backup has unreplicated writes of an incarnation that %s has retired, or of another branch of a rolled-back site; restore a later backup, merge them with `curie site rejoin --id`, or copy them with `curie backup restore-table`"
              .formatted(name));
    }
    if (report.path("lacks_rejoin").asBoolean()) {
      throw new IOException(
          "the backup and %s have the same writes from after and before a rejoin; salvage and rebuild that site first"
              .formatted(name));
    }
    if (report.path("continues_closed_actor").asBoolean()) {
      throw new IOException(
          "the backup's site had retired an incarnation of which %s has later writes; salvage and rebuild that site first, or merge the backup with `curie site rejoin --id`"
              .formatted(name));
    }
    new BackupComparison(site, target.partitions()).checkMergeable();
    if (report.path("has_other_branch").asBoolean()) {
      throw new IOException(
          "the backup and %s hold different branches of a rolled-back site; restore a backup from after the rollback, or copy its tables with `curie backup restore-table`"
              .formatted(name));
    }
    return report;
  }

  private JsonNode requestReport(ApiClient site) throws IOException {
    return site.send(ApiRequest.administer(AdminOperation.BACKUP_CHECK, arguments));
  }

  private static boolean isRolledBack(JsonNode report) {
    return report.path("is_rolled_back").asBoolean();
  }

  private static List<String> listUncheckedSites(JsonNode report) {
    return report.path("unchecked_sites").valueStream().map(JsonNode::asText).toList();
  }
}
