package io.curie.cli.transfer;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.common.util.concurrent.Uninterruptibles;
import io.curie.cli.api.ApiException;
import io.curie.cli.transfer.ContentWriter.Outcome;
import io.curie.cli.transfer.ContentWriter.Status;
import io.curie.client.CurieClient;
import io.curie.client.LoadPacer;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Response;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams one file into a table in concurrent batches. Rows with one key apply in file order. An
 * interrupted import resumes at its {@link ImportCheckpoints}.
 */
public final class Importer {
  private static final int MAX_BATCH_ROW_COUNT = 500;
  private static final int MAX_BATCH_CHAR_COUNT = 1 << 20;
  private static final int MAX_PRINTED_ERROR_COUNT = 10;
  private static final int PARSER_COUNT = 4;
  private static final int MIN_ROW_BYTES = 16;
  private static final int MAX_FILTER_KEY_COUNT = 400_000_000;
  private static final Duration PAUSE_STEP = Duration.ofMillis(50);

  /**
   * The files of an import.
   *
   * @param input null for standard input
   * @param checkpoint null if the import is not resumable
   * @param isRejectsReserved whether the caller has created {@code rejects}, to claim its name
   */
  public record Paths(
      @Nullable Path input, Path rejects, @Nullable Path checkpoint, boolean isRejectsReserved) {
    public Paths(@Nullable Path input, Path rejects, @Nullable Path checkpoint) {
      this(input, rejects, checkpoint, false);
    }
  }

  private record Batch(List<Row> rows, long endOffset) {}

  private record WrittenBatch(List<Row> rows, List<Outcome> outcomes, long endOffset) {}

  private final CurieClient client;
  private final ImportOptions options;
  private final Paths paths;
  private final Progress progress;
  private volatile boolean isStopRequested;
  private Attribution attribution = Attribution.NONE;
  private boolean acceptsRounding;

  public Importer(CurieClient client, ImportOptions options, Paths paths, Progress progress) {
    this.client = client;
    this.options = options;
    this.paths = paths;
    this.progress = progress;
  }

  /** Must precede {@link #importRows}. */
  public void setAttribution(Attribution attribution) {
    this.attribution = attribution;
  }

  /** Disables the check of {@link RoundedColumns}. Must precede {@link #importRows}. */
  public void setAcceptsRounding(boolean acceptsRounding) {
    this.acceptsRounding = acceptsRounding;
  }

  /** Makes {@link #importRows} finish the rows in flight, save their checkpoint, and fail. */
  public void requestStop() {
    isStopRequested = true;
  }

  /** Imports the file with up to {@code batchCount} batches in flight; returns the row counts. */
  public Map<Status, Long> importRows(int batchCount) throws IOException {
    Path file = paths.input();
    Path checkpoint = paths.checkpoint();
    try (InputStream bytes = file == null ? System.in : Files.newInputStream(file);
        var _ =
            checkpoint == null
                ? null
                : new TransferLock(checkpoint, "another import is using " + checkpoint)) {
      boolean isPipe = !Files.isRegularFile(file == null ? Path.of("/dev/stdin") : file);
      var input = new TextInput(bytes, options.encoding(), isPipe);
      RowReader reader = createReader(input, progress::printRemark);
      Responses.checkTable(client, options.table());
      if (file != null && !isPipe && reader.hasSurplusCells()) {
        checkSurplusCells(file);
      }
      RoundedColumns roundedColumns =
          reader.mayBeExport() && !acceptsRounding
              ? new RoundedColumns(client, options.table())
              : null;
      if (roundedColumns != null && file != null && !isPipe) {
        checkRounding(file, roundedColumns);
        roundedColumns = null;
      }
      var checkpoints =
          new ImportCheckpoints(
              client, options, attribution, paths, this::createQuietReader, progress);
      try (var rejects =
          new AppendFile(
              checkpoints.getRejectsFile(checkpoints.getStart()),
              checkpoints.getStart().rejectsSize(),
              paths.isRejectsReserved())) {
        var run = new Run(input, reader, rejects, checkpoints, roundedColumns);
        if (options.isDryRun() && file != null && Files.isRegularFile(file)) {
          run.writer.setRepeatedKeys(findRepeatedKeys(file));
        }
        try {
          run.writeRows(batchCount);
        } catch (ApiException | IllegalArgumentException e) {
          // Without a write there is nothing to undo, so the next import may have other rows or
          // options.
          if (!run.writer.mayHaveWritten()
              && checkpoints.getStart().target().announcedLineNumber() == 0) {
            checkpoints.delete();
          }
          throw e;
        }
        if (isStopRequested) {
          checkpoints.saveStop(rejects, run.counts);
          throw new IOException("the import was interrupted; repeat the command to resume it");
        }
        reader
            .listUnusedNames()
            .forEach(
                name ->
                    progress.printRemark(
                        "an option names " + name + ", but no row has that member"));
        checkpoints.getStart().listLaterRejects().stream()
            .map(paths.rejects()::resolveSibling)
            .filter(Files::exists)
            .forEach(
                later ->
                    progress.printRemark(
                        "the rejected rows were edited, so further ones are in %s; import that file too"
                            .formatted(later)));
        rejects.sync();
        checkpoints.delete();
        return run.counts;
      }
    }
  }

