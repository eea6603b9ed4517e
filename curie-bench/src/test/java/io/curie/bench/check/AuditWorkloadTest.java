package io.curie.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AuditWorkloadTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario          | first site | second site | erasure | violated
          correct             | b a        | b a         | REFUSED | false
          unknown write lost  | a          | a           | REFUSED | false
          write missing       | b          | b           | REFUSED | true
          write repeated      | a a        | a a         | REFUSED | true
          refused write shown | c a        | c a         | REFUSED | true
          sites differ        | b a        | a b         | REFUSED | true
          erased              | ''         | ''          | OK      | false
          erasure ignored     | a          | a           | OK      | true
          """)
  void rejectsCorruptedHistories(
      String scenario, String first, String second, Outcome erasure, boolean isViolated) {
    var findings = new Findings();
    AuditWorkload.checkKey(
        List.of(
            new AuditWorkload.Write(0, "k", "a", Outcome.OK, 0),
            new AuditWorkload.Write(0, "k", "b", Outcome.UNKNOWN, 0),
            new AuditWorkload.Write(0, "k", "c", Outcome.REFUSED, 0),
            new AuditWorkload.Write(0, "k", null, erasure, 0)),
        List.of(createEntries(first), createEntries(second)),
        _ -> false,
        findings);

    assertThat(findings.listVerdicts().stream().anyMatch(verdict -> verdict.violationCount() > 0))
        .isEqualTo(isViolated);
  }

  private static List<JsonNode> createEntries(String values) {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToStream(values)
        .map(value -> Json.parse("{\"changes\":[{\"after\":\"" + value + "\"}]}"))
        .toList();
  }
}
