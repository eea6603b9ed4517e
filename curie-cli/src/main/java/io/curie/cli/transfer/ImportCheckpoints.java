package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.curie.cli.transfer.ContentWriter.Outcome;
import io.curie.cli.transfer.ContentWriter.Status;
import io.curie.client.CurieClient;
import io.curie.protocol.Attribution;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Records how far an import has come. A row is announced in the checkpoint before it is sent, so a
 * resumed import knows which rows are finished, which may have been written, and which were not.
 */
final class ImportCheckpoints {
  private static final int SAMPLE_KEY_COUNT = 100;

  /** A site checks the versions of one request in turn. */
  private static final int MAX_VERSION_COUNT = 100;

  /** Announcing this many further lines with each save keeps saves rare. */
  private static final int ANNOUNCED_LINE_COUNT = 4000;

  /**
   * The state after all rows up to {@code lineNumber}.
   *
   * @param options the text of the {@link ImportOptions}
   * @param attribution null in a checkpoint of release 0.3.0
   * @param rowsHash covers the header and those rows
   * @param laterRejects the files that continue the rejected rows after each edit of them
   * @param rejectsChecksum of the first {@code rejectsSize} bytes; null in release 0.3.0
   */
  record Checkpoint(
      String site,
      String options,
      @Nullable Attribution attribution,
      String inputSha256,
      long lineNumber,
      long rowsHash,
      @Nullable List<String> laterRejects,
      long rejectsSize,
      @Nullable Long rejectsChecksum,
      Map<Status, Long> counts,
      Target target) {
    boolean hasUncertainRows() {
      return target.announcedLineNumber() > lineNumber;
    }

    Checkpoint addRejectsName(String name) {
      List<String> names = new ArrayList<>(listLaterRejects());
      names.add(name);
      return new Checkpoint(
          site,
          options,
          attribution,
          inputSha256,
          lineNumber,
          rowsHash,
          names,
          0,
          null,
          counts,
          target);
    }

    List<String> listLaterRejects() {
      return Objects.requireNonNullElse(laterRejects, List.of());
    }
  }

  /**
   * What the import has done to its table.
   *
   * @param originId identifies the cluster and the table's name
   * @param lastRows the last written rows by key, or the last unchanged ones if none was written
   * @param announcedLineNumber no later row has been sent
   * @param cursor a position in the change feed that precedes the writes of all unfinished rows
   * @param versions those of {@link LastWrites}; null in a checkpoint of release 0.3.0
   */
  record Target(
      String originId,
      Map<String, RowEffect> lastRows,
      long announcedLineNumber,
      String cursor,
      @Nullable List<String> versions) {}

  /** Reads the input from its start. */
  interface ReaderFactory {
    RowReader createReader(InputStream bytes) throws IOException;
  }

  private record AcceptedRow(KeyedContent record, Outcome outcome) {}

  private final CurieClient client;
  private final String table;
  private final Attribution attribution;
  private final Importer.Paths paths;
  private final ReaderFactory readers;
  private final CheckpointFile<Checkpoint> file;
  private final Origin origin;

  /** Is null unless the import is resumable. */
  private final @Nullable Path input;

  private final String inputSha256;
  private final Checkpoint start;
  private final Queue<AcceptedRow> lastWrittenRows = EvictingQueue.create(SAMPLE_KEY_COUNT);
  private final Queue<AcceptedRow> lastUnchangedRows = EvictingQueue.create(SAMPLE_KEY_COUNT);

  /** Each cursor precedes the writes of the rows after its line. */
  private final NavigableMap<Long, String> cursorsByLineNumber = new TreeMap<>();

  /** The last line that an earlier run may have sent. */
  private long uncertainLineNumber;

  private LastWrites lastWrites = new LastWrites();
  private ChangedKeys changedKeys = ChangedKeys.NONE;
  private long finishedLineNumber;
  private long finishedRowsHash;
  private long sentLineNumber;
  private long announcedLineNumber;

