package io.curie.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;

/** Measures the size of a stream of texts under zstd level 3. Thread-safe. */
final class CompressedSize {
  private static final int LEVEL = 3;
  private static final int BLOCK_CHARACTERS = 1 << 20;

  private final StringBuilder block = new StringBuilder();
  private long compressedBytes;

  synchronized void addText(String text) {
    block.append(text);
    if (block.length() >= BLOCK_CHARACTERS) {
      compressBlock();
    }
  }

  synchronized long getBytes() {
    compressBlock();
    return compressedBytes;
  }

  private void compressBlock() {
    if (!block.isEmpty()) {
      compressedBytes += Zstd.compress(block.toString().getBytes(UTF_8), LEVEL).length;
      block.setLength(0);
    }
  }
}
