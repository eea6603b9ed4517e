package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Renames patients in all sites at once. After convergence, each site's name searches, sums and
 * lists of groups must equal its scan.
 */
final class SearchWorkload {
  private static final String INDEX = "by_name";
  private static final String FOLDED_NAME = "family.$fold1";
  private static final Duration STEP_DELAY = Duration.ofMillis(100);
  private static final int KEY_COUNT = 40;
  private static final List<Integer> BOUNDS = List.of(18, 65);

  /** In each list, the first spelling must find all. */
  private static final List<List<String>> NAMES =
      List.of(List.of("Mulelr", "Müller", "MULLER"), List.of("OBrian", "O'Brien", "obrien"));

  private SearchWorkload() {}

  static void createIndex(CheckSession session) throws IOException, InterruptedException {
    session
        .sendUnrecorded(
            Call.of(Call.Kind.PUT_INDEX, Table.PATIENTS, INDEX)
                .with("/fields", List.of(FOLDED_NAME, "age")))
        .requireBody();
  }

  static void runStep(CheckSession session) throws InterruptedException {
    Call update = Call.of(Call.Kind.UPDATE, Table.PATIENTS, "k" + session.draw(KEY_COUNT));
    session.sendUnrecorded(
        session.draw(2) == 0
            ? update.with("/set/age", session.draw(100))
            : update.with("/set/family", session.drawElement(session.drawElement(NAMES))));
    Thread.sleep(STEP_DELAY);
  }

  static void compareWithScan(CheckSession session, Findings findings) throws InterruptedException {
    List<JsonNode> records =
        session
            .fetchPages(List.of(Call.of(Call.Kind.SCAN, Table.PATIENTS, "")))
            .body()
            .findValues("fields");
    for (List<String> spellings : NAMES) {
      List<JsonNode> expected =
          records.stream()
              .filter(fields -> spellings.contains(fields.path("family").asText()))
              .toList();
      Map<String, ?> where = Map.of(FOLDED_NAME, Map.of("similar", spellings.getFirst()));
      Reply counts =
          session.sendUnrecorded(
              Call.of(Call.Kind.COUNT, Table.PATIENTS, INDEX)
                  .with("/where", where)
                  .with("/aggregate", "age")
                  .with("/group_by", Map.of("field", "age", "bounds", BOUNDS)));
      findings.check(
          Guarantee.INDEX_EQUALS_SCAN,
          counts.isOk()
              && counts.body().path("count").asInt() == expected.size()
              && counts.body().at("/aggregate/sum").asInt()
                  == expected.stream().mapToInt(fields -> fields.path("age").asInt()).sum(),
          () -> "site=%d counts %s, but holds %s".formatted(session.getSite(), counts, expected));
      for (JsonNode group : counts.body().path("groups")) {
        Reply page =
            session.sendUnrecorded(
                Call.of(Call.Kind.QUERY, Table.PATIENTS, INDEX)
                    .with("/where", where)
                    .with("/filter/age", Map.of("bounds", BOUNDS, "group", group.get("value"))));
        findings.check(
            Guarantee.INDEX_EQUALS_SCAN,
            page.body().path("keys").size() == group.get("count").asInt(),
            () -> "site=%d lists %s for group=%s".formatted(session.getSite(), page, group));
      }
    }
  }
}
