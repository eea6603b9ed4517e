package io.curie.cli.transfer;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.curie.client.CurieClient;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.server.PrivateFiles;
import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Streams a table to a file. Pages are fetched in sequence and converted in parallel. */
public final class Exporter {
  private static final int PAGE_SIZE = 2000;
  private static final int CONVERTER_COUNT = 4;

  /**
   * The state after the page that returned {@code cursor}, or before the first page.
   *
   * @param job identifies the options
   * @param columnTypes for CSV, the type of each column by its name
   */
  record Checkpoint(
      String job,
      Map<String, String> columnTypes,
      byte @Nullable [] cursor,
      long rowCount,
      long outputSize) {}

  private record Page<T>(T content, int rowCount, byte @Nullable [] cursor) {}

  private final CurieClient client;
  private final String table;
  private final @Nullable List<FieldPath> fields;
  private final Format format;
  private final Progress progress;
  private int pageSize = PAGE_SIZE;
  private long rowCount;
  private double expectedRowCount = Double.NaN;

  /** Exports {@code fields}, or whole records if that is null. */
  public Exporter(
      CurieClient client,
      String table,
      @Nullable List<FieldPath> fields,
      Format format,
      Progress progress) {
    this.client = client;
    this.table = table;
    this.fields = fields;
    this.format = format;
    this.progress = progress;
  }

  /** Passes the text to {@code output} in pieces, and returns the number of records. */
  public long exportToStream(Consumer<String> output) throws IOException {
    Map<String, String> columnTypes = chooseColumnTypes();
    output.accept(formatHeader(columnTypes));
    scanText(columnTypes, null, page -> output.accept(page.content()));
    return rowCount;
  }

  /** Creates or replaces {@code file} once it is complete, and returns the number of records. */
  public long exportToFile(Path file) throws IOException {
    Responses.checkTable(client, table);
    Path partialFile = Path.of(file + ".partial");
    var checkpointFile = new CheckpointFile<>(Path.of(file + ".checkpoint"), Checkpoint.class);
    Checkpoint start = chooseStart(checkpointFile.read(), partialFile);
    rowCount = start.rowCount();
    if (start.cursor() == null) {
      checkpointFile.delete();
    }
    try (var output = new AppendFile(partialFile, start.outputSize())) {
      output.append(start.cursor() == null ? formatHeader(start.columnTypes()) : "");
      scanText(
          start.columnTypes(),
          start.cursor(),
          page -> {
            output.append(page.content());
            if (page.cursor() != null && checkpointFile.isSaveDue()) {
              checkpointFile.save(
                  new Checkpoint(
                      start.job(), start.columnTypes(), page.cursor(), rowCount, output.getSize()),
                  output);
            }
          });
      output.sync();
    }
    checkpointFile.delete();
    Files.move(partialFile, file, ATOMIC_MOVE);
    FileSync.syncPath(PrivateFiles.getDirectory(file));
    return rowCount;
  }

  private Checkpoint chooseStart(@Nullable Checkpoint saved, Path partialFile) throws IOException {
    String job = table + " " + format + " " + fields;
    if (saved != null
        && job.equals(saved.job())
        && AppendFile.canResume(partialFile, saved.outputSize())) {
      progress.printRemark("resuming after " + saved.rowCount() + " records");
      return saved;
    }
    return new Checkpoint(job, chooseColumnTypes(), null, 0, 0);
  }

  /** CSV needs its columns before the first row, so it takes a scan of its own. */
  private Map<String, String> chooseColumnTypes() throws IOException {
    var census = new CsvLayout.Census();
    if (format == Format.CSV) {
      scanPages(
          null,
          records -> records.stream().map(RecordData::decodeContent).toList(),
          page -> page.content().forEach(census::addRecord));
      expectedRowCount = (double) rowCount;
      rowCount = 0;
      progress.restartCount();
    }
    return census.chooseTypes();
  }

  private String formatHeader(Map<String, String> columnTypes) {
    return format == Format.CSV ? new CsvLayout(columnTypes).formatHeader() : "";
  }

  private void scanText(
      Map<String, String> columnTypes,
      byte @Nullable [] cursor,
      Pipeline.Handler<Page<String>> handler)
      throws IOException {
    BiFunction<String, RecordContent, String> formatter =
        switch (format) {
          case CSV -> new CsvLayout(columnTypes)::formatRecord;
          case JSONL -> (key, content) -> RecordJson.format(key, content) + "\n";
        };
    scanPages(
        cursor,
        records -> {
          var text = new StringBuilder();
          records.forEach(data -> text.append(formatter.apply(data.key(), data.decodeContent())));
          return text.toString();
        },
        handler);
  }

  private <T> void scanPages(
      byte @Nullable [] firstCursor,
      Function<List<RecordData>, T> converter,
      Pipeline.Handler<Page<T>> handler)
      throws IOException {
    Pipeline.Handler<Page<T>> countingHandler =
        page -> {
          rowCount += page.rowCount();
          handler.handle(page);
          progress.addRows(page.rowCount(), rowCount / expectedRowCount);
        };
    try (var pipeline = new Pipeline<>(CONVERTER_COUNT, countingHandler)) {
      byte[] cursor = firstCursor;
      do {
        Response.RecordPage page = fetchPage(cursor);
        pipeline.submit(
            () ->
                new Page<>(converter.apply(page.records()), page.records().size(), page.cursor()));
        cursor = page.cursor();
      } while (cursor != null);
      pipeline.finishAll();
    }
  }

  /** Halves the page size while the page exceeds the limit on a response. */
  private Response.RecordPage fetchPage(byte @Nullable [] cursor) throws IOException {
    Response response = client.execute(new Request.Scan(table, pageSize, cursor, fields));
    while (Responses.isTooLarge(response) && pageSize > 1) {
      pageSize /= 2;
      response = client.execute(new Request.Scan(table, pageSize, cursor, fields));
    }
    pageSize = Math.min(PAGE_SIZE, pageSize + pageSize / 8 + 1);
    return Responses.cast(response, Response.RecordPage.class);
  }
}
