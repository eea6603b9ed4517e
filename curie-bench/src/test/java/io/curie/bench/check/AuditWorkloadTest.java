package io.curie.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.curie.bench.check.AuditWorkload.KeyHistory;
import io.curie.bench.check.AuditWorkload.SiteHistory;
import java.util.List;
import java.util.Set;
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
    var key =
        new KeyHistory(
            "k",
            List.of(
                new AuditWorkload.Write(0, "k", "a", Outcome.OK, 0),
                new AuditWorkload.Write(0, "k", "b", Outcome.UNKNOWN, 0),
                new AuditWorkload.Write(0, "k", "c", Outcome.REFUSED, 0),
                new AuditWorkload.Write(0, "k", null, erasure, 0)),
            List.of(createHistory(first, ""), createHistory(second, "")));

    assertThat(hasViolation(List.of(key), /* isRebuilt= */ false)).isEqualTo(isViolated);
  }

  /** Site 0 has acknowledged the write a of the key k, and site 1 the write b of another key. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # scenario             | rebuilt | k  | pending in k | in the other key | violated
          nothing lost           | true    | a  | ''           | ''               | false
          loss reported          | true    | '' | site0        | site0            | false
          loss hidden            | true    | '' | ''           | site0            | true
          loss without a rebuild | false   | '' | site0        | ''               | true
          false loss             | true    | a  | site0        | ''               | true
          another site pending   | true    | '' | site0        | site1            | true
          """)
  void acceptsAnIncompleteHistoryOnlyAfterALoss(
      String scenario,
      boolean isRebuilt,
      String values,
      String pendingSites,
      String otherPendingSites,
      boolean isViolated) {
    List<KeyHistory> keys =
        List.of(
            new KeyHistory(
                "other",
                List.of(new AuditWorkload.Write(1, "other", "b", Outcome.OK, 0)),
                List.of(createHistory("b", otherPendingSites))),
            new KeyHistory(
                "k",
                List.of(new AuditWorkload.Write(0, "k", "a", Outcome.OK, 0)),
                List.of(createHistory(values, pendingSites))));

    assertThat(hasViolation(keys, isRebuilt)).isEqualTo(isViolated);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "incomplete without a cause, a, '', false",
    "complete despite a loss, '', site0, true"
  })
  void rejectsAWrongMarkOfCompleteness(
      String scenario, String values, String pendingSites, boolean isComplete) {
    SiteHistory history = createHistory(values, pendingSites);
    var key =
        new KeyHistory(
            "k",
            List.of(new AuditWorkload.Write(0, "k", "a", Outcome.OK, 0)),
            List.of(new SiteHistory(history.entries(), history.pendingSites(), isComplete)));

    assertThat(hasViolation(List.of(key), /* isRebuilt= */ true)).isTrue();
  }

  private static boolean hasViolation(List<KeyHistory> keys, boolean isRebuilt) {
    var findings = new Findings();
    AuditWorkload.checkKeys(keys, _ -> isRebuilt, findings);
    return findings.listVerdicts().stream().anyMatch(verdict -> verdict.violationCount() > 0);
  }

  private static SiteHistory createHistory(String values, String pendingSites) {
    return new SiteHistory(
        createEntries(values),
        Set.copyOf(Splitter.on(' ').omitEmptyStrings().splitToList(pendingSites)),
        pendingSites.isEmpty());
  }

  private static List<JsonNode> createEntries(String values) {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToStream(values)
        .map(value -> Json.parse("{\"changes\":[{\"after\":\"" + value + "\"}]}"))
        .toList();
  }
}
