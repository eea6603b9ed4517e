package io.curie.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.backup.BackupWriter;
import io.curie.cli.backup.Manifest;
import io.curie.cli.backup.TableRestore;
import io.curie.cli.dev.DevCluster;
import io.curie.cli.support.Polling;
import io.curie.client.CurieClient;
import io.curie.replication.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "site",
    description = "Add a site, retire a lost one, or rebuild a damaged one.",
    subcommands = {
      SiteAdminCommand.Add.class,
      SiteAdminCommand.Open.class,
      SiteAdminCommand.Retire.class,
      SiteAdminCommand.Salvage.class,
      SiteAdminCommand.Rejoin.class
    })
final class SiteAdminCommand {
  private SiteAdminCommand() {}

  @Command(name = "add", description = "Write a new site's files, and list it in all others.")
  static final class Add extends BaseCommand {
    @Option(
        names = {"-d", "--directory"},
        paramLabel = "D",
        required = true,
        description = "The output directory of `curie init`.")
    private Path directory;

    @Parameters(paramLabel = "NAME=NODE,...", description = "A NODE is " + NodeSpecification.SYNTAX)
    private String siteSpecification;

    @Override
    void run() throws IOException {
      if (DevCluster.exists(directory)) {
        throw new IllegalArgumentException("a local cluster has a fixed number of sites");
      }
      ClusterFile cluster = ClusterFile.read(directory);
      ClusterConfig.Site site =
          InitCommand.parseSite(siteSpecification, cluster.caCertificate() == null);
      List<Path> existingFiles = new ArrayList<>();
      for (ClusterFile.Site existing : cluster.sites()) {
        if (existing.name().equals(site.name())) {
          throw new IllegalArgumentException("site " + site.name() + " exists");
        }
        existing
            .nodes()
            .forEach(
                node ->
                    existingFiles.add(
                        ClusterInitializer.getConfigFile(directory, existing.name(), node.id())));
      }
      cluster = cluster.withSite(site.name());
      for (var nodeFile : ClusterInitializer.addSite(directory, existingFiles, site)) {
        cluster = cluster.withNode(nodeFile.config());
        printResult(nodeFile.config().node().clientEndpoint() + "\t" + nodeFile.file());
      }
      cluster.write(directory);
      printRemark(
          "Copy each existing node's curie.yaml to its machine, and restart those nodes one at a time. Then start the new nodes.");
    }
  }

  @Command(
      name = "open",
      description =
          "Make a new or wiped site serve clients without waiting for its first sync from another site.")
  static final class Open extends SiteCommand {
    @Option(
        names = "--yes",
        description = "Confirm that the site may report existing records as absent.")
    private boolean isConfirmed;

    @Override
    void run() throws IOException {
      if (!isConfirmed) {
        throw new IllegalArgumentException(
            "until it has synced, the site would report the other sites' records as absent; confirm with --yes");
      }
      connect().send(ApiRequest.administer("site.open", Map.of()));
      printResult("The site serves clients.");
    }
  }

  @Command(name = "retire", description = "Stop retaining data for a site that is lost.")
  static final class Retire extends BaseCommand {
    @Mixin private Target target;

    @Parameters(paramLabel = "NAME", description = "The lost site.")
    private String name;

    @Option(names = "--yes", description = "Confirm, after reading the report.")
    private boolean isConfirmed;

    @Override
    void run() throws IOException {
      List<ApiClient> survivors = new ArrayList<>();
      long minimumLagMillis = Long.MAX_VALUE;
      for (Map.Entry<String, ApiClient> site : target.connectToAllSites().entrySet()) {
        JsonNode peer =
            site.getKey().equals(name) ? null : readPeer(site.getKey(), site.getValue());
        if (peer != null) {
          survivors.add(site.getValue());
          minimumLagMillis = Math.min(minimumLagMillis, peer.path("lag_ms").asLong(Long.MAX_VALUE));
        }
      }
      if (survivors.isEmpty()) {
        throw new IOException("no other site is reachable");
      }
      printResult(
          minimumLagMillis == Long.MAX_VALUE
              ? "Any write that %s acknowledged may exist only there.".formatted(name)
              : "Writes that %s acknowledged after %s may exist only there."
                  .formatted(
                      name,
                      Instant.now().minusMillis(minimumLagMillis).truncatedTo(ChronoUnit.SECONDS)));
      if (!isConfirmed) {
        throw new IllegalArgumentException("nothing changed; confirm with --yes");
      }
      for (ApiClient survivor : survivors) {
        survivor.send(ApiRequest.administer("site.retire", Map.of("name", name)));
      }
      printResult("Retired %s in %d sites.".formatted(name, survivors.size()));
    }

