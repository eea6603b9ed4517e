package io.curie.cli;

import io.curie.cli.api.ApiClient;
import io.curie.cli.api.ApiRequest;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.api.DroppedHistoryWait;
import io.curie.cli.backup.BackupDirectory;
import io.curie.cli.backup.BackupWriter;
import io.curie.cli.backup.Manifest;
import io.curie.cli.backup.SiteRestore;
import io.curie.cli.backup.TableRestore;
import io.curie.cli.text.TextTable;
import io.curie.cli.transfer.Progress;
import io.curie.client.CurieClient;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.Limits;
import io.curie.protocol.ScanSegment;
import io.curie.server.ServerCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Create, list, verify and restore backups.",
    subcommands = {
      BackupCommand.Create.class,
      BackupCommand.Assist.class,
      BackupCommand.ListBackups.class,
      BackupCommand.Verify.class,
      BackupCommand.Restore.class,
      BackupCommand.RestoreTable.class
    })
final class BackupCommand {
  private BackupCommand() {}

  /** The arguments that select one backup. */
  static final class Selection {
    @Parameters(index = "0", paramLabel = "BACKUPS", description = "The directory of backups.")
    private Path root;

    @Option(names = "--id", paramLabel = "ID", description = "The backup (default: the latest).")
    private @Nullable String id;

    BackupDirectory getDirectory() {
      return new BackupDirectory(root);
    }

    Manifest readManifest() throws IOException {
      return getDirectory().readManifest(id);
    }

    /** Like {@link #readManifest}, but refuses a default that may be of an emptied cluster. */
    Manifest readManifestToRestore() throws IOException {
      Manifest manifest = readManifest();
      Manifest unrelated =
          id == null && manifest.salvage() == null
              ? getDirectory().findUnrelatedBackup(manifest)
              : null;
      if (unrelated != null) {
        throw new IllegalArgumentException(
            "the latest backup holds nothing of an earlier one, as after the loss of all sites; see `curie backup list`, and choose one, such as the earlier --id %s or the latest --id %s"
                .formatted(unrelated.id(), manifest.id()));
      }
      return manifest;
    }
  }

  static String describeBackup(Manifest manifest) {
    return "%s backup of %d keys, %s"
        .formatted(
            getKind(manifest), manifest.countRows(), TextTable.formatBytes(manifest.countBytes()));
  }

  private static String getKind(Manifest manifest) {
    if (manifest.holdsEstimates()) {
      return "estimate";
    }
    return manifest.salvage() != null
        ? "salvage"
        : manifest.parent() == null ? "full" : "incremental";
  }

  @Command(name = "create", description = "Back up a running site at one epoch, and print the id.")
  static final class Create extends SiteCommand {
    @Parameters(paramLabel = "BACKUPS", description = "The directory of backups.")
    private Path root;

    @Option(names = "--full", description = "Do not build on the directory's latest backup.")
    private boolean isFull;

    @Override
    void run() throws IOException {
      var progress = Progress.createForConsole(getErrorWriter());
      Manifest manifest;
      try (var _ = new InterruptOnShutdown()) {
        ApiClient site = connect();
        DroppedHistoryWait.awaitRemoval(site, this::printRemark);
        manifest =
            new BackupWriter(site, new BackupDirectory(root), this::printRemark, progress)
                .createBackup(isFull ? BackupWriter.Mode.FULL : BackupWriter.Mode.INCREMENTAL);
      } finally {
        progress.eraseBar();
      }
      printResult(manifest.id());
      printRemark("Created the " + describeBackup(manifest) + ".");
      try {
        send(ApiRequest.administer(AdminOperation.BACKUP_RECORD, Map.of()));
      } catch (IOException e) {
        printRemark(
            "The backup is complete, but the site's metrics do not show it: " + e.getMessage());
      }
    }
  }

  @Command(
      name = "assist",
      description = "Write partitions of the backup that another process is creating.")
  static final class Assist extends SiteCommand {
    @Parameters(paramLabel = "BACKUPS", description = "The shared directory of backups.")
    private Path root;

    @Override
    void run() throws IOException {
      var progress = Progress.createForConsole(getErrorWriter());
      try {
        new BackupWriter(connect(), new BackupDirectory(root), this::printRemark, progress)
            .assistBackup(target.getTimeout());
      } finally {
        progress.eraseBar();
      }
    }
  }

  @Command(name = "list", description = "List the backups in a directory.")
  static final class ListBackups extends BaseCommand {
    @Parameters(paramLabel = "BACKUPS", description = "The directory of backups.")
    private Path root;

    @Override
    void run() throws IOException {
      var directory = new BackupDirectory(root);
      var table = new TextTable("ID", "KIND", "KEYS", "SIZE", "PARENT");
      for (String id : directory.listIds()) {
        Manifest manifest;
        try {
          manifest = directory.readManifest(id);
          List<Manifest> chain = directory.readChain(manifest);
          directory.checkFileSizes(chain);
          if (chain.stream().anyMatch(Manifest::mayHaveAmbiguousDots)) {
            directory.verifyBackup(manifest);
          }
        } catch (IOException e) {
          table.addRow(id, "damaged", "-", "-", "-");
          printRemark(id + " cannot be restored: " + ServerCommand.describeFailure(e));
          continue;
        }
        table.addRow(
            id,
            getKind(manifest),
            manifest.countRows(),
            TextTable.formatBytes(manifest.countBytes()),
            Objects.requireNonNullElse(manifest.parent(), "-"));
      }
      directory.listIncompleteIds().forEach(id -> table.addRow(id, "incomplete", "-", "-", "-"));
      printResult(table);
    }
  }

