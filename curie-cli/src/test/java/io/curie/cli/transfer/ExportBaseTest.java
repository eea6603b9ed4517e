package io.curie.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.RecordContent;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ExportBaseTest {
  private static final FieldPath HIDDEN_FIELD = FieldPath.of("hiv");

  /** Release 0.3.0 reads only the prefix "c", and its --replace would remove hidden fields. */
  @Test
  void onlyABaseWithoutHiddenFieldsHasThePrefixOfRelease030() {
    String partial = formatBase(List.of(HIDDEN_FIELD));

    assertThat(formatBase(List.of())).startsWith("c");
    assertThat(partial).doesNotStartWith("c");
    assertThat(ExportBase.parse(partial).isSelected(HIDDEN_FIELD)).isFalse();
  }

  private static String formatBase(List<FieldPath> hiddenFields) {
    var origin = new Origin("cluster", "cases");
    CellDigests digests = CellDigests.create(origin, "k", RecordContent.EMPTY, null, hiddenFields);
    return new ExportBase(0, 0, new byte[1], List.of(), digests).format();
  }
}