  private RowReader createReader(TextInput input, Consumer<String> remarks) throws IOException {
    var rules = new ColumnRules(options.columns(), options.format());
    RowReader reader =
        switch (options.format()) {
          case CSV -> new CsvReader(input, rules, remarks);
          case JSONL -> new JsonLinesReader(input, rules);
          case POSTGRESQL_CSV, POSTGRESQL_TEXT ->
              new PostgresqlReader(input, options.format(), rules, remarks);
        };
    Path file = paths.input();
    if (file != null && file.toString().endsWith(".rejected." + options.format().getExtension())) {
      reader.requireSavedKeys();
    }
    return reader;
  }

  private RowReader createQuietReader(InputStream bytes) throws IOException {
    return createReader(new TextInput(bytes, options.encoding()), _ -> {});
  }

  /**
   * Reads all of {@code file}, so that a refusal precedes the first write. A malformed row refuses
   * it too, because the rows below it could show a shift.
   */
  private void checkSurplusCells(Path file) throws IOException {
    try (InputStream bytes = Files.newInputStream(file)) {
      // No row starts after that line, so this checks them all.
      createQuietReader(bytes).readRow(Long.MAX_VALUE);
    }
  }

  /** Reads {@code file} into {@code columns}, so that a refusal precedes the first write. */
  private void checkRounding(Path file, RoundedColumns columns) throws IOException {
    try (InputStream bytes = Files.newInputStream(file);
        var parses =
            new Pipeline<Batch>(PARSER_COUNT, batch -> batch.rows().forEach(columns::addRow))) {
      RowReader reader = createQuietReader(bytes);
      try {
        for (List<Row.Unparsed> rows = readBatch(reader, 0);
            !rows.isEmpty();
            rows = readBatch(reader, 0)) {
          submitParse(rows, 0, parses);
          if (options.format() == Format.JSONL && !columns.hasExportedRow()) {
            // Only its rows show whether such a file is an export.
            parses.finishAll();
            if (!columns.hasExportedRow()) {
              break;
            }
          }
        }
      } catch (IllegalArgumentException _) {
        // The import ends at the same malformed row, and reports it.
      }
      parses.finishAll();
    }
    columns.checkColumns();
  }

  private static void submitParse(List<Row.Unparsed> rows, long endOffset, Pipeline<Batch> parses)
      throws IOException {
    parses.submit(() -> new Batch(rows.stream().map(Row.Unparsed::parse).toList(), endOffset));
  }

  private List<Row.Unparsed> readBatch(RowReader reader, long afterLineNumber) throws IOException {
    List<Row.Unparsed> rows = new ArrayList<>();
    int charCount = 0;
    while (!isStopRequested
        && rows.size() < MAX_BATCH_ROW_COUNT
        && charCount < MAX_BATCH_CHAR_COUNT) {
      Row.Unparsed row = reader.readRow(afterLineNumber);
      // The signal also ends a pipe's producer, perhaps inside this row.
      if (row == null || isStopRequested) {
        break;
      }
      rows.add(row);
      charCount += row.getCharCount();
    }
    return rows;
  }

  /** Returns the keys of several rows, and a few others. */
  private Set<String> findRepeatedKeys(Path file) throws IOException {
    BloomFilter<CharSequence> seenKeys =
        BloomFilter.create(
            Funnels.unencodedCharsFunnel(),
            Math.min(Files.size(file) / MIN_ROW_BYTES, MAX_FILTER_KEY_COUNT));
    Set<String> repeatedKeys = new HashSet<>();
    try (InputStream bytes = Files.newInputStream(file)) {
      RowReader reader = createQuietReader(bytes);
      for (Row.Unparsed row = reader.readRow(0); row != null; row = reader.readRow(0)) {
        KeyedContent record = row.parse().record();
        if (record != null && !seenKeys.put(record.key())) {
          repeatedKeys.add(record.key());
        }
      }
    }
    return repeatedKeys;
  }

  /** One pass over the rows after a checkpoint. */
  private final class Run {
    private final TextInput input;
    private final RowReader reader;
    private final AppendFile rejects;
    private final ImportCheckpoints checkpoints;
    private final double inputSize;
    private final ContentWriter writer;
    private final @Nullable GeneratedKeySpace keySpace;
    private final Map<Status, Long> counts = new EnumMap<>(Status.class);
    private final Set<String> unwrittenKeys = new HashSet<>();
    private final LoadPacer pacer = client.createLoadPacer();
    private boolean hasPaused;