  @Command(name = "verify", description = "Rebuild every record of a backup offline, and check it.")
  static final class Verify extends BaseCommand {
    @Mixin private Selection selection;

    @Override
    void run() throws IOException {
      Manifest manifest = selection.readManifest();
      selection.getDirectory().verifyBackup(manifest);
      printResult("%s is intact: %s".formatted(manifest.id(), describeBackup(manifest)));
    }
  }

  @Command(name = "restore", description = "Merge a backup into a site, usually an empty one.")
  static final class Restore extends SiteCommand {
    @Mixin private Selection selection;

    @Option(
        names = "--force",
        description = "Restore even if the backup cannot be compared with every unretired site.")
    private boolean isForced;

    @Option(
        names = "--part",
        paramLabel = "I/N",
        description = "Send only part I, from 1 to N, while other processes send the others.")
    private String part = "1/1";

    private ScanSegment parsePart(int partitionCount) {
      Matcher numbers = Pattern.compile("([1-9][0-9]{0,4})/([0-9]{1,5})").matcher(part);
      if (numbers.matches()) {
        int number = Integer.parseInt(numbers.group(1));
        int count = Integer.parseInt(numbers.group(2));
        if (number <= count && count <= partitionCount) {
          return new ScanSegment(number - 1, count);
        }
      }
      throw new IllegalArgumentException(
          "--part must be I/N with 1 <= I <= N <= %d, but is %s".formatted(partitionCount, part));
    }

    @Override
    void run() throws IOException {
      Manifest manifest = selection.readManifestToRestore();
      Map<String, ApiClient> otherSites = new HashMap<>();
      if (target.getUrls().isEmpty()) {
        otherSites.putAll(target.connectToAllSites());
        ClusterFile cluster = target.describeCluster();
        otherSites.remove(cluster.sites().get(findTargetSite(cluster)).name());
      }
      var progress = Progress.createForConsole(getErrorWriter());
      boolean hasChanged;
      try {
        hasChanged =
            new SiteRestore(
                    connect(),
                    selection.getDirectory(),
                    parsePart(manifest.partitionCount()),
                    progress)
                .restoreBackup(manifest, otherSites, isForced, this::printRemark);
      } finally {
        progress.eraseBar();
      }
      printResult(
          hasChanged
              ? "Restored " + manifest.id() + "."
              : "The site has already seen everything in " + manifest.id() + "; nothing changed.");
    }
  }

  @Command(name = "restore-table", description = "Copy one table of a backup into a new table.")
  static final class RestoreTable extends SiteCommand {
    @Mixin private Selection selection;

    @Parameters(index = "1", paramLabel = "TABLE", description = "The table in the backup.")
    private String sourceTable;

    @Parameters(index = "2", paramLabel = "NEW_TABLE")
    private String targetTable;

    @Option(
        names = "--keep-erasures",
        description =
            "Erase the keys that are erased in TABLE also under the name NEW_TABLE, for good.")
    private boolean keepsErasures;

    @Override
    void run() throws IOException {
      Limits.checkName("TABLE", sourceTable);
      Limits.checkName("NEW_TABLE", targetTable);
      Manifest manifest = selection.readManifestToRestore();
      if (selection.id == null
          && manifest.salvage() == null
          && !selection.getDirectory().listSalvages().isEmpty()) {
        throw new IllegalArgumentException(
            "the directory holds a salvage and a later backup; choose one with --id from `curie backup list`");
      }
      printRemark("Copying from %s, the %s.".formatted(manifest.id(), describeBackup(manifest)));
      try (CurieClient client = target.openClient(site)) {
        var restore =
            new TableRestore(connect(), client, selection.getDirectory(), this::printRemark);
        if (keepsErasures) {
          restore.keepErasures();
        }
        TableRestore.Counts counts = restore.copyTable(manifest, sourceTable, targetTable);
        if (counts.equals(TableRestore.Counts.NONE)) {
          throw new IOException(manifest.id() + " has no record in table " + sourceTable);
        }
        var table = new TextTable("TABLE", "COPIED", "ERASED", "REJECTED", "HISTORY");
        table.addRow(
            targetTable,
            counts.copiedCount(),
            counts.erasedCount(),
            counts.rejectedCount(),
            counts.entryCount());
        printResult(table);
        if (counts.erasedCount() > 0 && !keepsErasures && !targetTable.equals(sourceTable)) {
          printRemark(
              "%s accepts writes to the erased keys. If it replaces %s, repeat the command with --keep-erasures."
                  .formatted(targetTable, sourceTable));
        }
        if (counts.rejectedCount() > 0) {
          throw new IOException(
              "the copy is incomplete: " + counts.rejectedCount() + " records were rejected");
        }
        if (counts.rejectedEntryCount() > 0) {
          throw new IOException("the copy has all records, but its history is incomplete");
        }
      }
    }
  }
}