  /**
   * Reads the checkpoint, and throws {@link IllegalArgumentException} if it is another import's.
   */
  ImportCheckpoints(
      CurieClient client,
      ImportOptions options,
      Attribution attribution,
      Importer.Paths paths,
      ReaderFactory readers,
      Progress progress)
      throws IOException {
    this.client = client;
    this.attribution = attribution;
    this.paths = paths;
    this.readers = readers;
    table = options.table();
    file = new CheckpointFile<>(paths.checkpoint(), Checkpoint.class);
    origin = Responses.fetchOrigin(client, table);
    input = paths.checkpoint() == null ? null : paths.input();
    inputSha256 =
        input == null ? "" : MoreFiles.asByteSource(input).hash(Hashing.sha256()).toString();
    start = chooseStart(options, progress);
    finishedLineNumber = start.lineNumber();
    finishedRowsHash = start.rowsHash();
    Target target = start.target();
    uncertainLineNumber = target.announcedLineNumber();
    if (uncertainLineNumber > finishedLineNumber) {
      changedKeys = ChangedKeys.fetchChangedKeys(client, table, target.cursor());
      cursorsByLineNumber.put(finishedLineNumber, target.cursor());
    }
    sentLineNumber = Math.max(finishedLineNumber, uncertainLineNumber);
    announcedLineNumber = sentLineNumber;
    fetchCursor();
  }

  /** Must precede {@link #startRows}. */
  void trackWrites(LastWrites writes) {
    lastWrites = writes;
  }

  ChangedKeys getChangedKeys() {
    return changedKeys;
  }

  Checkpoint getStart() {
    return start;
  }

  /**
   * Call it before {@code rows} are sent. Returns the keys that an earlier run may have written.
   */
  Set<String> startRows(List<Row> rows, AppendFile rejects, Map<Status, Long> counts)
      throws IOException {
    sentLineNumber = Math.max(sentLineNumber, rows.getLast().lineNumber());
    if (sentLineNumber > announcedLineNumber) {
      announcedLineNumber = sentLineNumber + ANNOUNCED_LINE_COUNT;
      saveCheckpoint(rejects, counts);
    }
    Set<String> keys = new HashSet<>();
    for (Row row : rows) {
      if (row.lineNumber() <= uncertainLineNumber
          && row.record() != null
          && changedKeys.mayContain(row.record().key(), /* alias= */ "")) {
        keys.add(row.record().key());
      }
    }
    return keys;
  }

  /** Call it for each row, in the file's order. */
  void finishRow(Row row, Outcome outcome) {
    finishedLineNumber = row.lineNumber();
    finishedRowsHash = extendHash(finishedRowsHash, row.lineNumber(), row.source());
    Status status = outcome.status();
    if (status != Status.REJECTED && status != Status.OUTDATED && row.record() != null) {
      (status == Status.UNCHANGED ? lastUnchangedRows : lastWrittenRows)
          .add(new AcceptedRow(row.record(), outcome));
    }
  }

  void saveIfDue(AppendFile rejects, Map<Status, Long> counts) throws IOException {
    if (file.isSaveDue()) {
      saveCheckpoint(rejects, counts);
    }
  }

  /** Saves the checkpoint of an import that has no row in flight, and sends no more. */
  void saveStop(AppendFile rejects, Map<Status, Long> counts) throws IOException {
    announcedLineNumber = sentLineNumber;
    saveCheckpoint(rejects, counts);
  }

  void delete() throws IOException {
    file.delete();
  }

  private void saveCheckpoint(AppendFile rejects, Map<Status, Long> counts) throws IOException {
    if (paths.checkpoint() == null) {
      return;
    }
    Map.Entry<Long, String> cursor =
        Objects.requireNonNull(cursorsByLineNumber.floorEntry(finishedLineNumber));
    List<String> versions = lastWrites.listVersions();
    var target =
        new Target(
            origin.getId(),
            hashLastRows(),
            announcedLineNumber,
            cursor.getValue(),
            versions.isEmpty() ? start.target().versions() : versions);
    file.save(
        new Checkpoint(
            start.site(),
            start.options(),
            attribution,
            inputSha256,
            finishedLineNumber,
            finishedRowsHash,
            start.laterRejects(),
            rejects.getSize(),
            rejects.getChecksum(),
            new TreeMap<>(counts),
            target),
        rejects);
    cursorsByLineNumber.headMap(cursor.getKey()).clear();
    fetchCursor();
  }

  private void fetchCursor() throws IOException {
    if (paths.checkpoint() != null) {
      cursorsByLineNumber.put(sentLineNumber, ChangedKeys.fetchCursor(client, table));
    }
  }

