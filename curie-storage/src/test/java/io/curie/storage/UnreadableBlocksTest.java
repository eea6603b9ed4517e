package io.curie.storage;

import static io.curie.storage.UnreadableBlocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnreadableBlocksTest {
  private static final Path FILE = Path.of("a.wal");

  private final byte[] content = new byte[20 * BLOCK_BYTES + 7];
  @TempDir private Path directory;

  @Test
  void copyHasZerosOnlyForTheUnreadableBlock() throws IOException {
    new Random(1).nextBytes(content);
    var reader = createReader(position -> position == BLOCK_BYTES);

    UnreadableBlocks blocks = UnreadableBlocks.scanFile(FILE, content.length, reader);
    blocks.copyWithZeros(directory.resolve("copy"), content.length, reader);

    assertThat(blocks.isIsolated()).isTrue();
    Arrays.fill(content, BLOCK_BYTES, 2 * BLOCK_BYTES, (byte) 0);
    assertThat(directory.resolve("copy")).hasBinaryContent(content);
  }

  @Test
  void outageIsNotTakenForBadSectors() {
    var blocks = UnreadableBlocks.scanFile(FILE, content.length, createReader(_ -> true));

    assertThat(blocks.isIsolated()).isFalse();
    assertThatThrownBy(blocks::checkReadable).isInstanceOf(UnreadableFileException.class);
  }

  @Test
  void copyFailsIfAnotherBlockBecomesUnreadable() {
    var blocks = new UnreadableBlocks(FILE, List.of(0L));

    assertThatThrownBy(
            () ->
                blocks.copyWithZeros(
                    directory.resolve("copy"), content.length, createReader(_ -> true)))
        .isInstanceOf(IOException.class);
  }

  private UnreadableBlocks.PositionalReader createReader(LongPredicate isUnreadable) {
    return (target, position) -> {
      if (isUnreadable.test(position)) {
        throw new IOException("Input/output error");
      }
      int length = Math.min(target.remaining(), content.length - (int) position);
      target.put(content, (int) position, length);
      return length;
    };
  }
}
