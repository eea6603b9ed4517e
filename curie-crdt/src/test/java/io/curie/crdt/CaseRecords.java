package io.curie.crdt;

import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Synthetic case records of 24 fields and about 2 KB, on five sites with long histories. */
final class CaseRecords {
  static final int TEXT_FIELD_COUNT = 16;

  final List<Replica> replicas = new ArrayList<>();

  private final Random random;

  CaseRecords(long seed) {
    random = new Random(seed);
    for (int site = 0; site < 5; site++) {
      replicas.add(new Replica(site));
    }
    advanceSequences();
    writeToAll(createCase());
  }

  Update.Builder createCase() {
    Update.Builder update =
        Update.builder()
            .set("postcode", "30019")
            .set("status", "open")
            .set("disease", "measles")
            .set("patient_id", createText(12))
            .set("onset_date", "2027-01-05")
            .set("notes", createText(1200))
            .add("symptoms", "fever", "cough", "rash")
            .increment("contact_count", 2);
    for (int index = 0; index < TEXT_FIELD_COUNT; index++) {
      update.set("text_field_" + index, createText(24));
    }
    return update;
  }

  /** Edits one to three fields. */
  Update.Builder createEdit() {
    return switch (random.nextInt(6)) {
      case 0 -> Update.builder().set("status", random.nextBoolean() ? "open" : "closed");
      case 1 -> Update.builder().increment("contact_count", 1);
      case 2 -> Update.builder().add("symptoms", "symptom" + random.nextInt(3));
      default -> {
        Update.Builder update = Update.builder();
        random
            .ints(0, TEXT_FIELD_COUNT)
            .distinct()
            .limit(1 + random.nextInt(3))
            .forEach(index -> update.set("text_field_" + index, createText(24)));
        yield update;
      }
    };
  }

  /** Writes at a random site, and delivers the delta to the others. */
  void writeToAll(Update.Builder update) {
    Replica origin = replicas.get(random.nextInt(replicas.size()));
    Delta delta = origin.update(update);
    replicas.stream()
        .filter(replica -> !replica.equals(origin))
        .forEach(replica -> replica.receive(delta));
    advanceSequences();
  }

  /** Writes one text field at two sites concurrently, and delivers both deltas to all sites. */
  void writeConcurrently() {
    String field = "text_field_" + random.nextInt(TEXT_FIELD_COUNT);
    Delta first = replicas.get(0).update(Update.builder().set(field, createText(24)));
    Delta second = replicas.get(1).update(Update.builder().set(field, createText(24)));
    replicas.get(0).receive(second);
    replicas.get(1).receive(first);
    for (Replica replica : replicas.subList(2, replicas.size())) {
      replica.receive(first);
      replica.receive(second);
    }
    advanceSequences();
  }

  /** Accounts for the time that passes, and for the writes to the partition's other records. */
  private void advanceSequences() {
    VersionVector sequences = replicas.getFirst().sequences;
    for (Replica replica : replicas) {
      long sequence = Math.max(10_000_000, sequences.get(replica.actor));
      sequences = sequences.with(replica.actor, sequence + random.nextInt(1000));
    }
    for (Replica replica : replicas) {
      replica.sequences = sequences;
      replica.clockMillis += 60_000;
    }
  }

  String createText(int length) {
    return random
        .ints(length, 'a', 'z' + 1)
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }
}
