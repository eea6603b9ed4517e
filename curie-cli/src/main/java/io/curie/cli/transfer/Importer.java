package io.curie.cli.transfer;

import io.curie.cli.transfer.ContentWriter.Outcome;
import io.curie.cli.transfer.ContentWriter.Status;
import io.curie.client.CurieClient;
import io.curie.protocol.Request;
import io.curie.protocol.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Streams one file into a table in concurrent batches. Rows with one key apply in file order. The
 * checkpoint only saves work: writing a row again is harmless; see {@link ContentWriter}.
 */
public final class Importer {
  private static final int MAX_BATCH_ROW_COUNT = 500;
  private static final int MAX_BATCH_CHAR_COUNT = 1 << 20;
  private static final int MAX_PRINTED_ERROR_COUNT = 10;
  private static final int PARSER_COUNT = 4;

  /**
   * The files of an import.
   *
   * @param input null for standard input
   * @param checkpoint null if the import is not resumable
   */
  public record Paths(@Nullable Path input, Path rejects, @Nullable Path checkpoint) {}

  /**
   * The state after all rows up to {@code lineNumber}.
   *
   * @param job identifies the input's content and the options
   */
  record Checkpoint(
      String site, String job, long lineNumber, long rejectsSize, Map<Status, Long> counts) {}

  private record Batch(List<Row> rows, long endOffset) {}

  private record WrittenBatch(List<Row> rows, List<Outcome> outcomes, long endOffset) {}

  private final CurieClient client;
  private final ImportOptions options;
  private final Paths paths;
  private final Progress progress;
  private final CheckpointFile<Checkpoint> checkpointFile;

  public Importer(CurieClient client, ImportOptions options, Paths paths, Progress progress) {
    this.client = client;
    this.options = options;
    this.paths = paths;
    this.progress = progress;
    checkpointFile = new CheckpointFile<>(paths.checkpoint(), Checkpoint.class);
  }

  /** Imports the file with up to {@code batchCount} batches in flight; returns the row counts. */
  public Map<Status, Long> importRows(int batchCount) throws IOException {
    Path file = paths.input();
    try (InputStream bytes = file == null ? System.in : Files.newInputStream(file)) {
      var input = new TextInput(bytes, options.encoding());
      var rules = new ColumnRules(options.columns());
      RowReader reader =
          switch (options.format()) {
            case CSV -> new CsvReader(input, rules, progress::printRemark);
            case JSONL -> new JsonLinesReader(input, rules);
          };
      Responses.checkTable(client, options.table());
      Checkpoint saved = checkpointFile.read();
      Checkpoint start = chooseStart(saved);
      try (var rejects = new AppendFile(paths.rejects(), start.rejectsSize())) {
        checkpointFile.save(start, rejects);
        var run = new Run(input, reader, rejects, start, saved != null);
        run.writeRows(batchCount);
        reader
            .listUnusedNames()
            .forEach(
                name ->
                    progress.printRemark(
                        "an option names " + name + ", but no row has that member"));
        rejects.sync();
        checkpointFile.delete();
        return run.counts;
      }
    }
  }

  private Checkpoint chooseStart(@Nullable Checkpoint saved) throws IOException {
    String site = Responses.cast(client.execute(new Request.GetTopology()), Topology.class).site();
    Path file = paths.input();
    String job =
        file == null
            ? ""
            : Files.size(file) + " " + Files.getLastModifiedTime(file) + " " + options;
    if (saved != null && !site.equals(saved.site())) {
      throw new IllegalArgumentException(
          ("%s is from an import into site %s; resume it there. Deleting it is safe only once site"
                  + " %s has received that site's writes, or counters would count twice")
              .formatted(paths.checkpoint(), saved.site(), site));
    }
    if (saved != null) {
      if (job.equals(saved.job()) && AppendFile.canResume(paths.rejects(), saved.rejectsSize())) {
        progress.printRemark("resuming after line " + saved.lineNumber());
        return saved;
      }
      progress.printRemark("the files or options changed since the checkpoint; starting over");
    }
    return new Checkpoint(site, job, 0, 0, Map.of());
  }

