package io.curie.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import io.curie.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;

/** Checks that a decoder rejects damaged input with a declared exception. */
public final class DecoderFuzzer {
  private static final int MUTATION_COUNT = 5000;

  private DecoderFuzzer() {}

  /**
   * Runs {@code decoder} on each prefix, and on seeded mutations, of what {@code encoder} writes.
   */
  public static void fuzz(Consumer<ByteWriter> encoder, Consumer<ByteReader> decoder) {
    var writer = new ByteWriter();
    encoder.accept(writer);
    byte[] valid = writer.toByteArray();
    decoder.accept(new ByteReader(valid));
    for (int length = 0; length < valid.length; length++) {
      var prefix = new ByteReader(valid, 0, length);
      assertThatThrownBy(() -> decoder.accept(prefix))
          .isInstanceOfAny(MalformedDataException.class, CurieException.class);
    }
    var random = new Random(Arrays.hashCode(valid));
    for (int attempt = 0; attempt < MUTATION_COUNT; attempt++) {
      byte[] bytes = valid.clone();
      for (int count = random.nextInt(4); count >= 0; count--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) (random.nextBoolean() ? random.nextInt(8) : random.nextInt());
      }
      Throwable failure = catchThrowable(() -> decoder.accept(new ByteReader(bytes)));
      if (failure != null) {
        assertThat(failure).isInstanceOfAny(MalformedDataException.class, CurieException.class);
      }
    }
  }
}
