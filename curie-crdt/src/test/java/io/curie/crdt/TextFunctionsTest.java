package io.curie.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.curie.protocol.TextFunction;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TextFunctionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      MÜLLER          | muller        | MLR
      O'Brien         | obrien        | APRN
      O´Brien         | obrien        | APRN
      O′Brien         | obrien        | APRN
      O‛Brien         | obrien        | APRN
      Mu¨ller         | muller        | MLR
      Mül\u00ADler    | muller        | MLR
      Mül\u200Bler    | muller        | MLR
      DOE^JOHN^M      | doe john m    | TJNM
      山田＾太郎      | 山田 太郎     | 山田 太郎
      Əliyev          | aliyev        | ALF
      ʿAlī            | ali           | AL
      Ɗanjuma Ŋɔɛ     | danjuma noe   | TNJMN
      T\uFE20s\uFE21oi | tsoi         | TS
      葛\uDB40\uDD00城 | 葛城          | 葛城
      Smith           | smith         | SM0
      Smyth           | smyth         | SM0
      Weiß-Sørensen   | weiss sorensen | ASSRNS
      Nguyễn          | nguyen        | NKN
      Łukasz          | lukasz        | LKS
      İPEK            | ipek          | APK
      Παπαδόπουλος    | παπαδοπουλοσ  | παπαδοπουλοσ
      शर्मा            | शर्मा          | शर्मा
      김              | 김            | 김
      12              | 12            | 12
      """)
  void foldsAndEncodesNames(String name, String expectedFolded, String expectedCode) {
    assertThat(TextFunctions.applyFunction(TextFunction.FOLD_1, name)).isEqualTo(expectedFolded);
    assertThat(TextFunctions.applyFunction(TextFunction.PHONETIC_1, name)).isEqualTo(expectedCode);
  }

  /** A JDK with another Unicode version changes this digest; see {@link TextFunctions}. */
  @Test
  void resultsOfAllCodePointsAreStable() {
    var digest = Hashing.sha256().newHasher();
    // The later planes have only private or invisible characters.
    for (int codePoint = 0; codePoint < 0x40000; codePoint++) {
      String folded =
          TextFunctions.applyFunction(
              TextFunction.FOLD_1, "a" + Character.toString(codePoint) + "b");
      assertThat(TextFunctions.applyFunction(TextFunction.FOLD_1, folded)).isEqualTo(folded);
      digest.putString(folded, UTF_8);
    }
    assertThat(digest.hash().toString()).startsWith("6442f42ee1442a29a2304fa0fdfcdd10");
  }

  /** If a library or JDK changes this digest, stored indexes no longer match their records. */
  @Test
  void resultsOfRandomNamesAreStable() {
    var random = new Random(1);
    var digest = Hashing.sha256().newHasher();
    for (int index = 0; index < 20_000; index++) {
      int[] codePoints =
          IntStream.generate(
                  () ->
                      random.nextInt(12) == 0
                          ? random.nextInt(0x20, 0x530)
                          : random.nextInt('a', 'z' + 1))
              .limit(index % 100 == 0 ? 300 : random.nextInt(10))
              .toArray();
      String text = new String(codePoints, 0, codePoints.length);
      String folded = TextFunctions.applyFunction(TextFunction.FOLD_1, text);
      assertThat(TextFunctions.applyFunction(TextFunction.FOLD_1, folded)).isEqualTo(folded);
      digest.putString(
          folded + "/" + TextFunctions.applyFunction(TextFunction.PHONETIC_1, text), UTF_8);
    }
    assertThat(digest.hash().toString()).startsWith("ead9587d72f1e11009ec619dda04e0bb");
  }
}
