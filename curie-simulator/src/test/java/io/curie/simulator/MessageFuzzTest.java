package io.curie.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.MalformedDataException;
import io.curie.shard.MessageCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Damages the messages of real simulations, one per type and encoded length. */
final class MessageFuzzTest {
  private static final int SEED_COUNT = 4;
  private static final int MAX_MESSAGE_BYTES = 400;
  private static final int MUTATION_COUNT = 200;

  @Test
  void damagedMessageFailsOnlyWithDeclaredExceptions() {
    Map<String, byte[]> samples = collectSamples();
    var random = new Random(1);
    Set<String> undeclaredFailures = new TreeSet<>();

    for (byte[] valid : samples.values()) {
      for (int attempt = 0; attempt < MUTATION_COUNT; attempt++) {
        try {
          MessageCodec.decode(new ByteReader(mutateBytes(valid, random)));
        } catch (MalformedDataException | CurieException _) {
          // The transport closes the connection.
        } catch (RuntimeException e) {
          undeclaredFailures.add(
              e.getClass() + " at " + Arrays.stream(e.getStackTrace()).limit(8).toList());
        }
      }
    }

    assertThat(undeclaredFailures).isEmpty();
    for (String protocol :
        List.of("multiraft", "control", "partition.stream", "partition.catchup", "shard.rpc")) {
      assertThat(samples.keySet()).anyMatch(name -> name.startsWith("io.curie." + protocol));
    }
  }

  private static Map<String, byte[]> collectSamples() {
    Map<String, byte[]> samples = new TreeMap<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      var simulation = new Simulation(seed);
      simulation
          .getCluster()
          .getNetwork()
          .addObserver(
              (_, _, message) -> {
                var writer = new ByteWriter();
                MessageCodec.encode(message, writer);
                if (writer.size() <= MAX_MESSAGE_BYTES) {
                  samples.computeIfAbsent(
                      message.getClass().getName() + "/" + writer.size(),
                      _ -> writer.toByteArray());
                }
              });
      simulation.run();
    }
    return samples;
  }

  private static byte[] mutateBytes(byte[] valid, Random random) {
    byte[] bytes =
        Arrays.copyOf(
            valid, random.nextInt(4) == 0 ? 1 + random.nextInt(valid.length) : valid.length);
    for (int count = random.nextInt(4); count >= 0; count--) {
      bytes[random.nextInt(bytes.length)] =
          (byte) (random.nextBoolean() ? random.nextInt(8) : random.nextInt());
    }
    return bytes;
  }
}