  /** One pass over the rows after a checkpoint. */
  private final class Run {
    private final TextInput input;
    private final RowReader reader;
    private final AppendFile rejects;
    private final Checkpoint start;
    private final boolean wasInterrupted;
    private final double inputSize;
    private final ContentWriter writer;
    private final Map<Status, Long> counts = new EnumMap<>(Status.class);
    private final Set<String> unwrittenKeys = new HashSet<>();

    Run(
        TextInput input,
        RowReader reader,
        AppendFile rejects,
        Checkpoint start,
        boolean wasInterrupted)
        throws IOException {
      this.input = input;
      this.reader = reader;
      this.rejects = rejects;
      this.start = start;
      this.wasInterrupted = wasInterrupted;
      writer = new ContentWriter(client, options.table(), options.policy(), options.isDryRun());
      inputSize = paths.input() == null ? Double.NaN : Files.size(paths.input());
      for (Status status : Status.values()) {
        counts.put(status, start.counts().getOrDefault(status, 0L));
      }
    }

    /** Splits the rows on this thread, and parses and writes them on others. */
    void writeRows(int batchCount) throws IOException {
      try (var writes = new Pipeline<>(batchCount, this::finishBatch);
          var parses = new Pipeline<Batch>(PARSER_COUNT, batch -> writeBatch(batch, writes))) {
        for (List<Row.Unparsed> next = readBatch(); !next.isEmpty(); next = readBatch()) {
          List<Row.Unparsed> rows = next;
          long endOffset = input.getByteCount();
          parses.submit(
              () -> new Batch(rows.stream().map(Row.Unparsed::parse).toList(), endOffset));
        }
        parses.finishAll();
        writes.finishAll();
      }
    }

    private List<Row.Unparsed> readBatch() throws IOException {
      List<Row.Unparsed> rows = new ArrayList<>();
      int charCount = 0;
      while (rows.size() < MAX_BATCH_ROW_COUNT && charCount < MAX_BATCH_CHAR_COUNT) {
        Row.Unparsed row = reader.readRow(start.lineNumber());
        if (row == null) {
          break;
        }
        rows.add(row);
        charCount += row.getCharCount();
      }
      return rows;
    }

    /** Holds a row back until the earlier ones with its key are written. */
    private void writeBatch(Batch batch, Pipeline<WrittenBatch> writes) throws IOException {
      List<Row> rows = new ArrayList<>();
      for (Row row : batch.rows()) {
        while (row.record() != null && !unwrittenKeys.add(row.record().key())) {
          if (rows.isEmpty()) {
            writes.finishOldest();
          } else {
            submitRows(rows, batch.endOffset(), writes);
            rows = new ArrayList<>();
          }
        }
        rows.add(row);
      }
      submitRows(rows, batch.endOffset(), writes);
    }

    private void submitRows(List<Row> rows, long endOffset, Pipeline<WrittenBatch> writes)
        throws IOException {
      List<KeyedContent> records = rows.stream().map(Row::record).filter(Objects::nonNull).toList();
      writes.submit(() -> new WrittenBatch(rows, writer.write(records, wasInterrupted), endOffset));
    }

    private void finishBatch(WrittenBatch written) throws IOException {
      Iterator<Outcome> outcomes = written.outcomes().iterator();
      for (Row row : written.rows()) {
        Outcome outcome;
        if (row.record() == null) {
          outcome = new Outcome(Status.REJECTED, Objects.requireNonNull(row.error()));
        } else {
          outcome = outcomes.next();
          unwrittenKeys.remove(row.record().key());
        }
        long count = counts.merge(outcome.status(), 1L, Long::sum);
        if (outcome.status() == Status.REJECTED) {
          String error = "line " + row.lineNumber() + ": " + outcome.error();
          String header = rejects.getSize() == 0 ? reader.formatRejectsHeader() : "";
          rejects.append(header + reader.formatRejectedRow(row, error));
          if (count <= MAX_PRINTED_ERROR_COUNT) {
            progress.printRemark(error);
          }
        }
      }
      if (checkpointFile.isSaveDue()) {
        long lineNumber = written.rows().getLast().lineNumber();
        checkpointFile.save(
            new Checkpoint(start.site(), start.job(), lineNumber, rejects.getSize(), counts),
            rejects);
      }
      progress.addRows(written.rows().size(), written.endOffset() / inputSize);
    }
  }
}
