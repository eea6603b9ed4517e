package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.FleetFiles;
import io.curie.cli.api.SiteRetirement;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.backup.BackupWriter;
import io.curie.cli.backup.Manifest;
import io.curie.cli.backup.SiteRejoin;
import io.curie.cli.dev.DevCluster;
import io.curie.protocol.AdminOperation;
import io.curie.runtime.ClusterConfig;
import io.curie.server.ClusterInitializer;
import java.io.IOException;
import java.nio.file.Path;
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
    description = "Add or drain a site, retire a lost one, or rebuild a damaged one.",
    subcommands = {
      SiteAdminCommand.Add.class,
      SiteAdminCommand.Open.class,
      DrainCommands.Drain.class,
      DrainCommands.Resume.class,
      SiteAdminCommand.Retire.class,
      SiteAdminCommand.Salvage.class,
      SiteAdminCommand.Inventory.class,
      SiteAdminCommand.Rebuild.class,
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
        throw new IllegalArgumentException("this is a local cluster; use `curie dev add-site`");
      }
      ClusterFile cluster = ClusterFile.read(directory);
      ClusterConfig.Site site =
          InitCommand.parseSite(siteSpecification, cluster.caCertificate() == null);
      List<Path> existingFiles = cluster.listConfigFiles(directory);
      for (ClusterFile.Site existing : cluster.sites()) {
        if (existing.name().equals(site.name())) {
          throw new IllegalArgumentException("site " + site.name() + " exists");
        }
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
      checkConfirmed(
          isConfirmed,
          "until it has synced, the site would report the other sites' records as absent");
      connect().send(ApiRequest.administer(AdminOperation.SITE_OPEN, Map.of()));
      printResult("The site serves clients.");
    }
  }

  @Command(
      name = "retire",
      description = "End a site's dead incarnations, and stop retaining data for it if it is lost.")
  static final class Retire extends BaseCommand {
    @Mixin private Target target;

    @Parameters(paramLabel = "NAME", description = "The lost or rebuilt site.")
    private String name;

    @Option(names = "--yes", description = "Confirm, after reading the report.")
    private boolean isConfirmed;

    @Override
    void run() throws IOException {
      var retirement = SiteRetirement.plan(target.connectToAllSites(), name, this::printRemark);
      printResult(retirement.describeLoss());
      checkConfirmed(isConfirmed, "nothing changed");
      retirement.commit();
      printResult(
          "Retired %s%s in %d sites."
              .formatted(
                  retirement.isRebuilt() ? "the former incarnations of " : "",
                  name,
                  retirement.survivors().size()));
    }
  }

  @Command(name = "inventory", description = "Write the node lists for Ansible and Prometheus.")
  static final class Inventory extends DirectoryCommand {
    @Override
    void run() throws IOException {
      FleetFiles.writeFiles(ClusterFile.read(directory), directory);
    }
  }

  @Command(
      name = "rebuild",
      description = "Rewrite a site's files, so that its present nodes can create it anew.")
  static final class Rebuild extends DirectoryCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Override
    void run() throws IOException {
      ClusterFile cluster = ClusterFile.read(directory);
      List<Path> files =
          cluster.sites().get(cluster.findSite(name)).nodes().stream()
              .map(node -> ClusterInitializer.getConfigFile(directory, name, node.id()))
              .toList();
      ClusterInitializer.setFounders(files, cluster.listConfigFiles(directory));
      files.forEach(this::printResult);
      printRemark(
          "Stop all of the site's nodes, copy each file to its machine, empty the data directories, and start the nodes.");
    }
  }

  @Command(
      name = "salvage",
      description =
          "Stop a rolled-back, retired or partly lost site, and save what its nodes hold.")
  static final class Salvage extends SiteCommand {
    @Parameters(paramLabel = "BACKUPS", description = "A directory for this site's salvage alone.")
    private Path root;

    @Option(
        names = "--yes",
        description = "Confirm that the site serves nothing until its nodes restart.")
    private boolean isConfirmed;

    @Option(
        names = "--accept-loss",
        paramLabel = "LOSS",
        split = ",",
        description = "Give up what an earlier run has named, such as node-2.")
    private List<String> acceptedLosses = new ArrayList<>();

    @Override
    void run() throws IOException {
      checkConfirmed(isConfirmed, "a salvage stops the site until its nodes restart");
      BackupWriter.Salvages salvages =
          BackupWriter.createSalvages(
              target.connectToNodes(site), new BackupDirectory(root), this::printRemark);
      for (Manifest manifest : salvages.manifests()) {
        printResult(manifest.id());
        if (manifest.holdsEstimates()) {
          printRemark(
              "%d partitions have lost log entries or have a corrupt block, and %s estimates %d of their records. If another disk survives, restart all nodes together, and salvage into a new directory."
                  .formatted(manifest.files().size(), manifest.id(), manifest.countRows()));
          continue;
        }
        printRemark(
            "Created the %s, from %d of %d partitions."
                .formatted(
                    BackupCommand.describeBackup(manifest),
                    manifest.files().size(),
                    manifest.partitionCount()));
        if (manifest.files().size() < manifest.partitionCount()) {
          printRemark(
              "If a backup has unreplicated writes of the other partitions, restore it before the rejoin.");
        }
      }
      if (!acceptedLosses.containsAll(salvages.losses())) {
        throw new IOException(
            "the salvage is incomplete, so keep the site's disks; if the missing data cannot be recovered, repeat this with --accept-loss "
                + String.join(",", salvages.losses()));
      }
      printRemark("Wipe and restart the site, then run `curie site rejoin`.");
    }
  }

  @Command(
      name = "rejoin",
      description = "Merge a salvage into the cluster, once its site is rebuilt.")
  static final class Rejoin extends SiteCommand {
    @Parameters(
        paramLabel = "BACKUPS",
        description = "The directory given to `curie site salvage`.")
    private Path root;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "Merge this backup of a lost incarnation instead of the salvages.")
    private @Nullable String backupId;

    @Option(
        names = "--force",
        description = "Merge even if data of release 0.1.0 may make increments count twice.")
    private boolean isForced;

    @Override
    void run() throws IOException {
      var rejoin = new SiteRejoin(connect(), new BackupDirectory(root), isForced);
      try {
        printResult(
            backupId == null
                ? "Merged the salvage; it changed %d records."
                    .formatted(rejoin.run(this::printRemark))
                : "Merged the backup; it changed %d records."
                    .formatted(rejoin.mergeBackup(backupId, this::printRemark)));
      } finally {
        rejoin
            .getIncompleteKeys()
            .forEach(
                key ->
                    printResult(
                        key.getTable() + "/" + key.getKey() + ": the merge may be inexact"));
      }
      if (rejoin.lacksPartitions()) {
        throw new IOException(
            "the salvage lacks partitions, so their unreplicated writes were not merged");
      }
      if (!rejoin.getIncompleteKeys().isEmpty()) {
        throw new IOException(
            "the listed records may have wrong counters or outdated values, because no site has their history; compare them with `curie backup restore-table`");
      }
    }
  }

  private static void checkConfirmed(boolean isConfirmed, String consequence) {
    if (!isConfirmed) {
      throw new IllegalArgumentException(consequence + "; confirm with --yes");
    }
  }
}
