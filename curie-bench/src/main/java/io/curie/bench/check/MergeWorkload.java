package io.curie.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * All sites edit the same records: a set, a register and a counter. Every element and value is
 * unique. An increment also adds its id to the set {@code increments}, in the same update, so each
 * read shows which increments its counter must include.
 */
final class MergeWorkload {
  private static final int BULK_SIZE = 4;
  private static final int BACKLOG_FIELD_LENGTH = 16 * 1024;

  private MergeWorkload() {}

  static void runStep(CheckSession session) throws InterruptedException {
    String key = session.drawKey(32, 1);
    Call update = Call.of(Call.Kind.UPDATE, Table.MERGES, key);
    String value = session.createUniqueValue();
    switch (session.draw(4)) {
      case 0 -> session.send(update.with("/add/elements", List.of(value)));
      case 1 -> session.send(addIncrement(update, value));
      default -> readAndReplace(session, update, value);
    }
  }

  /** Sends a bulk that increments several keys, and adds and then removes an element of one. */
  static void runBulkStep(CheckSession session) throws InterruptedException {
    String key = session.drawKey(32, 1);
    Call update = Call.of(Call.Kind.UPDATE, Table.MERGES, key);
    List<String> elements = List.of(session.createUniqueValue());
    List<Call> updates = new ArrayList<>(List.of(update.with("/add/elements", elements)));
    for (int index = 0; index < BULK_SIZE; index++) {
      Call increment = Call.of(Call.Kind.UPDATE, Table.MERGES, session.drawKey(32, 1));
      updates.add(addIncrement(increment, session.createUniqueValue()));
    }
    updates.add(update.with("/remove/elements", elements));
    // EditChecker expects a read before each removal.
    session.send(Call.of(Call.Kind.GET, Table.MERGES, key));
    session.send(
        Call.of(Call.Kind.BULK, Table.MERGES, "")
            .with(
                "/operations",
                updates.stream().map(call -> call.with("/key", call.target()).body()).toList()));
  }

  /** Writes keys that are never written again, alone or in a bulk. */
  static void runInsertStep(CheckSession session) throws InterruptedException {
    String key = session.createUniqueValue();
    if (session.draw(8) == 0) {
      List<?> updates =
          IntStream.range(0, BULK_SIZE)
              .mapToObj(index -> Map.of("key", key + "-" + index, "set", Map.of("value", key)))
              .toList();
      session.send(Call.of(Call.Kind.BULK, Table.INSERTS, "").with("/operations", updates));
    } else {
      session.send(Call.of(Call.Kind.UPDATE, Table.INSERTS, key).with("/set/value", key));
      session.send(Call.of(Call.Kind.GET, Table.INSERTS, key));
    }
  }

  /** Writes, reads and sometimes erases keys that all sites share. */
  static void runErasureStep(CheckSession session) throws InterruptedException {
    int choice = session.draw(40);
    Call.Kind kind = choice == 0 ? Call.Kind.ERASE : choice < 20 ? Call.Kind.GET : Call.Kind.UPDATE;
    Call call = Call.of(kind, Table.ERASURES, session.drawKey(32, 1));
    session.send(
        kind == Call.Kind.UPDATE ? call.with("/set/value", session.createUniqueValue()) : call);
  }

  /** Writes enough bytes that a longer split exceeds the backlog and ends with a catch-up. */
  static void runBacklogStep(CheckSession session) throws InterruptedException {
    session.sendUnrecorded(
        Call.of(Call.Kind.UPDATE, Table.BACKLOG, "k" + session.draw(64))
            .with("/set/value", session.createUniqueValue() + "x".repeat(BACKLOG_FIELD_LENGTH)));
  }

  private static Call addIncrement(Call update, String id) {
    return update
        .with("/add/increments", List.of(id))
        .with("/increment/total", CounterChecker.getAmount(id));
  }

  private static void readAndReplace(CheckSession session, Call update, String value)
      throws InterruptedException {
    Reply read = session.send(Call.of(Call.Kind.GET, Table.MERGES, update.target()));
    if (!read.hasRecord()) {
      return;
    }
    List<String> elements = Json.listTexts(read.body().at("/fields/elements"));
    int choice = session.draw(40);
    Call write;
    if (choice == 0) {
      write = Call.of(Call.Kind.DELETE, Table.MERGES, update.target());
    } else if (choice <= 2) {
      write = update.with("/unset", List.of("increments", "total"));
    } else if (choice <= 20 && !elements.isEmpty()) {
      write = update.with("/remove/elements", List.of(session.drawElement(elements)));
    } else {
      write = update.with("/set/value", value);
    }
    // Only a context tells exactly what a write replaces, so half of the keys always have one.
    boolean hasContext = update.target().hashCode() % 2 == 0 || session.draw(2) == 0;
    session.send(hasContext ? write.with("/context", read.getText("/context")) : write);
  }
}
