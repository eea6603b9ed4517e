package io.curie.cli;

import io.curie.cli.transfer.ContentWriter.Status;
import io.curie.cli.transfer.ExportSnapshot;
import io.curie.cli.transfer.Exporter;
import io.curie.cli.transfer.Format;
import io.curie.cli.transfer.ImportOptions;
import io.curie.cli.transfer.Importer;
import io.curie.cli.transfer.Progress;
import io.curie.cli.transfer.WritePolicy;
import io.curie.client.CurieClient;
import io.curie.protocol.Attribution;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordImport;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that copy a table from and to a file. */
final class TransferCommands {
  private TransferCommands() {}

  abstract static class TransferCommand extends SiteCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    String table;

    @Parameters(index = "1", paramLabel = "FILE", description = "A file, or - for a pipe.")
    Path file;

    @Option(
        names = "--format",
        paramLabel = "FORMAT",
        description =
            "csv or jsonl (default: by the extension). An import also reads PostgreSQL's COPY, as postgresql-csv or postgresql-text.")
    @Nullable Format format;

    abstract void transfer(CurieClient client, Format fileFormat, Progress progress)
        throws IOException;

    final boolean isPipe() {
      return file.toString().equals("-");
    }

    @Override
    final void run() throws IOException {
      Format fileFormat = format == null ? Format.fromFileName(file.toString()) : format;
      var progress = Progress.createForConsole(getErrorWriter());
      try (CurieClient client = target.openClient(site)) {
        transfer(client, fileFormat, progress);
      } finally {
        progress.eraseBar();
      }
    }
  }

  @Command(
      name = "import",
      description = "Write the rows of a CSV or JSON Lines file to a table.",
      footer = {
        "%nA TYPE is string (the default in CSV), number, number(.), number(,), boolean, date,"
            + " date(PATTERN), set, set(SEPARATOR), counter or json."
            + " In PostgreSQL's formats, an array is a set, set(TYPE), array or array(TYPE).",
        "Repeat an interrupted command to resume it.",
        "Example: curie import cases cases.csv --key case_id -t age=number -t 'onset=date(d/M/yyyy)'"
      })
  static final class Import extends TransferCommand {
    private static final int MAX_PARALLELISM = 64;

    @Mixin private ImportColumns columns;
    @Mixin private AttributionOptions attributionOptions;

    @Option(
        names = "--encoding",
        paramLabel = "NAME",
        defaultValue = "UTF-8",
        description = "The file's encoding (default: ${DEFAULT-VALUE}).")
    private Charset encoding;

    @Option(
        names = "--overwrite",
        description =
            "Replace values of existing records, instead of rejecting rows that differ. An export of this table still changes only what was edited in the file.")
    private boolean overwrite;

    @Option(
        names = "--empty",
        paramLabel = "clear|keep",
        description = "With --overwrite: what an empty cell does to an existing value.")
    private WritePolicy.@Nullable EmptyCells emptyCells;

    @Option(
        names = "--replace",
        description =
            "Make each record equal to its row. This removes its other fields, and reverts edits made since an export.")
    private boolean replace;

    @Option(
        names = "--accept-rounding",
        description = "Take the rounded columns of an export for edits, not for a format.")
    private boolean acceptsRounding;

    @Option(names = "--dry-run", description = "Check and count the rows, but write none.")
    private boolean isDryRun;

    @Option(
        names = "--rejects",
        paramLabel = "FILE",
        description = "The output for rejected rows (default: FILE.rejected.csv or .jsonl).")
    private @Nullable Path rejectsFile;

    @Option(
        names = "--checkpoint",
        paramLabel = "FILE",
        description = "The position of an unfinished import (default: FILE.checkpoint).")
    private @Nullable Path checkpointFile;

    @Option(
        names = "--parallel",
        paramLabel = "N",
        defaultValue = "8",
        description = "Batches of 500 rows in flight (default: ${DEFAULT-VALUE}).")
    private int parallelism;

    @Override
    void transfer(CurieClient client, Format fileFormat, Progress progress) throws IOException {
      if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
        throw new IllegalArgumentException("--parallel must be 1 to " + MAX_PARALLELISM);
      }
      var options =
          new ImportOptions(
              table, fileFormat, encoding, columns.toOptions(), choosePolicy(), isDryRun);
      Attribution attribution = attributionOptions.toAttribution();
      if (attribution.job() != null
          && client.execute(new Request.GetTable(table)) instanceof Response.TableInfo info
          && info.historyDays() == 0) {
        throw new IllegalArgumentException("--job needs a table with --history-days");
      }
      Importer.Paths paths = choosePaths(fileFormat);
      var importer = new Importer(client, options, paths, progress);
      importer.setAttribution(attribution);
      importer.setAcceptsRounding(acceptsRounding);
      Map<Status, Long> counts;
      try (var _ = isDryRun ? null : new InterruptOnShutdown(importer::requestStop)) {
        counts = importer.importRows(parallelism);
      } finally {
        if (paths.isRejectsReserved() && paths.rejects().toFile().length() == 0) {
          Files.deleteIfExists(paths.rejects());
        }
      }
      progress.eraseBar();
      List<String> parts = new ArrayList<>();
      counts.forEach(
          (status, count) -> {
            if (count > 0 || !(status == Status.CONFLICTED || status == Status.OUTDATED)) {
              parts.add(count + " " + status.name().toLowerCase(Locale.ROOT));
            }
          });
      printResult((isDryRun ? "dry run: " : "") + String.join(", ", parts));
      if (counts.getOrDefault(Status.CONFLICTED, 0L) > 0) {
        printRemark(
            "conflicted: a field that changed in both the file and the table keeps both values; see `curie conflicts "
                + table
                + "`");
      }
      if (counts.getOrDefault(Status.OUTDATED, 0L) > 0) {
        printRemark(
            "outdated: the record keeps the edits made since the export; --replace reverts them");
      }
      if (counts.getOrDefault(Status.REJECTED, 0L) > 0) {
        throw new IllegalArgumentException(
            "the rejected rows are in %s; correct them and import that file"
                .formatted(paths.rejects()));
      }
    }

    private WritePolicy choosePolicy() {
      if (replace && (overwrite || emptyCells != null)) {
        throw new IllegalArgumentException(
            "--replace cannot be combined with --overwrite or --empty");
      }
      if (emptyCells == WritePolicy.EmptyCells.CLEAR && !overwrite) {
        throw new IllegalArgumentException("--empty clear needs --overwrite");
      }
      RecordImport.Mode mode = overwrite ? RecordImport.Mode.OVERWRITE : RecordImport.Mode.MERGE;
      return new WritePolicy(replace ? RecordImport.Mode.REPLACE : mode, emptyCells);
    }

    /** A pipe cannot be read again, so the rejected rows of an earlier one must stay. */
    private Path reserveRejectsFile(Format fileFormat) throws IOException {
      for (int number = 1; ; number++) {
        Path path =
            Path.of(
                table
                    + (number == 1 ? "" : "." + number)
                    + ".rejected."
                    + fileFormat.getExtension());
        try {
          // In a read-only directory, an import fails only if it rejects a row.
          return Files.isWritable(Path.of("."))
              ? Files.createFile(
                  path,
                  PosixFilePermissions.asFileAttribute(
                      PosixFilePermissions.fromString("rw-------")))
              : path;
        } catch (FileAlreadyExistsException _) {
          // Try the next number.
        }
      }
    }

    private Importer.Paths choosePaths(Format fileFormat) throws IOException {
      boolean isRegularFile = !isPipe() && Files.isRegularFile(file);
      String prefix = (isRegularFile ? file.toString() : table) + (isDryRun ? ".dry-run" : "");
      if (!isRegularFile && rejectsFile == null && !isDryRun) {
        return new Importer.Paths(
            isPipe() ? null : file, reserveRejectsFile(fileFormat), null, true);
      }
      Path rejects =
          Objects.requireNonNullElse(
              rejectsFile, Path.of(prefix + ".rejected." + fileFormat.getExtension()));
      if (isRegularFile && Files.exists(rejects) && Files.isSameFile(file, rejects)) {
        throw new IllegalArgumentException("--rejects must differ from the input file");
      }
      if (Files.exists(rejects) && !Files.isRegularFile(rejects)) {
        throw new IllegalArgumentException("--rejects must be a regular file, but is " + rejects);
      }
      Path checkpoint = Objects.requireNonNullElse(checkpointFile, Path.of(prefix + ".checkpoint"));
      boolean isResumable = isRegularFile && !isDryRun;
      return new Importer.Paths(isPipe() ? null : file, rejects, isResumable ? checkpoint : null);
    }
  }

  @Command(
      name = "export",
      description = "Write a table to a CSV or JSON Lines file, with its types and conflicts.",
      footer = "%nRepeat an interrupted command to resume it.")
  static final class Export extends TransferCommand {
    @Option(
        names = "--fields",
        paramLabel = "FIELD",
        split = ",",
        description = "Export only these fields.")
    private @Nullable List<String> fields;

    @Mixin private SnapshotOption snapshot;

    @Option(
        names = "--consistent",
        description = "Export the table as it is at one instant, from a snapshot of its own.")
    private boolean isConsistent;

    @Override
    void transfer(CurieClient client, Format fileFormat, Progress progress) throws IOException {
      if (fileFormat.isPostgresql()) {
        throw new IllegalArgumentException("an export's --format must be csv or jsonl");
      }
      if (!isPipe() && Files.exists(file) && !Files.isRegularFile(file)) {
        throw new IllegalArgumentException(file + " is not a regular file; use - for a pipe");
      }
      List<FieldPath> paths = fields == null ? null : FieldPath.parseAll(fields);
      var exporter = new Exporter(client, table, paths, fileFormat, progress);
      var source = ExportSnapshot.fromOptions(client, snapshot.token, isConsistent);
      exporter.setSnapshot(source);
      long rowCount;
      // An export to a pipe cannot resume, so nothing needs its snapshot after a signal.
      try (var _ =
          isPipe() && isConsistent ? new InterruptOnShutdown(source::closeIfOwned) : null) {
        rowCount =
            isPipe() ? exporter.exportToStream(this::printText) : exporter.exportToFile(file);
      }
      progress.eraseBar();
      printRemark(rowCount + " exported");
    }
  }
}