  private Checkpoint chooseStart(ImportOptions options, Progress progress) throws IOException {
    Checkpoint saved = file.read();
    String site = Responses.fetchSiteName(client);
    if (saved == null) {
      var target = new Target(origin.getId(), Map.of(), 0, "", List.of());
      return new Checkpoint(
          site,
          options.toString(),
          attribution,
          inputSha256,
          0,
          hashRows(0),
          List.of(),
          0,
          null,
          Map.of(),
          target);
    }
    if (!site.equals(saved.site())) {
      throw new IllegalArgumentException(
          ("%s is from an import into site %s; resume it there. Deleting it is safe only once site"
                  + " %s has received that site's writes, or counters would count twice")
              .formatted(paths.checkpoint(), saved.site(), site));
    }
    if (!options.toString().equals(saved.options())) {
      throw createRefusal("is from an import with other options" + describeProgress(saved));
    }
    Attribution earlier = saved.attribution();
    if (earlier != null && !earlier.equals(attribution)) {
      throw new IllegalArgumentException(
          "%s is from an import with %s and %s; resume it with those options, so that a revert finds all of its rows"
              .formatted(
                  paths.checkpoint(),
                  earlier.job() == null ? "no --job" : "--job " + earlier.job(),
                  earlier.user() == null ? "no --user" : "--user " + earlier.user()));
    }
    // No hash covers the rows that were in flight.
    if (!inputSha256.equals(saved.inputSha256())
        && (saved.hasUncertainRows() || hashRows(saved.lineNumber()) != saved.rowsHash())) {
      throw createRefusal(
          "is from an import of a file with other content" + describeProgress(saved));
    }
    checkTarget(saved);
    Checkpoint resumed = hasEditedRejects(saved) ? startRejectsFile(saved) : saved;
    if (lacksVersions(saved.target())) {
      progress.printRemark(
          "the site was restored or rebuilt; checking the rows up to line "
              + saved.lineNumber()
              + " again");
      Checkpoint restarted = markRowsUncertain(resumed);
      // The saved checkpoint must not count the rejected rows that are about to be truncated.
      file.write(restarted);
      return restarted;
    }
    progress.printRemark("resuming after line " + saved.lineNumber());
    return resumed;
  }

  /**
   * A restore can have removed any of the finished rows, and a rejoin merges them under other
   * versions. As uncertain rows of changed records, they are compared, and none is written again.
   */
  private Checkpoint markRowsUncertain(Checkpoint saved) throws IOException {
    long lastLineNumber = Math.max(saved.lineNumber(), saved.target().announcedLineNumber());
    return new Checkpoint(
        saved.site(),
        saved.options(),
        attribution,
        inputSha256,
        0,
        hashRows(0),
        saved.laterRejects(),
        0,
        null,
        Map.of(),
        new Target(origin.getId(), Map.of(), lastLineNumber, ChangedKeys.NO_CURSOR, List.of()));
  }

  /** Returns the file to which the import appends rejected rows after {@code checkpoint}. */
  Path getRejectsFile(Checkpoint checkpoint) {
    List<String> names = checkpoint.listLaterRejects();
    return names.isEmpty() ? paths.rejects() : paths.rejects().resolveSibling(names.getLast());
  }

  private boolean hasEditedRejects(Checkpoint saved) throws IOException {
    Long expected = saved.rejectsChecksum();
    Path rejects = getRejectsFile(saved);
    return expected != null
        && Files.exists(rejects)
        && AppendFile.computeChecksum(rejects, saved.rejectsSize()).getValue() != expected;
  }

  /** An edited file cannot be truncated to its checkpoint, and may have another separator. */
  private Checkpoint startRejectsFile(Checkpoint saved) {
    return saved.addRejectsName(
        IntStream.iterate(2, number -> number + 1)
            .mapToObj(number -> "part" + number + "." + paths.rejects().getFileName())
            .filter(name -> !Files.exists(paths.rejects().resolveSibling(name)))
            .findFirst()
            .orElseThrow());
  }

  private static String describeProgress(Checkpoint saved) {
    return ", which stopped after line "
        + saved.lineNumber()
        + (saved.hasUncertainRows()
            ? " and may have written rows up to line " + saved.target().announcedLineNumber()
            : "");
  }

