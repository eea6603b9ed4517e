package io.curie.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.curie.cli.api.Json;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The demo's synthetic cases, the edits of both sides, and the outcome that they imply. */
final class Cases {
  static final int COUNT = 2000;
  static final int EDITED_COUNT = 500;
  static final int DELETED_COUNT = 100;
  static final String SHOWN_POSTCODE = "30019";

  static final JsonNode FIRST_EDIT =
      Json.parse(
          """
          {"set": {"status": "closed"}, "remove": {"symptoms": ["cough"]},
           "increment": {"contact_count": 2}}""");
  static final JsonNode SECOND_EDIT =
      Json.parse(
          """
          {"set": {"status": "confirmed"}, "add": {"symptoms": ["rash"]},
           "increment": {"contact_count": 3}}""");

  private static final String KEY_PREFIX = "case-";
  private static final List<String> POSTCODES = List.of(SHOWN_POSTCODE, "02134", "60614", "94110");

  private Cases() {}

  static String getKey(int number) {
    return KEY_PREFIX + number;
  }

  static boolean isEdited(int number) {
    return number < EDITED_COUNT;
  }

  static boolean isDeleted(int number) {
    return number >= COUNT - DELETED_COUNT;
  }

  static JsonNode createRegistration(int number) {
    ObjectNode update = Json.createObject();
    update
        .putObject("set")
        .put("postcode", getPostcode(number))
        .put("status", "open")
        .put("disease", "measles");
    update.putObject("add").putArray("symptoms").add("cough").add("fever");
    update.putObject("increment").put("contact_count", 1);
    return update;
  }

  /** Returns whether {@code record} is what the merge must produce for its key. */
  static boolean isMergedCorrectly(JsonNode record) {
    int number = Integer.parseInt(record.path("key").asText().substring(KEY_PREFIX.length()));
    boolean isEdited = isEdited(number);
    List<String> conflictingStatuses = record.at("/conflicts/status").findValuesAsText("value");
    ObjectNode expectedFields = createRegistration(number).withObjectProperty("set");
    expectedFields.put("contact_count", isEdited ? 1 + 2 + 3 : 1);
    expectedFields.set(
        "symptoms", Json.toTree(isEdited ? List.of("fever", "rash") : List.of("cough", "fever")));
    if (!conflictingStatuses.isEmpty()) {
      expectedFields.put("status", conflictingStatuses.getFirst());
    }
    Set<String> expectedConflicts = isEdited ? Set.of("closed", "confirmed") : Set.of();
    return !isDeleted(number)
        && Set.copyOf(conflictingStatuses).equals(expectedConflicts)
        && record.path("fields").equals(Json.parse(expectedFields.toString()));
  }

  /** Returns the cases of {@link #SHOWN_POSTCODE} that neither side has changed. */
  static Set<String> listKeysLeftOpen() {
    return IntStream.range(0, COUNT)
        .filter(number -> getPostcode(number).equals(SHOWN_POSTCODE))
        .filter(number -> !isEdited(number) && !isDeleted(number))
        .mapToObj(Cases::getKey)
        .collect(Collectors.toSet());
  }

  private static String getPostcode(int number) {
    return POSTCODES.get(number % POSTCODES.size());
  }
}
