package io.curie.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * When a node's replicas start unconfirmed, which keeps a restored disk image from forming a
 * majority that lacks acknowledged writes. Such a start needs both peers, or the operator's
 * confirmation; see journal/bugs/disk-image-loses-writes-by-default.md.
 */
public enum StartUnconfirmed {
  AFTER_COPY,
  AFTER_REBOOT,
  ALWAYS;

  static final StartUnconfirmed DEFAULT = AFTER_REBOOT;
  static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  static StartUnconfirmed parse(String text) {
    for (StartUnconfirmed value : values()) {
      if (value.toString().equals(text)) {
        return value;
      }
    }
    throw new IllegalArgumentException("must be one of " + List.of(values()));
  }

  /**
   * Returns a suffix for {@link ShardDirectory#readFileIdentity}. It adds no line, because a shard
   * accepts new lines as those of a newer release, and would then trust an older image.
   */
  String readIdentitySuffix(Path bootIdFile) {
    try {
      return switch (this) {
        case AFTER_COPY -> "";
        case AFTER_REBOOT -> " boot_id=" + Files.readString(bootIdFile).strip();
        case ALWAYS -> " start_id=" + UUID.randomUUID();
      };
    } catch (IOException e) {
      throw new ConfigurationException(
          "start_unconfirmed: %s needs %s, which cannot be read; use %s"
              .formatted(this, bootIdFile, ALWAYS),
          e);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