  /** Computes the input's {@link Checkpoint#rowsHash} at {@code lastLineNumber}. */
  private long hashRows(long lastLineNumber) throws IOException {
    if (input == null) {
      return 0;
    }
    try (InputStream bytes = Files.newInputStream(input)) {
      RowReader reader = readers.createReader(bytes);
      long hash = extendHash(0, 0, List.of(reader.formatRejectsHeader()));
      long lineNumber = 0;
      while (lineNumber < lastLineNumber) {
        Row.Unparsed row = reader.readRow(0);
        if (row == null) {
          break;
        }
        lineNumber = row.lineNumber();
        hash = extendHash(hash, lineNumber, row.source());
      }
      return hash;
    }
  }

  private static long extendHash(long hash, long lineNumber, List<String> cells) {
    String text = hash + " " + lineNumber + " " + String.join("\0", cells);
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }

  private void checkTarget(Checkpoint saved) throws IOException {
    if (!hasEditedRejects(saved)
        && !AppendFile.canResume(getRejectsFile(saved), saved.rejectsSize())) {
      throw createRefusal("counts rejected rows that " + getRejectsFile(saved) + " no longer has");
    }
    Target target = saved.target();
    if (!target.originId().equals(origin.getId())) {
      throw createRefusal("is from an import into another cluster");
    }
    int lostCount = 0;
    for (Map.Entry<String, RowEffect> row : target.lastRows().entrySet()) {
      var read = new Request.MultiGet(table, List.of(row.getKey()), null);
      RecordData stored =
          Responses.cast(client.execute(read), Response.Records.class).records().getFirst();
      if (stored == null || !row.getValue().isVisibleIn(stored.decodeContent())) {
        lostCount++;
      }
    }
    if (2 * lostCount > target.lastRows().size()) {
      throw createRefusal("counts rows that the table no longer has, as after a drop or a restore");
    }
  }

  /** Tells a restore or rebuild from later edits exactly. Only the sampled rows show a drop. */
  private boolean lacksVersions(Target target) throws IOException {
    List<String> versions = Objects.requireNonNullElse(target.versions(), List.of());
    for (List<String> part : Lists.partition(versions, MAX_VERSION_COUNT)) {
      Response response =
          client.execute(
              new Request.After(
                  part.stream().map(Base64.getDecoder()::decode).toList(),
                  new Request.GetTable(table)));
      // A rotation of the secret makes the versions invalid.
      if (response instanceof Response.Failure failure
          && failure.code() != ErrorCode.INVALID_REQUEST) {
        if (failure.code() != ErrorCode.SITE_BEHIND) {
          throw Responses.toException(failure);
        }
        return true;
      }
    }
    return false;
  }

  private Map<String, RowEffect> hashLastRows() {
    Target target = start.target();
    if (lastWrittenRows.isEmpty() && !target.lastRows().isEmpty()) {
      return target.lastRows();
    }
    Map<String, RowEffect> effects = new TreeMap<>();
    // An unchanged row also matches a table that has lost all of the import's writes.
    for (AcceptedRow accepted : lastWrittenRows.isEmpty() ? lastUnchangedRows : lastWrittenRows) {
      effects.put(accepted.record().key(), hashEffect(accepted.record(), accepted.outcome()));
    }
    return effects;
  }

  private static RowEffect hashEffect(KeyedContent row, Outcome outcome) {
    ImportPreview preview = outcome.preview();
    if (preview == null) {
      return RowEffect.create(RecordContent.EMPTY, row.content());
    }
    RecordContent before = preview.decodeBefore();
    if (outcome.status() == Status.UNCHANGED || preview.after() == null) {
      var fields = new TreeMap<>(before.fields());
      fields.keySet().retainAll(row.content().fields().keySet());
      return RowEffect.create(RecordContent.EMPTY, before.withFields(fields));
    }
    return RowEffect.create(before, RecordContent.fromBody(preview.after()));
  }

  private IllegalArgumentException createRefusal(String cause) {
    return new IllegalArgumentException(
        "%s %s; delete it to import all rows again, which can undo later edits and deletes"
            .formatted(paths.checkpoint(), cause));
  }
}
