package io.curie.bench.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * All sites edit the same records of a table with safe writes: by stale forms, whole objects,
 * discards, and by writes without a context, which must remove nothing. Every element and value is
 * unique.
 */
final class FormWorkload {
  private static final List<String> REGISTERS = List.of("status", "result");

  /** About the time that a write takes to reach another site. */
  private static final int MAX_SAVE_DELAY_MILLIS = 100;

  private FormWorkload() {}

  static void runStep(CheckSession session) throws InterruptedException {
    String key = session.drawKey(8, 1);
    Call update = Call.of(Call.Kind.UPDATE, Table.FORMS, key);
    String register = session.drawElement(REGISTERS);
    switch (session.draw(12)) {
      case 0 -> session.send(update.with("/add/elements", List.of(session.createUniqueValue())));
      case 1 -> session.send(update.with("/set/" + register, session.createUniqueValue()));
      case 2 -> session.send(update.with("/unset", List.of(register)));
      case 3 -> session.send(Call.of(Call.Kind.DELETE, Table.FORMS, key));
      default -> readAndSave(session, update, register);
    }
  }

  /** Returns the request of {@code write}, with the edits that its form or discard must make. */
  static JsonNode expandRequest(Operation write, Operation read) {
    var request = (ObjectNode) write.parseRequest();
    JsonNode record = read.parseResponse();
    request
        .path("form")
        .forEachEntry(
            (field, input) -> {
              JsonNode displayed = record.path("fields").path(field);
              if (input.isArray()) {
                request.withObject("/add").set(field, subtractElements(input, displayed));
                request.withObject("/remove").set(field, subtractElements(displayed, input));
              } else if (input.isObject()) {
                input.forEachEntry(
                    (name, member) -> {
                      if (!member.equals(displayed.path(name))) {
                        // A member that was not displayed replaces none of another object.
                        request
                            .withObject(displayed.has(name) ? "/set" : "/add")
                            .set(field + "." + name, member);
                      }
                    });
              } else if (!input.equals(displayed)) {
                request.withObject("/set").set(field, input);
              }
            });
    request
        .path("discard")
        .forEachEntry(
            (field, ids) -> {
              for (JsonNode candidate : record.path("conflicts").path(field)) {
                if (Json.listTexts(ids).contains(candidate.path("id").asText())) {
                  request.withArray("/remove/" + field).add(candidate.path("value"));
                }
              }
            });
    return request;
  }

  private static void readAndSave(CheckSession session, Call update, String register)
      throws InterruptedException {
    Reply read = session.send(Call.of(Call.Kind.GET, Table.FORMS, update.target()));
    if (!read.hasRecord()) {
      return;
    }
    Thread.sleep(session.draw(MAX_SAVE_DELAY_MILLIS));
    List<String> ids = read.body().at("/conflicts/" + register).findValuesAsText("id");
    int choice = session.draw(40);
    Call write;
    if (choice == 0) {
      write = Call.of(Call.Kind.DELETE, Table.FORMS, update.target());
    } else if (choice <= 20 && !ids.isEmpty()) {
      String keptId = session.drawElement(ids);
      write =
          update.with(
              "/discard/" + register, ids.stream().filter(id -> !id.equals(keptId)).toList());
    } else if (choice >= 32) {
      write =
          update.with(
              "/set/lab", Map.of(session.drawElement(REGISTERS), session.createUniqueValue()));
    } else {
      write = fillForm(session, update.with("/form", read.body().path("fields")), register);
    }
    session.send(write.with("/context", read.getText("/context")));
  }

  /**
   * Changes {@code register}, at the top level or in an object, and one element. The other inputs
   * stay as they were read.
   */
  private static Call fillForm(CheckSession session, Call form, String register) {
    Call changed =
        form.with(
            (session.draw(3) == 0 ? "/form/lab/" : "/form/") + register,
            session.createUniqueValue());
    List<String> elements = new ArrayList<>(Json.listTexts(form.body().at("/form/elements")));
    if (elements.isEmpty()) {
      return changed;
    }
    elements.set(session.draw(elements.size()), session.createUniqueValue());
    return changed.with("/form/elements", elements);
  }

  private static JsonNode subtractElements(JsonNode minuend, JsonNode subtrahend) {
    List<String> difference = new ArrayList<>(Json.listTexts(minuend));
    difference.removeAll(Json.listTexts(subtrahend));
    return Json.MAPPER.valueToTree(difference);
  }
}
