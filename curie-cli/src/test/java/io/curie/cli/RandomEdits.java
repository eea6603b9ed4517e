package io.curie.cli;

import io.curie.client.CurieClient;
import io.curie.protocol.RecordData;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes seeded edits of all types to a few paths, with stale contexts that make conflicts. */
final class RandomEdits {
  private static final List<String> KEYS =
      IntStream.range(0, 500).mapToObj(index -> "k" + index).toList();
  private static final List<String> PATHS = List.of("a", "b", "c", "a.x", "a.y", "b.x", "a.x.x");

  private RandomEdits() {}

  /** Tries six edits of each record. One that does not fit the field's type has no effect. */
  static void editRecords(CurieClient client, String table, Random random) {
    for (int round = 0; round < 2; round++) {
      List<@Nullable RecordData> records =
          ((Response.Records) client.execute(new Request.MultiGet(table, KEYS, null))).records();
      for (int step = 0; step < 3; step++) {
        List<Request.RecordWrite> writes = new ArrayList<>();
        for (int index = 0; index < KEYS.size(); index++) {
          RecordData record = records.get(index);
          Update update =
              createEdit(random).context(record == null ? null : record.context()).build();
          writes.add(new Request.UpdateRecord(table, KEYS.get(index), update, null));
        }
        client.execute(new Request.Bulk(table, writes, null));
      }
    }
  }

  private static Update.Builder createEdit(Random random) {
    String path = PATHS.get(random.nextInt(PATHS.size()));
    int number = random.nextInt(4);
    return switch (random.nextInt(8)) {
      case 0 -> Update.builder().set(path, number);
      case 1 -> Update.builder().set(path, " v".repeat(number));
      case 2 -> Update.builder().set(path, Map.of("x", number));
      case 3 -> Update.builder().set(path, number == 0 ? Map.of() : Map.of("y", List.of(number)));
      case 4 -> Update.builder().add(path, number);
      case 5 -> Update.builder().remove(path, number);
      case 6 -> Update.builder().increment(path, number);
      default -> Update.builder().unset(path);
    };
  }
}
