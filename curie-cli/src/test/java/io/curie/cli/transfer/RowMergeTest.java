package io.curie.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldEdit;
import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import io.curie.protocol.TypedValue;
import io.curie.protocol.Value;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RowMergeTest {
  private static final FieldPath LAB = FieldPath.parse("lab");
  private static final TypedValue REFUSED = TypedValue.plain(Value.of("refused"));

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
  @ExpectedToFail(
      value = "no single write marks an existing record",
      withExceptions = AssertionError.class)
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
}
