package io.curie.crdt;

import static io.curie.protocol.Update.builder;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.RecordBody.Candidate;
import io.curie.protocol.RecordContent;
import io.curie.protocol.Requirement;
import io.curie.protocol.Update;
import io.curie.protocol.Value;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Conflicts of many objects, whose cost must not be their count times their shared leaves. */
final class LargeConflictTest {
  private static final String NOTE = "x".repeat(1_000_000);
  private static final FieldPath VISIT = FieldPath.of("visit");

  private final Replica replica = new Replica(0);

  @Test
  void fewObjectsEachRepeatASharedLeaf() {
    assertThat(createConflict(5)).hasSize(5).allMatch(object -> object.size() == 2);
  }

  @Test
  void manyObjectsListASharedLeafOnce() {
    List<Map<String, Value>> objects = createConflict(300);

    assertThat(objects.stream().map(object -> object.get("id")).distinct()).hasSize(300);
    assertThat(objects.getFirst().get("note").asString().equals(NOTE)).isTrue();
    assertThat(objects.stream().filter(object -> object.containsKey("note")).count()).isOne();
  }

  @Test
  void deeplyNestedConflictsAreBoundedAndCanBeCopied() {
    replica.update(builder().set("status", "open"));
    ReadContext context = replica.getContext();
    Object nested = NOTE;
    for (int depth = 1; depth <= 30; depth++) {
      String path = String.join(".", Collections.nCopies(depth, "visit"));
      replica.update(builder().set(path, Map.of("depth", depth)), context);
      nested = Map.of("visit", nested);
    }
    replica.update(builder().set("visit", nested), context);

    byte[] body = replica.record.render(null, Replica.SITE_NAMES);
    var copy = new Replica(1);
    for (var edits : RecordContent.fromBody(body).toEditSteps()) {
      copy.write(Mutation.of(new Update(edits, false, null, Requirement.NONE)), null);
    }

    assertThat(body.length).isLessThan(2 * Limits.MAX_RECORD_BYTES);
    assertThat(replica.read().conflicts().size()).isEqualTo(30);
    assertThat(
            RecordContent.fromBody(copy.record.render(null, Replica.SITE_NAMES))
                .equals(RecordContent.fromBody(body)))
        .isTrue();
  }

  /** All writes are concurrent, and have so few names and values that most of them collide. */
  @Test
  void digestsGroupObjectsLikeTheirListedValues() {
    for (int seed = 0; seed < 3000; seed++) {
      var random = new Random(seed);
      CrdtRecord record = CrdtRecord.EMPTY;
      for (int sequence = 1; sequence <= 6 + seed % 8; sequence++) {
        Update.Builder update =
            sequence <= 6 ? builder().set("visit", drawObject(random, 1)) : drawDottedWrite(random);
        var dot = new Dot(replica.actor, sequence);
        record =
            record.apply(
                CrdtRecord.EMPTY.evaluate(
                    Mutation.of(update.build()), null, dot, random.nextInt(20)));
      }
      byte[] path = EntryKey.encodePath(VISIT);
      // Any leaf or nested marker may have been removed since.
      var field =
          new Field(
              Entries.filter(
                  record.openReader().list(path),
                  entry -> entry.pathLength() == path.length || random.nextInt(8) > 0),
              path.length);
      var maps = ConcurrentObjects.of(field);
      Object displayed = display(maps.getDisplayedValue());
      Object firstListed = display(maps.getListedValue(maps.objects().getFirst()));
      Map<Object, List<String>> expected =
          maps.objects().stream()
              .collect(
                  groupingBy(
                      object -> {
                        Object listed = display(maps.getListedValue(object));
                        return listed.equals(displayed) ? firstListed : listed;
                      },
                      LinkedHashMap::new,
                      mapping(Field::getId, toList())));

      assertThat(
              field.groupValues().stream().map(group -> group.stream().map(Field::getId).toList()))
          .as("seed=%d", seed)
          .containsExactlyElementsOf(expected.values());
    }
  }

  private List<Map<String, Value>> createConflict(int objectCount) {
    replica.update(builder().set("status", "open"));
    ReadContext context = replica.getContext();
    for (int id = 0; id < objectCount; id++) {
      replica.update(builder().set("visit", Map.of("id", id)), context);
    }
    replica.update(builder().set("visit.note", NOTE));
    return replica.read().conflicts().get(VISIT).stream()
        .map(Candidate::value)
        .map(Value::asMap)
        .toList();
  }

  private static Update.Builder drawDottedWrite(Random random) {
    int depth = 1 + random.nextInt(3);
    String path = "visit" + ".a".repeat(depth - 1) + (random.nextInt(4) == 0 ? ".b" : ".a");
    return switch (random.nextInt(10)) {
      case 0 -> builder().add(path, 1);
      case 1 -> builder().increment(path, 1);
      default -> builder().set(path, drawValue(random, depth));
    };
  }

  private static Object drawValue(Random random, int depth) {
    return depth < 3 && random.nextBoolean() ? drawObject(random, depth + 1) : random.nextInt(2);
  }

  private static Map<String, Object> drawObject(Random random, int depth) {
    Map<String, Object> members = new HashMap<>();
    if (random.nextInt(4) > 0) {
      members.put("a", drawValue(random, depth));
    }
    if (random.nextInt(4) == 0) {
      members.put("b", drawValue(random, depth));
    }
    return members;
  }

  private static Object display(Field field) {
    Field value = field.getDisplayedValue();
    if (!value.isMap()) {
      return value.getKind() == EntryKey.REGISTER
          ? Value.decode(value.entries().getFirst().readValue())
          : value.entries();
    }
    Map<FieldPath, Object> members = new HashMap<>();
    value.listChildren().forEach(child -> members.put(child.getPath(), display(child)));
    return members;
  }
}
