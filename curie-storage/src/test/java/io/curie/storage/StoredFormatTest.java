package io.curie.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.curie.protocol.ByteReader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StoredFormatTest {
  /** Version 1 is a name, and version 4 is a list of names. */
  private static final StoredFormat<List<String>> FORMAT =
      new StoredFormat<>(
          "names",
          4,
          (names, writer) -> writer.writeList(names, (name, output) -> output.writeString(name)),
          reader -> reader.readList(ByteReader::readString),
          Map.of(
              1,
              (source, target) ->
                  StoredFormat.copyValue(source, ByteReader::readString, target.writeVarInt(1))));

  @Test
  void writesVersionFirst() {
    byte[] bytes = FORMAT.toBytes(List.of("a", "b"));

    assertThat(bytes).containsExactly(4, 2, 1, 'a', 1, 'b');
    assertThat(FORMAT.fromBytes(bytes)).containsExactly("a", "b");
  }

  @Test
  void convertsEarlierVersion() {
    assertThat(FORMAT.fromBytes(new byte[] {1, 1, 'a'})).containsExactly("a");
  }

  @Test
  void refusesUnknownVersion() {
    assertThatThrownBy(() -> FORMAT.fromBytes(new byte[] {5, 0}))
        .hasMessage("stored names has unsupported version=5; this release writes version=4");
  }

  @Test
  void refusesTrailingBytes() {
    assertThatThrownBy(() -> FORMAT.fromBytes(new byte[] {4, 0, 0, 0}))
        .hasMessage("stored names of version=4 has 2 trailing bytes");
    assertThatThrownBy(() -> FORMAT.fromBytes(new byte[] {1, 0, 0, 0}))
        .hasMessage("stored names of version=1 has 2 trailing bytes");
  }
}
