package io.curie.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.CurieException;
import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RowMergeTest {
  private static final FieldPath LAB = FieldPath.parse("lab");
  private static final TypedValue REFUSED = TypedValue.plain(Value.of("refused"));

  /**
   * Version 0.1.0 wrote it for the name Ann, the fever 38.50, the set of doses 1.50 and 2, and a
   * status in conflict between open and well.
   */
  private static final RowBaseline LEGACY_BASELINE =
      RowBaseline.parse("bK1bF7-LSThNxWKMNfLLnaZGejDYoWs41lrODgHwM1hO8L3po9arrsII8mhzPw7fd");

  @Test
  void restoreCompletesAConflictThatHasOnlyItsNestedCounter() {
    var stored =
        new TreeMap<>(
            Map.of(
                FieldPath.parse("lab.tests"),
                List.of(new TypedValue(TypedValue.Type.COUNTER, Value.of(2)))));
    var fields = new TreeMap<>(stored);
    fields.put(LAB, List.of(TypedValue.plain(Value.from(Map.of("tests", 2))), REFUSED));

    var merge =
        new RowMerge(
            new KeyedContent("case", new RecordContent(fields, false)),
            new RecordContent(stored, false),
            WritePolicy.RESTORE,
            null);

    assertThat(merge.createPlan().steps().stream().flatMap(List::stream))
        .contains(new FieldEdit.Put(LAB, REFUSED, true));
  }

  @Test
  void replacementMarksAKeptRecordAgain() {
    var fields = new TreeMap<>(Map.of(LAB, List.of(REFUSED)));

    var merge =
        new RowMerge(
            new KeyedContent("case", new RecordContent(fields, true)),
            new RecordContent(fields, false),
            new WritePolicy(WritePolicy.Mode.REPLACE, null),
            null);

    assertThat(merge.createPlan().status()).isNotEqualTo(ContentWriter.Status.UNCHANGED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"fever":38.5}    | {"fever":40}
          {"fever":38.5}    | {"fever":null}
          {"doses":[1.5,2]} | {"doses":[2]}
          {"doses":[1.5,2]} | {"doses":null}
          {"status":"well"} | {"status":"deceased"}
          {"status":"well"} | {"status":"open"}
          {"status":"well"} | {"status":null}
          """)
  void legacyExportRevivesNoReplacedValue(String fileEdits, String tableEdits) {
    assertThatThrownBy(() -> planLegacyMerge(fileEdits, tableEdits))
        .hasMessageContainingAll("version 0.1.0", "edit a new export");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"name":"Bo"}                | {"fever":40,"status":null}   | UPDATED
          {"name":"Bo","town":"Leeds"} | {"fever":null,"doses":[2]}   | UPDATED
          {"status":"well"}            | {"name":"Bo"}                | UPDATED
          {"doses":[2,3]}              | {"name":"Bo"}                | UPDATED
          {"name":"Bo","fever":39}     | {"name":"Bo"}                | UPDATED
          {"name":"Bo","town":"Leeds"} | {"name":"Bo","town":"Leeds"} | UNCHANGED
          {"fever":38.5}               | {}                           | UNCHANGED
          {}                           | {"fever":40}                 | OUTDATED
          """)
  void legacyExportMergesEditsOfDifferentFields(
      String fileEdits, String tableEdits, ContentWriter.Status expected) {
    assertThat(planLegacyMerge(fileEdits, tableEdits).status()).isEqualTo(expected);
  }

  @Test
  void legacyExportMergesASetThatChangedInBoth() {
    assertThat(planLegacyMerge("{\"doses\":[2,3]}", "{\"doses\":[1.50,4]}").steps())
        .containsExactly(
            List.of(
                new FieldEdit.EditElements(
                    FieldPath.of("doses"),
                    List.of(Value.of(3)),
                    List.of(new Value.NumberValue("1.50")))));
  }

  @Test
  @ExpectedToFail(
      value = "the unidentified digest may be of a conflict with the row's value",
      withExceptions = CurieException.class)
  void legacyExportKeepsBothTextsOfAFieldThatChangedInBoth() {
    assertThat(planLegacyMerge("{\"name\":\"Bo\"}", "{\"name\":\"Cy\"}").status())
        .isEqualTo(ContentWriter.Status.CONFLICTED);
  }

  private static RowMerge.Plan planLegacyMerge(String fileEdits, String tableEdits) {
    var row =
        new KeyedContent(
            "k",
            editLegacyRecord(fileEdits),
            LEGACY_BASELINE,
            null,
            false,
            Map.of(),
            _ -> KeyedContent.Absence.EMPTY);
    return new RowMerge(
            row,
            editLegacyRecord(tableEdits),
            new WritePolicy(WritePolicy.Mode.MERGE, null),
            LEGACY_BASELINE.findAncestor(new RowBaseline.Origin("cluster", "cases"), "k"))
        .createPlan();
  }

  /** Applies the JSON merge patch {@code edits} to the record of {@link #LEGACY_BASELINE}. */
  private static RecordContent editLegacyRecord(String edits) {
    String exported =
        """
        {"fields":{"name":"Ann","status":"open","fever":38.50,"doses":[1.50,2]},
         "types":{"doses":"set"},"conflicts":{"status":[{"value":"open"},{"value":"well"}]}}""";
    var fields = new TreeMap<>(RecordJson.parse(RecordJson.parseValue(exported)).fields());
    RecordJson.parseValue(edits)
        .asMap()
        .forEach(
            (name, value) -> {
              var type = name.equals("doses") ? TypedValue.Type.SET : TypedValue.Type.PLAIN;
              if (value instanceof Value.NullValue) {
                fields.remove(FieldPath.of(name));
              } else {
                fields.put(FieldPath.of(name), List.of(new TypedValue(type, value)));
              }
            });
    return new RecordContent(fields, false);
  }
}
