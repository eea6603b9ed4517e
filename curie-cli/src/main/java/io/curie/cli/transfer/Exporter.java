package io.curie.cli.transfer;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.primitives.Longs;
import io.curie.client.CurieClient;
import io.curie.client.ParallelScan;
import io.curie.client.ParallelScan.Position;
import io.curie.crdt.ContextAuthenticator;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.ScanSegment;
import io.curie.server.PrivateFiles;
import io.curie.storage.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Streams a table to a file. Pages are fetched and converted in parallel. */
public final class Exporter {
  private static final int CONVERTER_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 32);
  private static final int MAX_READ_ATTEMPT_COUNT = 8;
  private static final int SAMPLE_KEY_COUNT = 100;

  /**
   * The state after the page that {@code positions} follow, or before the first page.
   *
   * @param job identifies the options and the site's incarnation
   * @param columnTypes for CSV, the type of each column by its name
   * @param lastRecords the state tags of some of the last records, by key
   * @param firstCursor is valid only with the exporting token's restriction; null in release 0.3.0
   */
  record Checkpoint(
      String job,
      Map<String, String> columnTypes,
      List<Position> positions,
      long rowCount,
      long outputSize,
      Map<String, Long> lastRecords,
      byte @Nullable [] snapshot,
      byte @Nullable [] firstCursor) {}

  private record Page<T>(
      T content, int rowCount, List<Position> positions, Map<String, Long> sample) {}

  private final CurieClient client;
  private final String table;
  private final @Nullable List<FieldPath> fields;
  private final Format format;
  private final Progress progress;
  private ExportSnapshot snapshot;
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
    snapshot = ExportSnapshot.fromOptions(client, null, /* isConsistent= */ false);
  }

  public void setSnapshot(ExportSnapshot newSnapshot) {
    snapshot = newSnapshot;
  }

  /** Passes the text to {@code output} in pieces, and returns the number of records. */
  public long exportToStream(Consumer<String> output) throws IOException {
    snapshot.openIfOwned();
    try {
      Map<String, String> columnTypes = chooseColumnTypes();
      output.accept(formatHeader(columnTypes));
      scanText(columnTypes, ParallelScan.START, page -> output.accept(page.content()));
    } finally {
      snapshot.closeIfOwned();
    }
    return rowCount;
  }

  /** Creates or replaces {@code file} once it is complete, and returns the number of records. */
  public long exportToFile(Path file) throws IOException {
    // The user's snapshot can have a table that was dropped since.
    if (snapshot.getToken() == null) {
      Responses.checkTable(client, table);
    }
    try (var _ = new TransferLock(file, "another export is writing " + file)) {
      return writeFile(file);
    }
  }

  private long writeFile(Path file) throws IOException {
    Path partialFile = Path.of(file + ".partial");
    var checkpointFile = new CheckpointFile<>(Path.of(file + ".checkpoint"), Checkpoint.class);
    Checkpoint start = chooseStart(checkpointFile, partialFile);
    rowCount = start.rowCount();
    try (var output = new AppendFile(partialFile, start.outputSize())) {
      output.append(start.outputSize() == 0 ? formatHeader(start.columnTypes()) : "");
      scanText(
          start.columnTypes(),
          start.positions(),
          page -> {
            output.append(page.content());
            if (checkpointFile.isSaveDue() && page.rowCount() > 0) {
              checkpointFile.save(
                  new Checkpoint(
                      start.job(),
                      start.columnTypes(),
                      page.positions(),
                      rowCount,
                      output.getSize(),
                      page.sample(),
                      snapshot.getToken(),
                      start.firstCursor()),
                  output);
            }
          });
      output.sync();
    }
    checkpointFile.delete();
    Files.move(partialFile, file, ATOMIC_MOVE);
    FileSync.syncPath(PrivateFiles.getDirectory(file));
    snapshot.closeIfOwned();
    return rowCount;
  }

  private Checkpoint chooseStart(CheckpointFile<Checkpoint> checkpointFile, Path partialFile)
      throws IOException {
    Checkpoint saved = checkpointFile.read();
    String job =
        Responses.fetchOrigin(client, table).getId()
            + " "
            + Responses.fetchSiteName(client)
            + " "
            + Responses.fetchIncarnation(client)
            + " "
            + format
            + " "
            + fields
            + snapshot.describeChoice();
    if (saved != null && job.equals(saved.job())) {
      snapshot.resume(saved.snapshot());
      if (saved.outputSize() > 0
          && AppendFile.canResume(partialFile, saved.outputSize())
          && !isRefused(new Position(ScanSegment.WHOLE_TABLE, saved.firstCursor()))
          && saved.positions().stream().noneMatch(this::isRefused)
          && hasMostRecords(saved.lastRecords())) {
        progress.printRemark("resuming after " + saved.rowCount() + " records");
        return saved;
      }
    }
    snapshot.openIfOwned();
    if (snapshot.getToken() == null) {
      checkpointFile.delete();
    } else {
      // If this run is killed, the next one closes its snapshot.
      checkpointFile.write(
          new Checkpoint(
              job, Map.of(), ParallelScan.START, 0, 0, Map.of(), snapshot.getToken(), null));
    }
    Response firstPage = snapshot.executeRead(new Request.Scan(table, 1, null, fields)).join();
    byte[] firstCursor = Responses.cast(firstPage, Response.RecordPage.class).cursor();
    return new Checkpoint(
        job,
        chooseColumnTypes(),
        ParallelScan.START,
        0,
        0,
        Map.of(),
        snapshot.getToken(),
        firstCursor);
  }

  /** A rotation of the secret invalidates cursors, and so does another restriction. */
  private boolean isRefused(Position position) {
    return snapshot
                .executeRead(
                    new Request.Scan(table, 1, position.cursor(), fields, position.segment()))
                .join()
            instanceof Response.Failure(ErrorCode code, _)
        && (code == ErrorCode.INVALID_REQUEST
            || code == ErrorCode.CURSOR_EXPIRED
            || code == ErrorCode.SNAPSHOT_EXPIRED);
  }

  /**
   * Is false if the table was emptied, loaded again or mostly edited since {@code sample} was
   * exported.
   */
  private boolean hasMostRecords(Map<String, Long> sample) throws IOException {
    var read =
        new Request.MultiGet(table, List.copyOf(sample.keySet()), List.of(FieldPath.of("_")));
    long count =
        Responses.cast(snapshot.executeRead(read).join(), Response.Records.class).records().stream()
            .filter(data -> data != null && getStateTag(data).equals(sample.get(data.key())))
            .count();
    return 2 * count > sample.size();
  }

  private static Long getStateTag(RecordData data) {
    return Longs.fromByteArray(ContextAuthenticator.getStateTag(data.context()));
  }

  /** CSV needs its columns before the first row, so it takes a scan of its own. */
  private Map<String, String> chooseColumnTypes() throws IOException {
    var census = new CsvLayout.Census();
    if (format == Format.CSV) {
      scanPages(
          ParallelScan.START,
          Responses.fetchHiddenFields(client, table),
          records -> records.stream().map(ExportedRecord::decodeContent).toList(),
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
      List<Position> positions,
      Pipeline.Handler<Page<String>> handler)
      throws IOException {
    Origin origin = Responses.fetchOrigin(client, table);
    var layout = new CsvLayout(columnTypes);
    long exportId = new SecureRandom().nextLong();
    List<Long> selection = fields == null ? List.of() : ExportBase.hashSelection(fields);
    Responses.HiddenFields hiddenFields = Responses.fetchHiddenFields(client, table);
    scanPages(
        positions,
        hiddenFields,
        records -> {
          var text = new StringJoiner("");
          for (ExportedRecord record : records) {
            RecordData data = record.data();
            RecordContent content = record.decodeContent();
            CellDigests digests =
                CellDigests.create(
                        origin,
                        data.key(),
                        content,
                        format == Format.CSV ? layout : null,
                        hiddenFields.fields())
                    .withReadOnlyFields(origin, data.key(), content, record.readOnlyFields());
            var base =
                new ExportBase(
                    origin.hashRecord(data.key()),
                    exportId,
                    data.context(),
                    selection,
                    hiddenFields.areUnknown() ? digests.withUnknownHiddenFields() : digests);
            text.add(
                switch (format) {
                  case CSV -> layout.formatRecord(data.key(), content, base);
                  case POSTGRESQL_CSV, POSTGRESQL_TEXT ->
                      throw new IllegalStateException("no export has the format " + format);
                  case JSONL -> RecordJson.format(data.key(), content, base) + "\n";
                });
          }
          return text.toString();
        },
        handler);
  }

  /**
   * A read with a context hides what the user's writing group hides, so another read follows. Both
   * are repeated for a record that has changed between them.
   */
  private List<ExportedRecord> addReadOnlyFields(
      List<RecordData> records, List<FieldPath> hiddenFields, int attemptCount) throws IOException {
    List<ExportedRecord> exported = new ArrayList<>();
    List<String> changedKeys = new ArrayList<>();
    Iterator<@Nullable RecordData> widerRecords =
        fetchRecords(records.stream().map(RecordData::key).toList(), /* omitsContext= */ true)
            .iterator();
    for (RecordData data : records) {
      RecordData wider = widerRecords.next();
      ExportedRecord record =
          ExportedRecord.create(
              data, wider == null ? RecordContent.EMPTY : wider.decodeContent(), hiddenFields);
      if (attemptCount == 1 || record.isSingleState()) {
        exported.add(record);
      } else {
        changedKeys.add(data.key());
      }
    }
    if (!changedKeys.isEmpty()) {
      List<RecordData> changedRecords =
          fetchRecords(changedKeys, /* omitsContext= */ false).stream()
              .filter(Objects::nonNull)
              .toList();
      exported.addAll(addReadOnlyFields(changedRecords, hiddenFields, attemptCount - 1));
    }
    return exported;
  }

  private List<@Nullable RecordData> fetchRecords(List<String> keys, boolean omitsContext)
      throws IOException {
    return keys.isEmpty()
        ? List.of()
        : Responses.fetchRecords(
            read -> snapshot.executeRead(read).join(),
            new Request.MultiGet(table, keys, fields, omitsContext));
  }

  private <T> void scanPages(
      List<Position> positions,
      Responses.HiddenFields hiddenFields,
      Function<List<ExportedRecord>, T> converter,
      Pipeline.Handler<Page<T>> handler)
      throws IOException {
    Pipeline.Handler<Page<T>> countingHandler =
        page -> {
          rowCount += page.rowCount();
          handler.handle(page);
          progress.addRows(page.rowCount(), rowCount / expectedRowCount);
        };
    try (var pipeline = new Pipeline<>(CONVERTER_COUNT, countingHandler)) {
      var scan = new ParallelScan(snapshot::executeRead, table, fields, positions);
      while (scan.hasNext()) {
        List<RecordData> records = scan.next();
        List<Position> nextPositions = scan.getPositions();
        Map<String, Long> sample =
            records.stream()
                .limit(SAMPLE_KEY_COUNT)
                .collect(Collectors.toMap(RecordData::key, Exporter::getStateTag));
        List<ExportedRecord> exported =
            hiddenFields.variesByGroup()
                ? addReadOnlyFields(records, hiddenFields.fields(), MAX_READ_ATTEMPT_COUNT)
                : records.stream().map(ExportedRecord::create).toList();
        pipeline.submit(
            () -> new Page<>(converter.apply(exported), exported.size(), nextPositions, sample));
      }
      pipeline.finishAll();
    } catch (CurieException e) {
      throw Responses.toException(Response.Failure.of(e));
    }
  }
}
