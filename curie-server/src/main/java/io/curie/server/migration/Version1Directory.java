package io.curie.server.migration;

import io.curie.storage.wal.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The files in which a data directory of format version 1 differs from later ones. */
public final class Version1Directory {
  private static final Pattern IDENTITY =
      Pattern.compile("format_version=1\n([a-z_.]+=[0-9a-f]+\n){5}");

  private Version1Directory() {}

  /** Returns whether {@code content} is a whole identity file, which had no checksum. */
  public static boolean isIdentity(String content) {
    return IDENTITY.matcher(content).matches();
  }

  /** Adds the log's end mark, and returns true, if the shard has data. It is safe to repeat. */
  public static boolean upgradeShard(Path storePath, Path logPath) throws IOException {
    boolean hasData = Files.exists(storePath.resolve("CURRENT")) && Files.exists(logPath);
    if (hasData) {
      FileDisk.addEndMark(logPath);
    }
    return hasData;
  }
}
