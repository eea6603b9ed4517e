package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.crdt.Mutation.Protection;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.FieldPaths;
import io.curie.protocol.ImportPreview;
import io.curie.protocol.ImportPreview.Outcome;
import io.curie.protocol.RecordContent;
import io.curie.protocol.RecordImport;
import io.curie.protocol.RecordImport.Mode;
import io.curie.protocol.Response;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class ImportEvaluatorTest {
  private static final FieldPath CONTACT = FieldPath.of("contact");

  private record Export(RecordContent content, ReadContext context, VersionVector sequences) {
    static Export of(Replica site) {
      return new Export(readContent(site), site.getContext(), site.sequences);
    }
  }

  /** A copy of a site, an earlier export that it has seen, and the content of any export. */
  private record Sample(
      Replica site, Export export, RecordContent other, Protection protection, Random random) {}

  @Test
  void uneditedExportWritesNothing() {
    forEachSample(
        sample -> {
          Outcome outcome =
              importEdit(sample.site, sample.export, sample.export.content, sample.protection)
                  .outcome();

          assertThat(outcome)
              .isIn(
                  sample.site.record.isPresent()
                      ? List.of(Outcome.UNCHANGED, Outcome.OUTDATED)
                      : List.of(Outcome.DELETED));
        });
  }

  @Test
  void editedExportRemovesNoUnreadValueAndAppliesOnce() {
    forEachSample(
        sample -> {
          List<Entry> unread =
              Entries.filter(
                  sample.site.record.listStoredEntries(),
                  entry -> entry.getDataSize() > 0 && !sample.export.context.observes(entry));

          importEdit(sample.site, sample.export, sample.other, sample.protection);

          assertThat(unread).allMatch(Entries.matchContent(sample.site.record.listStoredEntries()));
          assertThat(
                  importEdit(sample.site, sample.export, sample.other, sample.protection).after())
              .isNull();
        });
  }

  @Test
  void undoneEditIsRefusedInAnotherSiteAfterAPruning() {
    var site = new Replica(0);
    site.update(builder().set("status", 0));
    Export export = Export.of(site);
    importEdit(site, export, createStatus("38.50"), Protection.NONE);
    var other = new Replica(1);
    other.join(site);
    other.update(builder().set("status", 1), other.getContext());
    other.record = other.record.pruneFloors((_, _) -> true);

    ImportPreview preview = importEdit(other, export, createStatus("38.5"), Protection.NONE);

    assertThat(preview.outcome()).isEqualTo(Outcome.FAILED);
    assertThat(preview.path()).isEqualTo(FieldPath.of("status"));
  }

  @Test
  void hashesOfImportsAreBoundedAndEndWithTheirRecord() {
    var site = new Replica(0);
    site.update(builder().set("status", 0));
    for (int count = 1; count <= 3 * ImportedEdits.MAX_IMPORT_COUNT; count++) {
      importEdit(site, Export.of(site), createStatus(String.valueOf(count)), Protection.NONE);
    }

    assertThat(site.record.pruneFloors((_, _) -> true).listStoredEntries())
        .filteredOn(Entry::isFloor)
        .hasSize(ImportedEdits.MAX_IMPORT_COUNT);
    site.write(Mutation.DELETE, null);
    assertThat(site.record.pruneFloors((_, _) -> true).listStoredEntries()).isEmpty();
  }

  private static RecordContent createStatus(String number) {
    List<TypedValue> values = List.of(TypedValue.plain(new Value.NumberValue(number)));
    return new RecordContent(new TreeMap<>(Map.of(FieldPath.of("status"), values)), false);
  }

  @Test
  void editOfACurrentExportMakesTheRecordEqualToItsRow() {
    forEachSample(
        sample -> {
          Replica site = sample.site;
          if (site.record.isPresent()
              && importEdit(site, Export.of(site), sample.other, sample.protection).failure()
                  == null) {
            var copy = new Replica(0);
            importRow(copy, new RecordImport(Mode.CREATE, sample.other), null, sample.protection);

            // Another spelling of a number is no edit.
            assertThat(site.readFields().toString().replace(".0", "").replace("1e2", "100"))
                .isEqualTo(copy.readFields().toString().replace(".0", "").replace("1e2", "100"));
            assertThat(site.read().conflicts().keySet())
                .isEqualTo(copy.read().conflicts().keySet());
          }
        });
  }

  @Test
  void replaceMakesAnyRecordEqualToItsRow() {
    forEachSample(
        sample -> {
          assertThat(importCopy(sample, Mode.REPLACE, sample.other).failure()).isNull();

          assertThat(readContent(sample.site)).isEqualTo(sample.other);
          assertThat(importCopy(sample, Mode.REPLACE, sample.other).outcome())
              .isEqualTo(Outcome.UNCHANGED);
        });
  }

  @Test
  void mergeChangesNoField() {
    forEachSample(
        sample -> {
          RecordContent before = readContent(sample.site);

          importRow(
              sample.site, new RecordImport(Mode.MERGE, sample.other), null, sample.protection);

          assertThat(readContent(sample.site).fields()).containsAllEntriesOf(before.fields());
        });
  }

  @Test
  void conflictsThatNoReadReturnsLeaveAReadableRecord() {
    forEachSample(
        sample -> {
          List<TypedValue> values =
              sample.export.content.fields().values().stream().flatMap(List::stream).toList();
          var fields = new TreeMap<>(sample.other.fields());
          fields.putAll(sample.export.content.fields());
          if (!values.isEmpty()) {
            fields.replaceAll(
                (_, _) -> sample.random.ints(2, 0, values.size()).mapToObj(values::get).toList());
            var content =
                new RecordContent(fields, false, new TreeSet<>(sample.other.fields().keySet()));

            importCopy(
                sample, sample.random.nextBoolean() ? Mode.REPLACE : Mode.OVERWRITE, content);
            importEdit(sample.site, sample.export, content, sample.protection);

            assertThat(CrdtRecord.fromBytes(sample.site.record.toBytes()).getDigest())
                .isEqualTo(sample.site.record.getDigest());
          }
        });
  }

  @Test
  void rowWithTooManyConflictingValuesWritesNothing() {
    var site = new Replica(0);
    List<TypedValue> values =
        IntStream.range(0, 400)
            .mapToObj(index -> TypedValue.plain(Value.of(index + "x".repeat(5000))))
            .toList();
    var content = new RecordContent(new TreeMap<>(Map.of(FieldPath.of("a"), values)), false);

    ImportPreview preview =
        importRow(site, new RecordImport(Mode.CREATE, content), null, Protection.NONE);

    assertThat(preview.failure().code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(site.record.isEmpty()).isTrue();
  }

  @Test
  void contextWithoutFingerprintsNeedsAnUnchangedRecord() {
    var site = new Replica(0);
    Update.Builder creation = builder();
    IntStream.rangeClosed(0, ObservedValues.MAX_COUNT)
        .forEach(index -> creation.set("f" + index, 0));
    site.update(creation);
    var export = Export.of(site);
    var fields = new TreeMap<>(export.content.fields());

    fields.put(FieldPath.of("f1"), List.of(TypedValue.plain(Value.of(1))));
    assertThat(
            importEdit(site, export, export.content.withFields(fields), Protection.TYPES).outcome())
        .isEqualTo(Outcome.UPDATED);
    assertThat(importEdit(site, export, export.content, Protection.TYPES).outcome())
        .isEqualTo(Outcome.FAILED);

    assertThat(readContent(site).fields()).isEqualTo(fields);
  }

  @Test
  void resolutionRevivesNoRemovedMember() {
    for (Update.Builder removal :
        List.of(
            builder().unset("contact.phone"),
            builder().unset("contact.visits"),
            builder().unset("contact.languages"),
            builder().remove("contact.languages", "fr"),
            builder().set("status", "closed"))) {
      var site = new Replica(0);
      site.update(builder().set("status", "open"));
      ReadContext context = site.getContext();
      site.update(builder().set("contact", Map.of("city", "Macon")), context);
      site.update(builder().set("contact", Map.of("city", "Athens", "phone", "555")), context);
      site.update(builder().add("contact.languages", "en", "fr").increment("contact.visits", 2));
      var export = Export.of(site);
      var fields = new TreeMap<>(export.content.fields());
      TypedValue displayed = fields.remove(CONTACT).getFirst();
      displayed
          .value()
          .asMap()
          .forEach(
              (name, value) ->
                  fields.putIfAbsent(
                      FieldPath.parse("contact." + name), List.of(TypedValue.plain(value))));
      site.update(removal, site.getContext());
      boolean isRemoval = removal.build().edits().getFirst().path().startsWith(CONTACT);

      ImportPreview preview =
          importEdit(site, export, export.content.withFields(fields), Protection.NONE);

      assertThat(preview.outcome())
          .isEqualTo(isRemoval ? Outcome.CHANGED_CONFLICT : Outcome.UPDATED);
    }
  }

  @Test
  void clearedMemberOfANewConflictIsRefused() {
    for (Object other : List.of(Map.of("city", "Macon"), "unknown")) {
      var site = new Replica(0);
      site.update(builder().set("status", "open"));
      ReadContext context = site.getContext();
      site.update(builder().set("contact", Map.of("phone", "555")), context);
      var export = Export.of(site);
      site.update(builder().set("contact", other), context);
      assertThat(importEdit(site, export, export.content, Protection.NONE).outcome())
          .isIn(Outcome.OUTDATED, Outcome.UNCHANGED);
      var fields = new TreeMap<>(export.content.fields());
      fields.remove(FieldPath.parse("contact.phone"));
      fields.put(CONTACT, List.of(TypedValue.plain(Value.from(Map.of()))));

      assertThat(
              importEdit(site, export, export.content.withFields(fields), Protection.NONE)
                  .outcome())
          .isEqualTo(Outcome.CHANGED_VALUE);
    }
  }

  @Test
  void changeOfAnotherFieldRefusesNoEditOfAConflict() {
    forEachSample(
        sample -> {
          if (sample.site.record.isPresent()) {
            var export = Export.of(sample.site);
            sample.site.update(builder().set("unrelated", 1));

            assertThat(importEdit(sample.site, export, sample.other, sample.protection).outcome())
                .isNotIn(Outcome.CHANGED_CONFLICT, Outcome.CHANGED_VALUE);
          }
        });
  }

  private static void forEachSample(Consumer<Sample> check) {
    Seeds.runEach(
        60,
        seed -> {
          var history = new RandomHistory(seed);
          var random = new Random(seed);
          List<Export> exports = new ArrayList<>();
          for (int step = 0; step < 50; step++) {
            Replica site = history.chooseReplica();
            history.runStep(site);
            if (site.record.isPresent()) {
              exports.add(Export.of(site));
            }
            List<Export> seen =
                exports.stream().filter(each -> site.sequences.covers(each.sequences)).toList();
            if (!seen.isEmpty()) {
              check.accept(
                  new Sample(
                      site.copy(),
                      seen.get(random.nextInt(seen.size())),
                      exports.get(random.nextInt(exports.size())).content,
                      random.nextBoolean() ? Protection.TYPES : Protection.NONE,
                      random));
            }
          }
        });
  }

  private static ImportPreview importCopy(Sample sample, Mode mode, RecordContent content) {
    return importRow(
        sample.site,
        new RecordImport(mode, content, listStoredPaths(sample.site), null),
        null,
        sample.protection);
  }

  private static ImportPreview importEdit(
      Replica site, Export export, RecordContent edited, Protection protection) {
    List<FieldPath> uneditedConflicts =
        FieldPaths.listRoots(edited.fields()).stream()
            .filter(root -> edited.fields().get(root).size() > 1)
            .filter(
                root ->
                    FieldPaths.getSubtree(edited.fields(), root)
                        .equals(FieldPaths.getSubtree(export.content.fields(), root)))
            .toList();
    var row =
        new RecordImport(
            Mode.EDIT,
            edited,
            listStoredPaths(site),
            new RecordImport.Export(1, uneditedConflicts, RecordContent.EMPTY));
    return importRow(site, row, export.context, protection);
  }

  /** Also checks that the preview describes the write, and that a peer gets the same record. */
  private static ImportPreview importRow(
      Replica site, RecordImport row, @Nullable ReadContext context, Protection protection) {
    byte[] logged =
        MutationCodec.encode(new Mutation.Import(row, protection, null), new ByteWriter())
            .toByteArray();
    var mutation = (Mutation.Import) MutationCodec.decode(new ByteReader(logged));
    var dot = new Dot(site.actor, site.sequences.get(site.actor) + 1);
    ImportPreview preview =
        new ImportEvaluator(site.record, mutation, context, dot, 10, 0, site.sequences)
            .createPreview();
    Replica peer = site.copy();
    try {
      site.record.evaluateAll(mutation, context, dot, 10, 0, site.sequences).forEach(site::receive);
      assertThat(preview.failure()).isNull();
    } catch (CurieException e) {
      assertThat(preview.failure()).isEqualTo(Response.Failure.of(e));
    }
    peer.join(site);
    assertThat(peer.record.getDigestWithFlags()).isEqualTo(site.record.getDigestWithFlags());
    assertThat(readContent(site))
        .isEqualTo(
            preview.after() == null
                ? preview.decodeBefore()
                : RecordContent.fromBody(preview.after()));
    return preview;
  }

  private static List<FieldPath> listStoredPaths(Replica site) {
    return List.copyOf(FieldPaths.listAllPaths(readContent(site).fields()));
  }

  private static RecordContent readContent(Replica site) {
    return site.record.isPresent()
        ? RecordContent.fromBody(site.record.render(null, List.of()))
        : RecordContent.EMPTY;
  }
}
