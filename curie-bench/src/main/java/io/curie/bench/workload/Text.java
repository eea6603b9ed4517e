package io.curie.bench.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.random.RandomGenerator;

/**
 * Generates ASCII text that compresses about 2:1 under zstd level 3, alone or together with other
 * such text. It consists of random phrases, some of which repeat an earlier one.
 */
public final class Text {
  private static final byte[] ALPHABET =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 ,".getBytes(ISO_8859_1);
  private static final int PHRASE_LENGTH = 20;
  private static final int REPEAT_DISTANCE_PHRASES = 64;
  private static final int REPEAT_PERCENT = 44;

  private Text() {}

  public static String generate(int length, RandomGenerator random) {
    int phraseCount = Math.ceilDiv(length, PHRASE_LENGTH);
    byte[] text = new byte[phraseCount * PHRASE_LENGTH];
    for (int phrase = 0; phrase < phraseCount; phrase++) {
      int offset = phrase * PHRASE_LENGTH;
      if (phrase > 1 && random.nextInt(100) < REPEAT_PERCENT) {
        int distance = 1 + random.nextInt(Math.min(phrase, REPEAT_DISTANCE_PHRASES));
        System.arraycopy(text, offset - distance * PHRASE_LENGTH, text, offset, PHRASE_LENGTH);
      } else {
        writeCharacters(random.nextLong(), text, offset);
        writeCharacters(random.nextLong(), text, offset + PHRASE_LENGTH / 2);
      }
    }
    return new String(text, 0, length, ISO_8859_1);
  }

  private static void writeCharacters(long bits, byte[] text, int offset) {
    for (int index = 0; index < PHRASE_LENGTH / 2; index++) {
      text[offset + index] = ALPHABET[(int) (bits >>> (6 * index)) & 63];
    }
  }
}