    /** Returns what a site knows about the lost one, or null if it is unreachable too. */
    private @Nullable JsonNode readPeer(String siteName, ApiClient site) throws IOException {
      JsonNode status;
      try {
        status = site.send(ApiRequest.getStatus());
      } catch (ApiException e) {
        if (e.getStatus() != ApiException.UNREACHABLE) {
          throw e;
        }
        printRemark(
            "Skipping " + siteName + ", which is unreachable; repeat this when it returns.");
        return null;
      }
      for (JsonNode peer : status.path("peers")) {
        if (peer.path("site").asText().equals(name)) {
          if (List.of("up", "one_way", "rolled_back").contains(peer.path("link").asText())) {
            throw new IOException(
                "%s still hears from %s; stop that site first".formatted(siteName, name));
          }
          return peer;
        }
      }
      throw new IllegalArgumentException("the cluster has no site " + name);
    }
  }

  @Command(
      name = "salvage",
      description =
          "Save what a rolled-back or partly lost site can still read, before it is wiped.")
  static final class Salvage extends SiteCommand {
    @Parameters(paramLabel = "BACKUPS", description = "A directory for this site's salvage alone.")
    private Path root;

    @Override
    void run() throws IOException {
      Manifest manifest =
          new BackupWriter(connect(), new BackupDirectory(root), this::printRemark)
              .createBackup(BackupWriter.Mode.SALVAGE);
      printResult(manifest.id());
      printRemark(
          "Created the %s, from %d of %d partitions. Wipe and restart the site, then run `curie site rejoin`."
              .formatted(
                  BackupCommand.describeBackup(manifest),
                  manifest.files().size(),
                  manifest.partitionCount()));
    }
  }

  @Command(
      name = "rejoin",
      description =
          "Wait until a rebuilt site has synced, then copy the salvaged records that the cluster lacks to TABLE"
              + TableRestore.SALVAGE_SUFFIX
              + ".")
  static final class Rejoin extends SiteCommand {
    private static final Duration SYNC_TIMEOUT = Duration.ofDays(1);

    @Parameters(
        paramLabel = "BACKUPS",
        description = "The directory given to `curie site salvage`.")
    private Path root;

    @Override
    void run() throws IOException {
      var directory = new BackupDirectory(root);
      for (String id : directory.listIds().reversed()) {
        Manifest manifest = directory.readManifest(id);
        if (manifest.salvage() != null) {
          rejoin(directory, manifest, manifest.salvage());
          return;
        }
      }
      throw new IllegalArgumentException(root + " holds no salvage; see `curie site salvage`");
    }

    private void rejoin(BackupDirectory directory, Manifest manifest, Manifest.Salvage salvage)
        throws IOException {
      ApiClient api = connect();
      Polling.waitUntil(
          "the site has had its first sync",
          SYNC_TIMEOUT,
          () -> {
            JsonNode status = api.send(ApiRequest.getStatus());
            if (status.path("incarnation").asText().equals(Integer.toHexString(salvage.actor()))) {
              throw new IOException("the site is still the damaged incarnation; wipe it first");
            }
            return !status.path("awaiting_first_sync").asBoolean(true);
          });
      Manifest current =
          new BackupWriter(api, directory, this::printRemark)
              .createBackup(BackupWriter.Mode.INCREMENTAL);
      if (!current.cluster().equals(manifest.cluster())) {
        throw new IllegalArgumentException(manifest.id() + " is of another cluster");
      }
      try (CurieClient client = target.openClient(site)) {
        BackupCommand.printCounts(
            this,
            new TableRestore(api, client, directory)
                .copyUnreplicatedRecords(manifest, salvage, current));
      }
    }
  }
}
