package io.curie.storage;

import static io.curie.storage.StoreTable.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.curie.testing.TaskQueue;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Values that compress well put very many entries into the files of one collection. */
@Timeout(300)
final class ValueCollectorMemoryTest {
  private static final int CHECKPOINT_COUNT = 30;
  private static final int VALUES_PER_CHECKPOINT = 8000;

  /** The entry point of the child process. */
  static final class PurgeMain {
    private PurgeMain() {}

    public static void main(String[] arguments) {
      var tasks = new TaskQueue();
      var value = new byte[1024];
      try (var storage = new RocksStorage(16 << 20);
          Store store = storage.openStore(Path.of(arguments[0]), tasks)) {
        store.setCheckpointAwaited(true);
        int id = 0;
        for (int checkpoint = 0; checkpoint < CHECKPOINT_COUNT; checkpoint++) {
          store.put(RECORDS, createKey(0), value);
          for (int count = 0; count < VALUES_PER_CHECKPOINT; count++) {
            store.putDeferred(RECORDS, createKey(++id), () -> value, 1, /* isAbsent= */ true);
          }
          store.checkpointAndWait();
        }
        store.put(RECORDS, createKey(0), new byte[1]);
        store.checkpointAndWait();

        tasks.awaitCallback(
            onRetired -> store.retireErasedValues(List.of(0), List.of(), key -> key, onRetired));

        for (; id > 0; id -= 997) {
          assertThat(store.get(RECORDS, createKey(id))).isEqualTo(value);
        }
      }
    }

    private static byte[] createKey(int id) {
      return ByteBuffer.allocate(6).putInt(2, id).array();
    }
  }

  @Test
  void purgeNeedsNoObjectForEachValueThatItCopies(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx28m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                PurgeMain.class.getName(),
                directory.resolve("store").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
