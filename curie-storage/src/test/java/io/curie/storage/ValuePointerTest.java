package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ValuePointerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "ordinary record, 03010203",
    "record that a catch-up created, 000001000003010203",
    "empty record with a delta, 0003010203",
    "empty record, 00"
  })
  void rowOfAnEarlierReleaseIsItsValue(String scenarioName, String rowHex) {
    byte[] row = HexFormat.of().parseHex(rowHex);
    var decoded = ValuePointer.Row.decode(row);
    assertThat(decoded.pointer()).isNull();
    assertThat(decoded.inlineBytes()).isEqualTo(row);
  }

  @Test
  void inlineValueWithAnySuffixIsNoPointer() {
    for (int bits = 0; bits < 1 << 5; bits++) {
      var bytes = new byte[5];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = (byte) (bits >> index & 1);
      }
      for (int valueLength = 0; valueLength <= bytes.length; valueLength++) {
        byte[] row =
            StoreKeys.concatenate(
                ValuePointer.encodeInlineRow(Arrays.copyOf(bytes, valueLength)),
                Arrays.copyOfRange(bytes, valueLength, bytes.length));
        var decoded = ValuePointer.Row.decode(row);
        assertThat(decoded.pointer()).isNull();
        assertThat(decoded.inlineBytes()).isEqualTo(bytes);
      }
    }
  }
}