    /** Is null unless each batch needs that check, because the input can be read only once. */
    private final @Nullable RoundedColumns roundedColumns;

    Run(
        TextInput input,
        RowReader reader,
        AppendFile rejects,
        ImportCheckpoints checkpoints,
        @Nullable RoundedColumns roundedColumns)
        throws IOException {
      this.roundedColumns = roundedColumns;
      this.input = input;
      this.reader = reader;
      this.rejects = rejects;
      this.checkpoints = checkpoints;
      writer =
          new ContentWriter(
              client, options.table(), options.policy(), options.isDryRun(), attribution);
      writer.setChangedKeys(checkpoints.getChangedKeys());
      checkpoints.trackWrites(writer.getLastWrites());
      keySpace =
          options.columns().keyPrefix() == null
              ? null
              : GeneratedKeySpace.fromStatus(Responses.fetchStatus(client));
      inputSize = paths.input() == null ? Double.NaN : Files.size(paths.input());
      for (Status status : Status.values()) {
        counts.put(status, checkpoints.getStart().counts().getOrDefault(status, 0L));
      }
    }

    /** Splits the rows on this thread, and parses and writes them on others. */
    void writeRows(int batchCount) throws IOException {
      try (var writes = new Pipeline<>(batchCount, this::finishBatch);
          var parses = new Pipeline<Batch>(PARSER_COUNT, batch -> writeBatch(batch, writes))) {
        for (List<Row.Unparsed> next = readBatchOrStop(writes);
            !next.isEmpty();
            next = readBatchOrStop(writes)) {
          submitParse(next, input.getByteCount(), parses);
        }
        parses.finishAll();
        writes.finishAll();
      } catch (ApiException e) {
        ErrorCode code = ErrorCode.fromWireName(e.getCode());
        if (writer.mayHaveWritten()
            && (code == ErrorCode.FORBIDDEN || code == ErrorCode.UNAUTHENTICATED)) {
          throw Responses.toException(
              new Response.Failure(
                  code,
                  "only some rows were written; repeat the command with a token that may import ("
                      + e.getMessage()
                      + ")"));
        }
        throw writer.mayHaveWritten()
                && (e.isTransient() || e.getStatus() >= ErrorCode.INTERNAL.getHttpStatus())
            ? Responses.toException(
                new Response.Failure(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "only some rows were written; repeat the command in this site ("
                        + e.getMessage()
                        + ")"))
            : e;
      } catch (IllegalArgumentException e) {
        throw writer.mayHaveWritten()
            ? new IllegalArgumentException(e.getMessage() + ". Some earlier rows were written", e)
            : e;
      }
    }

    /** At a malformed row, leaves a checkpoint from which the corrected file can resume. */
    private List<Row.Unparsed> readBatchOrStop(Pipeline<WrittenBatch> writes) throws IOException {
      try {
        return readBatch(reader, checkpoints.getStart().lineNumber());
      } catch (IllegalArgumentException e) {
        writes.finishAll();
        checkpoints.saveStop(rejects, counts);
        throw e;
      }
    }

    /** Holds a row back until the earlier ones with its key are written. */
    private void writeBatch(Batch batch, Pipeline<WrittenBatch> writes) throws IOException {
      if (roundedColumns != null) {
        batch.rows().forEach(roundedColumns::addRow);
        try {
          roundedColumns.checkColumns();
        } catch (IllegalArgumentException e) {
          writes.finishAll();
          throw e;
        }
      }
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
      if (keySpace != null) {
        records.stream().map(KeyedContent::key).forEach(keySpace::checkKey);
      }
      awaitOtherSites();
      Set<String> uncertainKeys = checkpoints.startRows(rows, rejects, counts);
      writes.submit(() -> new WrittenBatch(rows, writer.write(records, uncertainKeys), endOffset));
    }

    private void awaitOtherSites() {
      while (!options.isDryRun() && !isStopRequested && pacer.shouldPause()) {
        if (!hasPaused) {
          hasPaused = true;
          progress.printRemark("another site is behind, so the import continues at its speed");
        }
        Uninterruptibles.sleepUninterruptibly(PAUSE_STEP);
      }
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
        checkpoints.finishRow(row, outcome);
        long count = counts.merge(outcome.status(), 1L, Long::sum);
        if (outcome.status() == Status.REJECTED) {
          String error = "line " + row.lineNumber() + ": " + outcome.error();
          String header =
              rejects.getSize() == 0 ? input.getUtf8Mark() + reader.formatRejectsHeader() : "";
          String suffix = row.generatedKey() == null ? RowReader.NO_GENERATED_KEY_SUFFIX : "";
          rejects.append(header + reader.formatRejectedRow(row, error + suffix));
          if (count <= MAX_PRINTED_ERROR_COUNT) {
            progress.printRemark(error);
          }
        }
      }
      checkpoints.saveIfDue(rejects, counts);
      progress.addRows(written.rows().size(), written.endOffset() / inputSize);
    }
  }
}
